// Roots, powers, logarithms, trigonometry, bit shifts, the scales of numerics, and width_bucket.
#include <cmath>
#include <numbers>

#include "sql/functions/function.h"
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

Result<Value> compute_square_root(const FunctionCall& call) {
  if (call.get_float(0) < 0) {
    return Error{ErrorCode::kInvalidArgumentForPower, "cannot take square root of a negative number"};
  }
  return Value::make_float(std::sqrt(call.get_float(0)));
}

Result<Value> compute_power(const FunctionCall& call) {
  const double base = call.get_float(0);
  const double exponent = call.get_float(1);
  if (base == 0 && exponent < 0) {
    return Error{ErrorCode::kInvalidArgumentForPower, "zero raised to a negative power is undefined"};
  }
  if (base < 0 && !std::isnan(exponent) && std::floor(exponent) != exponent) {
    return Error{ErrorCode::kInvalidArgumentForPower,
                 "a negative number raised to a non-integer power yields a complex result"};
  }
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return make_checked_float(kDouble, std::pow(base, exponent), has_infinity, has_infinity || base == 0);
}

Result<Value> compute_exponential(const FunctionCall& call) {
  const bool is_infinite = std::isinf(call.get_float(0));
  return make_checked_float(kDouble, std::exp(call.get_float(0)), is_infinite, is_infinite);
}

template <double (*kCompute)(double)>
Result<Value> compute_logarithm(const FunctionCall& call) {
  if (call.get_float(0) <= 0) {
    return make_error(ErrorCode::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                      call.get_float(0) == 0 ? "zero" : "a negative number");
  }
  return Value::make_float(kCompute(call.get_float(0)));
}

Result<Numeric> compute_decimal_logarithm(const Numeric& number) {
  return compute_numeric_logarithm(Numeric(10), number);
}

Result<Numeric> divide_with_truncation(const Numeric& dividend, const Numeric& divisor) {
  SIDEDB_ASSIGN(const Numeric remainder, compute_numeric_remainder(dividend, divisor));
  SIDEDB_ASSIGN(const Numeric multiple, subtract_numerics(dividend, remainder));
  SIDEDB_ASSIGN(const Numeric quotient, divide_numerics(multiple, divisor));
  return quotient.round_to_scale(0);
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

Result<Value> get_scale(const FunctionCall& call) {
  return call.get_numeric(0).is_nan() ? Value() : Value::make_integer(call.get_numeric(0).get_scale());
}

// min_scale and trim_scale.
Result<Value> minimize_scale(const FunctionCall& call) {
  const Numeric& number = call.get_numeric(0);
  const DecimalDigits decimal = number.get_significant_digits();
  const int32_t scale =
      decimal.digits.empty() ? 0 : std::max(static_cast<int32_t>(decimal.digits.size()) - decimal.exponent, 0);
  if (call.get_result_type() == kNumeric) return Value::make_numeric(number.round_to_scale(scale));
  return number.is_nan() ? Value() : Value::make_integer(scale);
}

// The number of whole buckets between the first bound and the operand, which is within the bounds.
Result<int64_t> count_preceding_buckets(const FunctionCall& call) {
  const int64_t bucket_count = call.get_integer(3);
  if (call.get_argument_type(0) == kDouble) {
    const double factor = std::isinf(call.get_float(2) - call.get_float(1)) ? 0.5 : 1;
    const auto get_distance = [&](size_t index) { return call.get_float(index) * factor - call.get_float(1) * factor; };
    return std::min(static_cast<int64_t>(static_cast<double>(bucket_count) * (get_distance(0) / get_distance(2))),
                    bucket_count - 1);
  }
  SIDEDB_ASSIGN(const Numeric distance, subtract_numerics(call.get_numeric(0), call.get_numeric(1)));
  SIDEDB_ASSIGN(const Numeric width, subtract_numerics(call.get_numeric(2), call.get_numeric(1)));
  SIDEDB_ASSIGN(const Numeric dividend, multiply_numerics(distance, Numeric(bucket_count)));
  SIDEDB_ASSIGN(const Numeric quotient, divide_with_truncation(dividend, width));
  return quotient.get_scaled_integer().value_or(0);
}

Result<Value> find_bucket(const FunctionCall& call) {
  const TypeId type = call.get_argument_type(0);
  const auto is_nan = [type](const Value& value) {
    return type == kDouble ? std::isnan(value.get_float()) : value.get_numeric().is_nan();
  };
  const std::weak_ordering direction = compare_values(type, call.arguments[1], call.arguments[2]);
  if (call.get_integer(3) <= 0 || direction == 0 || std::ranges::any_of(call.arguments.first(3), is_nan) ||
      (type == kDouble && (std::isinf(call.get_float(1)) || std::isinf(call.get_float(2))))) {
    return Error{ErrorCode::kInvalidArgumentForWidthBucket,
                 "width_bucket requires a number, two different finite bounds and a positive count"};
  }
  if (compare_values(type, call.arguments[0], call.arguments[1]) == direction) return Value::make_integer(0);
  const bool is_inside = compare_values(type, call.arguments[0], call.arguments[2]) == direction;
  SIDEDB_ASSIGN(const int64_t preceding_count, is_inside ? count_preceding_buckets(call) : call.get_integer(3));
  SIDEDB_TRY(check_integer_range(kInteger, preceding_count + 1));
  return Value::make_integer(preceding_count + 1);
}

}  // namespace

