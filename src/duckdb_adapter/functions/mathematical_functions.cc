// Roots, powers and logarithms of numerics, trigonometry, and bit shifts.
#include <cmath>
#include <numbers>

#include "duckdb_adapter/functions/scan_functions.h"
#include "types/numeric_math.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr double kRadiansPerDegree = std::numbers::pi / 180;

template <Result<Numeric> (*kCompute)(const Numeric&)>
Result<Value> apply_unary_numeric(const FunctionCall& call) {
  return wrap_result(kCompute(call.get_numeric(0)));
}

template <Result<Numeric> (*kCompute)(const Numeric&, const Numeric&)>
Result<Value> apply_binary_numeric(const FunctionCall& call) {
  return wrap_result(kCompute(call.get_numeric(0), call.get_numeric(1)));
}

Result<Value> compute_decimal_logarithm(const FunctionCall& call) {
  if (call.get_result_type() == kNumeric)
    return wrap_result(compute_numeric_logarithm(Numeric(10), call.get_numeric(0)));
  if (call.get_float(0) <= 0)
    return Error{ErrorCode::kInvalidArgumentForLogarithm, "cannot take logarithm of zero or a negative number"};
  return Value::make_float(std::log10(call.get_float(0)));
}

template <double (*kCompute)(double)>
Result<Value> apply_float_function(const FunctionCall& call) {
  const double result = kCompute(call.get_float(0));
  if (std::isnan(result) && !std::isnan(call.get_float(0)))
    return Error{ErrorCode::kNumericValueOutOfRange, "input is out of range"};
  return Value::make_float(result);
}

Result<Value> compute_angle(const FunctionCall& call) {
  return Value::make_float(std::atan2(call.get_float(0), call.get_float(1)));
}

Result<Value> get_pi(const FunctionCall& /*call*/) { return Value::make_float(std::numbers::pi); }

template <bool kReturnsRadians>
Result<Value> convert_angle(const FunctionCall& call) {
  const double angle = call.get_float(0);
  return make_checked_float(kDouble, kReturnsRadians ? angle * kRadiansPerDegree : angle / kRadiansPerDegree,
                            std::isinf(angle), angle == 0);
}

Result<Value> invert_bits(const FunctionCall& call) { return Value::make_integer(~call.get_integer(0)); }

// As x86-64 computes PostgreSQL's shifts: the count is modulo 32, or 64 for bigint.
template <bool kShiftsLeft>
Result<Value> shift_bits(const FunctionCall& call) {
  const TypeId type = call.get_result_type();
  const int64_t count = call.get_integer(1) & (type == kBigint ? 63 : 31);
  const int64_t result = kShiftsLeft ? call.get_integer(0) << count : call.get_integer(0) >> count;
  const int unused_bit_count = 64 - 8 * get_type_size(type);
  return Value::make_integer(result << unused_bit_count >> unused_bit_count);
}

Result<Value> compute_numeric_variance(const FunctionCall& call) {
  const int64_t count = call.get_integer(0);
  const int64_t degree_count = call.arguments[3].get_boolean() ? count - 1 : count;
  if (degree_count == 0) return Value();
  if (call.get_numeric(1).is_nan()) return call.arguments[1];
  SIDEDB_ASSIGN(const Numeric squared_sum, multiply_numerics(call.get_numeric(1), call.get_numeric(1)));
  SIDEDB_ASSIGN(const Numeric weighted_squares, multiply_numerics(Numeric(count), call.get_numeric(2)));
  SIDEDB_ASSIGN(const Numeric dividend, subtract_numerics(weighted_squares, squared_sum));
  if (dividend.get_sign() <= 0) return Value::make_numeric(Numeric());
  SIDEDB_ASSIGN(const Numeric variance, divide_numerics(dividend, Numeric(Int128{count} * degree_count)));
  return Value::make_numeric(
      call.arguments[4].get_boolean() ? compute_square_root_at_scale(variance, variance.get_scale()) : variance);
}

}  // namespace

void register_mathematical_functions(FunctionRegistry& registry) {
  registry.add_function({"sqrt", {kNumeric}, kNumeric, apply_unary_numeric<compute_numeric_square_root>});
  registry.add_function({"exp", {kNumeric}, kNumeric, apply_unary_numeric<compute_numeric_exponential>});
  registry.add_function({"ln", {kNumeric}, kNumeric, apply_unary_numeric<compute_numeric_natural_logarithm>});
  registry.add_function({"log", {kNumeric, kNumeric}, kNumeric, apply_binary_numeric<compute_numeric_logarithm>});
  for (const std::string_view name : {"^", "power", "pow"}) {
    registry.add_function({name, {kNumeric, kNumeric}, kNumeric, apply_binary_numeric<compute_numeric_power>});
  }
  for (const std::string_view name : {"log", "log10"}) {
    for (const TypeId type : {kNumeric, kDouble})
      registry.add_function({name, {type}, type, compute_decimal_logarithm});
  }
  for (const auto& [name, compute] : {std::pair{"sin", &apply_float_function<std::sin>},
                                      {"cos", &apply_float_function<std::cos>},
                                      {"tan", &apply_float_function<std::tan>},
                                      {"asin", &apply_float_function<std::asin>},
                                      {"acos", &apply_float_function<std::acos>},
                                      {"atan", &apply_float_function<std::atan>},
                                      {"cbrt", &apply_float_function<std::cbrt>},
                                      {"radians", &convert_angle<true>},
                                      {"degrees", &convert_angle<false>}}) {
    registry.add_function({name, {kDouble}, kDouble, compute});
  }
  registry.add_function({"atan2", {kDouble, kDouble}, kDouble, compute_angle});
  registry.add_function({"pi", {}, kDouble, get_pi});
  for (const TypeId type : {kSmallint, kInteger, kBigint}) {
    registry.add_function({"~", {type}, type, invert_bits});
    registry.add_function({"<<", {type, kInteger}, type, shift_bits<true>});
    registry.add_function({">>", {type, kInteger}, type, shift_bits<false>});
  }
  registry.add_function({kNumericVarianceFunction,
                         {kBigint, kNumeric, kNumeric, kBoolean, kBoolean},
                         kNumeric,
                         compute_numeric_variance});
}

}  // namespace sidedb
