// count, sum, avg, min, max, bool_and and bool_or.
#include "sql/functions/function.h"

namespace sidedb {
namespace {

using enum TypeId;

Result<Value> select_minimum(TypeId type, const Value& state, const Value& input) {
  return compare_values(type, state, input) < 0 ? state : input;
}

Result<Value> select_maximum(TypeId type, const Value& state, const Value& input) {
  return compare_values(type, state, input) > 0 ? state : input;
}

Result<Value> finalize_count(TypeId /*type*/, const AggregateState& state) {
  return Value::make_integer(state.input_count);
}

Result<Value> finalize_average(TypeId type, const AggregateState& state) {
  if (state.input_count == 0) return Value();
  const auto divisor = static_cast<double>(state.input_count);
  if (type == kDouble) return Value::make_float(state.value.get_float() / divisor);
  if (type == kInterval) return wrap_result(divide_interval(state.value.get_interval(), divisor));
  return wrap_result(divide_numerics(state.value.get_numeric(), Numeric(state.input_count)));
}

void register_aggregate(FunctionRegistry& registry, std::string_view name, std::vector<TypeId> parameter_types,
                        TypeId result_type, Aggregate aggregate) {
  registry.add_function({.name = name,
                         .parameter_types = std::move(parameter_types),
                         .result_type = result_type,
                         .aggregate = aggregate});
}

}  // namespace

void register_aggregate_functions(FunctionRegistry& registry) {
  register_aggregate(registry, "count", {}, kBigint, {.finalize = finalize_count});
  register_aggregate(registry, "count", {kAnyType}, kBigint, {.finalize = finalize_count});

  struct SummationTypes {
    TypeId input, sum, average;
  };
  for (const auto [input, sum, average] : {SummationTypes{kSmallint, kBigint, kNumeric},
                                           {kInteger, kBigint, kNumeric},
                                           {kBigint, kNumeric, kNumeric},
                                           {kNumeric, kNumeric, kNumeric},
                                           {kReal, kReal, kDouble},
                                           {kDouble, kDouble, kDouble},
                                           {kInterval, kInterval, kInterval}}) {
    register_aggregate(registry, "sum", {input}, sum, {add_values, nullptr, sum});
    register_aggregate(registry, "avg", {input}, average, {add_values, finalize_average, average});
  }

  for (const TypeId type : {kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble, kText, kChar, kDate, kTimestamp,
                            kTimestampTz, kInterval}) {
    register_aggregate(registry, "min", {type}, type, {select_minimum});
    register_aggregate(registry, "max", {type}, type, {select_maximum});
  }
  register_aggregate(registry, "bool_and", {kBoolean}, kBoolean, {select_minimum});
  register_aggregate(registry, "every", {kBoolean}, kBoolean, {select_minimum});
  register_aggregate(registry, "bool_or", {kBoolean}, kBoolean, {select_maximum});
}

}  // namespace sidedb
