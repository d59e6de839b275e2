// The aggregates whose state is one value.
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

template <typename Operation>
Result<Value> combine_bits(TypeId /*type*/, const Value& state, const Value& input) {
  return Value::make_integer(Operation()(state.get_integer(), input.get_integer()));
}

}  // namespace

void register_aggregate_functions(FunctionRegistry& registry) {
  registry.add_aggregate("count", {}, kBigint, {.finalize = finalize_count});
  registry.add_aggregate("count", {kAnyType}, kBigint, {.finalize = finalize_count});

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
    registry.add_aggregate("sum", {input}, sum, {add_values, nullptr, sum});
    registry.add_aggregate("avg", {input}, average, {add_values, finalize_average, average});
  }

  for (const TypeId type : {kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble, kText, kChar, kDate, kTimestamp,
                            kTimestampTz, kInterval, kTime, kOid, kAnyArray, kAnyEnum, kInet}) {
    registry.add_aggregate("min", {type}, type, {select_minimum});
    registry.add_aggregate("max", {type}, type, {select_maximum});
  }
  for (const TypeId type : {kSmallint, kInteger, kBigint}) {
    registry.add_aggregate("bit_and", {type}, type, {combine_bits<std::bit_and<>>});
    registry.add_aggregate("bit_or", {type}, type, {combine_bits<std::bit_or<>>});
  }
  registry.add_aggregate("bool_and", {kBoolean}, kBoolean, {select_minimum});
  registry.add_aggregate("every", {kBoolean}, kBoolean, {select_minimum});
  registry.add_aggregate("bool_or", {kBoolean}, kBoolean, {select_maximum});
}

}  // namespace sidedb
