// Operators and functions of the number types.
#include <cmath>
#include <functional>

#include <numeric>
#include "sql/functions/function.h"

namespace sidedb {
namespace {

using enum TypeId;
using Rounding = Numeric::Rounding;

Error make_division_by_zero_error() { return {ErrorCode::kDivisionByZero, "division by zero"}; }

Result<Value> make_checked_integer(TypeId type, Int128 value) {
  SIDEDB_TRY(check_integer_range(type, value));
  return Value::make_integer(static_cast<int64_t>(value));
}

bool has_infinite_operand(const Value& left, const Value& right) {
  return std::isinf(left.get_float()) || std::isinf(right.get_float());
}

Result<Value> subtract_values(TypeId type, const Value& left, const Value& right) {
  if (type == kNumeric) return wrap_result(subtract_numerics(left.get_numeric(), right.get_numeric()));
  if (is_integer_type(type)) return make_checked_integer(type, Int128{left.get_integer()} - right.get_integer());
  return make_checked_float(type, left.get_float() - right.get_float(), has_infinite_operand(left, right), true);
}

Result<Value> multiply_values(TypeId type, const Value& left, const Value& right) {
  if (type == kNumeric) return wrap_result(multiply_numerics(left.get_numeric(), right.get_numeric()));
  if (is_integer_type(type)) return make_checked_integer(type, Int128{left.get_integer()} * right.get_integer());
  return make_checked_float(type, left.get_float() * right.get_float(), has_infinite_operand(left, right),
                            left.get_float() == 0 || right.get_float() == 0);
}

Result<Value> divide_values(TypeId type, const Value& left, const Value& right) {
  if (type == kNumeric) return wrap_result(divide_numerics(left.get_numeric(), right.get_numeric()));
  if (is_integer_type(type)) {
    if (right.get_integer() == 0) return make_division_by_zero_error();
    return make_checked_integer(type, Int128{left.get_integer()} / right.get_integer());
  }
  if (right.get_float() == 0 && !std::isnan(left.get_float())) return make_division_by_zero_error();
  return make_checked_float(type, left.get_float() / right.get_float(), std::isinf(left.get_float()),
                            left.get_float() == 0 || std::isinf(right.get_float()));
}

Result<Value> compute_remainder(TypeId type, const Value& left, const Value& right) {
  if (type == kNumeric) return wrap_result(compute_numeric_remainder(left.get_numeric(), right.get_numeric()));
  if (right.get_integer() == 0) return make_division_by_zero_error();
  return make_checked_integer(type, Int128{left.get_integer()} % right.get_integer());
}

template <bool kIsMultiple>
Result<Value> compute_common_divisor_or_multiple(TypeId type, const Value& left, const Value& right) {
  const auto get_magnitude = [](Int128 integer) { return static_cast<uint64_t>(integer < 0 ? -integer : integer); };
  const uint64_t divisor = std::gcd(get_magnitude(left.get_integer()), get_magnitude(right.get_integer()));
  if (!kIsMultiple || divisor == 0) return make_checked_integer(type, divisor);
  return make_checked_integer(type,
                              Int128{get_magnitude(left.get_integer()) / divisor} * get_magnitude(right.get_integer()));
}

template <Result<Value> (*kOperation)(TypeId, const Value&, const Value&)>
Result<Value> compute_binary_operation(const FunctionCall& call) {
  return kOperation(call.get_result_type(), call.arguments[0], call.arguments[1]);
}

template <typename Operation>
Result<Value> compute_bitwise_operation(const FunctionCall& call) {
  return Value::make_integer(Operation()(call.get_integer(0), call.get_integer(1)));
}

Result<Value> return_argument(const FunctionCall& call) { return call.arguments[0]; }

Result<Value> negate_number(const FunctionCall& call) {
  const TypeId type = call.get_result_type();
  if (type == kNumeric) return Value::make_numeric(call.get_numeric(0).negate());
  if (is_float_type(type)) return Value::make_float(-call.get_float(0));
  return make_checked_integer(type, -Int128{call.get_integer(0)});
}

Result<Value> compute_absolute_value(const FunctionCall& call) {
  const TypeId type = call.get_result_type();
  if (is_float_type(type)) return Value::make_float(std::fabs(call.get_float(0)));
  const bool is_negative = type == kNumeric ? call.get_numeric(0).get_sign() < 0 : call.get_integer(0) < 0;
  return is_negative ? negate_number(call) : return_argument(call);
}

Result<Value> compute_sign(const FunctionCall& call) {
  if (call.get_result_type() == kDouble) {
    return Value::make_float((call.get_float(0) > 0 ? 1 : 0) - (call.get_float(0) < 0 ? 1 : 0));
  }
  if (call.get_numeric(0).is_nan()) return return_argument(call);
  return Value::make_numeric(Numeric(call.get_numeric(0).get_sign()));
}

template <Rounding kRounding>
Result<Value> round_number(const FunctionCall& call) {
  if (call.get_result_type() == kNumeric) {
    const int64_t scale = call.arguments.size() == 2 ? call.get_integer(1) : 0;
    // Rounding up can add a digit, and the addition checks the range.
    return wrap_result(
        add_numerics(call.get_numeric(0).round_to_scale(static_cast<int32_t>(scale), kRounding), Numeric()));
  }
  const double value = call.get_float(0);
  if (kRounding == Rounding::kFloor) return Value::make_float(std::floor(value));
  if (kRounding == Rounding::kCeiling) return Value::make_float(std::ceil(value));
  // PostgreSQL rounds a floating-point tie to the even neighbour.
  return Value::make_float(kRounding == Rounding::kTowardZero ? std::trunc(value) : std::rint(value));
}

void register_basic_operators(FunctionRegistry& registry, TypeId left, TypeId right, TypeId result) {
  registry.add_function({"+", {left, right}, result, compute_binary_operation<add_values>});
  registry.add_function({"-", {left, right}, result, compute_binary_operation<subtract_values>});
  registry.add_function({"*", {left, right}, result, compute_binary_operation<multiply_values>});
  registry.add_function({"/", {left, right}, result, compute_binary_operation<divide_values>});
}

}  // namespace

Result<Value> make_checked_float(TypeId type, double value, bool is_infinity_valid, bool is_zero_valid) {
  const double result = type == kReal ? static_cast<float>(value) : value;
  if (std::isinf(result) && !is_infinity_valid) {
    return Error{ErrorCode::kNumericValueOutOfRange, "value out of range: overflow"};
  }
  if (result == 0 && !is_zero_valid) return Error{ErrorCode::kNumericValueOutOfRange, "value out of range: underflow"};
  return Value::make_float(result);
}

Result<Value> add_values(TypeId type, const Value& left, const Value& right) {
  if (is_integer_type(type)) return make_checked_integer(type, Int128{left.get_integer()} + right.get_integer());
  if (type == kNumeric) return wrap_result(add_numerics(left.get_numeric(), right.get_numeric()));
  if (type == kInterval) return wrap_result(add_intervals(left.get_interval(), right.get_interval()));
  return make_checked_float(type, left.get_float() + right.get_float(), has_infinite_operand(left, right), true);
}

void register_arithmetic_functions(FunctionRegistry& registry) {
  for (const TypeId type : {kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble}) {
    register_basic_operators(registry, type, type, type);
    registry.add_function({"+", {type}, type, return_argument});
    registry.add_function({"-", {type}, type, negate_number});
    registry.add_function({"@", {type}, type, compute_absolute_value});
    registry.add_function({"abs", {type}, type, compute_absolute_value});
    if (is_float_type(type)) continue;
    registry.add_function({"%", {type, type}, type, compute_binary_operation<compute_remainder>});
    registry.add_function({"mod", {type, type}, type, compute_binary_operation<compute_remainder>});
    if (type == kNumeric) continue;
    registry.add_function({"&", {type, type}, type, compute_bitwise_operation<std::bit_and<>>});
    registry.add_function({"|", {type, type}, type, compute_bitwise_operation<std::bit_or<>>});
    registry.add_function({"#", {type, type}, type, compute_bitwise_operation<std::bit_xor<>>});
  }
  for (const TypeId type : {kInteger, kBigint}) {
    registry.add_function(
        {"gcd", {type, type}, type, compute_binary_operation<compute_common_divisor_or_multiple<false>>});
    registry.add_function(
        {"lcm", {type, type}, type, compute_binary_operation<compute_common_divisor_or_multiple<true>>});
  }
  for (const std::string_view name : {"gcd", "lcm"}) registry.add_function({name, {kNumeric, kNumeric}, kNumeric});
  register_basic_operators(registry, kReal, kDouble, kDouble);
  register_basic_operators(registry, kDouble, kReal, kDouble);
  registry.add_function({"+", {kInterval, kInterval}, kInterval, compute_binary_operation<add_values>});

  for (const TypeId type : {kNumeric, kDouble}) {
    registry.add_function({"sign", {type}, type, compute_sign});
    registry.add_function({"round", {type}, type, round_number<Rounding::kHalfAwayFromZero>});
    registry.add_function({"trunc", {type}, type, round_number<Rounding::kTowardZero>});
    registry.add_function({"floor", {type}, type, round_number<Rounding::kFloor>});
    registry.add_function({"ceil", {type}, type, round_number<Rounding::kCeiling>});
    registry.add_function({"ceiling", {type}, type, round_number<Rounding::kCeiling>});
  }
  // PostgreSQL's trunc(macaddr) makes an untyped argument ambiguous. So does an overload of any other category.
  registry.add_function({"trunc", {kAnyType}, kAnyType});
  registry.add_function({"round", {kNumeric, kInteger}, kNumeric, round_number<Rounding::kHalfAwayFromZero>});
  registry.add_function({"trunc", {kNumeric, kInteger}, kNumeric, round_number<Rounding::kTowardZero>});
}

}  // namespace sidedb
