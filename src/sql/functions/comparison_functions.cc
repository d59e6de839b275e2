// Comparison operators, NULL tests, NOT, GREATEST and LEAST.
#include "sql/functions/function.h"

namespace sidedb {
namespace {

using enum TypeId;

std::weak_ordering compare_arguments(const FunctionCall& call) {
  return compare_values(call.get_argument_type(0), call.arguments[0], call.arguments[1]);
}

template <bool (*kAcceptsOrder)(std::partial_ordering) noexcept>
Result<Value> compute_comparison(const FunctionCall& call) {
  return Value::make_boolean(kAcceptsOrder(compare_arguments(call)));
}

template <bool kExpectsNull>
Result<Value> compute_null_test(const FunctionCall& call) {
  return Value::make_boolean(call.arguments[0].is_null() == kExpectsNull);
}

Result<Value> compute_negation(const FunctionCall& call) { return Value::make_boolean(call.get_integer(0) == 0); }

template <bool (*kReplacesResult)(std::partial_ordering) noexcept>
Result<Value> select_extreme_argument(const FunctionCall& call) {
  const Value* result = call.arguments.data();
  for (const Value& argument : call.arguments) {
    if (argument.is_null()) continue;
    if (result->is_null() || kReplacesResult(compare_values(call.get_result_type(), argument, *result))) {
      result = &argument;
    }
  }
  return *result;
}

void register_comparisons(FunctionRegistry& registry, TypeId left, TypeId right) {
  registry.add_function({"=", {left, right}, kBoolean, compute_comparison<std::is_eq>});
  registry.add_function({"<>", {left, right}, kBoolean, compute_comparison<std::is_neq>});
  registry.add_function({"<", {left, right}, kBoolean, compute_comparison<std::is_lt>});
  registry.add_function({"<=", {left, right}, kBoolean, compute_comparison<std::is_lteq>});
  registry.add_function({">", {left, right}, kBoolean, compute_comparison<std::is_gt>});
  registry.add_function({">=", {left, right}, kBoolean, compute_comparison<std::is_gteq>});
}

}  // namespace

void register_comparison_functions(FunctionRegistry& registry) {
  constexpr auto count_arguments = [](const FunctionCall& call) -> Result<Value> {
    return Value::make_integer(
        std::ranges::count(call.arguments, call.expression.function->name == "num_nulls", &Value::is_null));
  };
  for (const std::string_view name : {"num_nulls", "num_nonnulls"})
    registry.add_function(
        {name, {kAnyType}, TypeId::kInteger, count_arguments, Function::kAcceptsNull | Function::kVariadic});
  for (const TypeId type : {kBoolean, kSmallint, kInteger,      kBigint,   kNumeric,   kReal,        kDouble,   kText,
                            kChar,    kBytea,    kUuid,         kDate,     kTimestamp, kTimestampTz, kInterval, kJsonb,
                            kTime,    kOid,      kInternalChar, kAnyArray, kAnyEnum,   kInet}) {
    register_comparisons(registry, type, type);
  }
  register_comparisons(registry, kReal, kDouble);
  register_comparisons(registry, kDouble, kReal);
  for (const TypeId type : {kXid, kInteger}) {
    registry.add_function({"=", {kXid, type}, kBoolean, compute_comparison<std::is_eq>});
    registry.add_function({"<>", {kXid, type}, kBoolean, compute_comparison<std::is_neq>});
  }

  constexpr uint8_t kAcceptsNull = Function::kAcceptsNull;
  registry.add_function({kNotFunction, {kBoolean}, kBoolean, compute_negation});
  registry.add_function({kIsNullFunction, {kAnyType}, kBoolean, compute_null_test<true>, kAcceptsNull});
  registry.add_function({kIsNotNullFunction, {kAnyType}, kBoolean, compute_null_test<false>, kAcceptsNull});
  registry.add_function(
      {kIsDistinctFunction, {kAnyType, kAnyType}, kBoolean, compute_comparison<std::is_neq>, kAcceptsNull});
  registry.add_function({kGreatestFunction, {kAnyType}, kAnyType, select_extreme_argument<std::is_gt>, kAcceptsNull});
  registry.add_function({kLeastFunction, {kAnyType}, kAnyType, select_extreme_argument<std::is_lt>, kAcceptsNull});
}

}  // namespace sidedb