void register_mathematical_functions(FunctionRegistry& registry) {
  registry.add_function({"sqrt", {kNumeric}, kNumeric, apply_unary_numeric<compute_numeric_square_root>});
  registry.add_function({"exp", {kNumeric}, kNumeric, apply_unary_numeric<compute_numeric_exponential>});
  registry.add_function({"ln", {kNumeric}, kNumeric, apply_unary_numeric<compute_numeric_natural_logarithm>});
  registry.add_function({"log", {kNumeric, kNumeric}, kNumeric, apply_binary_numeric<compute_numeric_logarithm>});
  for (const std::string_view name : {"^", "power", "pow"}) {
    registry.add_function({name, {kNumeric, kNumeric}, kNumeric, apply_binary_numeric<compute_numeric_power>});
    registry.add_function({name, {kDouble, kDouble}, kDouble, compute_power});
  }
  for (const std::string_view name : {"log", "log10"}) {
    registry.add_function({name, {kNumeric}, kNumeric, apply_unary_numeric<compute_decimal_logarithm>});
    registry.add_function({name, {kDouble}, kDouble, compute_logarithm<std::log10>});
  }
  for (const auto& [name, compute] : {std::pair{"sin", &apply_float_function<std::sin>},
                                      {"cos", &apply_float_function<std::cos>},
                                      {"tan", &apply_float_function<std::tan>},
                                      {"asin", &apply_float_function<std::asin>},
                                      {"acos", &apply_float_function<std::acos>},
                                      {"atan", &apply_float_function<std::atan>},
                                      {"sinh", &apply_float_function<std::sinh>},
                                      {"cosh", &apply_float_function<std::cosh>},
                                      {"tanh", &apply_float_function<std::tanh>},
                                      {"asinh", &apply_float_function<std::asinh>},
                                      {"acosh", &apply_float_function<std::acosh>},
                                      {"atanh", &apply_float_function<std::atanh>},
                                      {"sqrt", &compute_square_root},
                                      {"|/", &compute_square_root},
                                      {"exp", &compute_exponential},
                                      {"ln", &compute_logarithm<std::log>},
                                      {"||/", &apply_float_function<std::cbrt>},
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
  registry.add_function({"div", {kNumeric, kNumeric}, kNumeric, apply_binary_numeric<divide_with_truncation>});
  registry.add_function({"scale", {kNumeric}, kInteger, get_scale});
  registry.add_function({"min_scale", {kNumeric}, kInteger, minimize_scale});
  registry.add_function({"trim_scale", {kNumeric}, kNumeric, minimize_scale});
  for (const TypeId type : {kNumeric, kDouble})
    registry.add_function({"width_bucket", {type, type, type, kInteger}, kInteger, find_bucket});
  registry.add_function({"width_bucket", {kAnyCompatible, kAnyCompatibleArray}, kInteger});
}

}  // namespace sidedb
