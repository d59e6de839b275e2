// sum() and avg() of integers and numerics, with PostgreSQL's result types and scales.
#include <absl/cleanup/cleanup.h>

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/function/aggregate_function.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/inline_numeric.h"
#include "duckdb_adapter/routine.h"
#include "sql/functions/function.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

using duckdb::AggregateInputData;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Vector;

enum class SumResult : uint8_t { kSum, kAverage };

// The sum of integers or scaled integers. DuckDB aligns states to 8 bytes only.
struct [[gnu::packed, gnu::aligned(8)]] IntegerSum {
  Int128 sum = 0;
  int64_t row_count = 0;

  // Fewer than 2^63 values of 64 bits cannot overflow.
  void add_value(int64_t value, const AggregateInputData& /*data*/) { sum += value; }
  void add_state(const IntegerSum& other, const AggregateInputData& /*data*/) { sum += other.sum; }
  Numeric get_sum(int32_t scale) const { return Numeric(sum, scale); }
};

// The sum of 128-bit integers, or of their products with 64-bit ones, as low + middle * 2^64 + high * 2^128. Each part
// adds up pieces of 64 or 65 bits, so no carry is needed.
struct [[gnu::packed, gnu::aligned(8)]] WideSum {
  Int128 low = 0;
  Int128 middle = 0;
  Int128 high = 0;
  int64_t row_count = 0;

  void add_value(duckdb::hugeint_t value, const AggregateInputData& /*data*/) {
    low += value.lower;
    middle += value.upper;
  }
  void add_product(duckdb::hugeint_t value, int64_t factor) {
    const Int128 low_product = Int128{value.lower} * factor;
    const Int128 high_product = Int128{value.upper} * factor;
    low += static_cast<uint64_t>(low_product);
    middle += (low_product >> 64) + static_cast<uint64_t>(high_product);
    high += high_product >> 64;
  }
  void add_state(const WideSum& other, const AggregateInputData& /*data*/) {
    low += other.low;
    middle += other.middle;
    high += other.high;
  }
  Numeric get_sum(int32_t scale) const {
    const Int128 base = Int128{1} << 64;
    const Int128 carried_middle = middle + (low >> 64);
    const Int128 carried_high = high + (carried_middle >> 64);
    const Int128 lower_half = static_cast<uint64_t>(low);
    if (carried_high == 0 || carried_high == -1) {
      const Int128 upper_half = carried_high * base + static_cast<uint64_t>(carried_middle);
      if (upper_half == static_cast<int32_t>(upper_half)) return Numeric(upper_half * base + lower_half, scale);
    }
    Numeric sum(carried_high, scale);
    for (const Int128 digit : {Int128{static_cast<uint64_t>(carried_middle)}, lower_half})
      sum = get_or_throw(add_numerics(get_or_throw(multiply_numerics(sum, Numeric(base))), Numeric(digit, scale)));
    return sum;
  }
};

// The sum of values of any size.
struct NumericSum {
  InlineNumeric sum;
  int64_t row_count = 0;

  void add_value(const duckdb::string_t& value, const AggregateInputData& data) {
    sum.add_value(decode_exact_numeric(get_view(value)), data);
  }
  void add_state(const NumericSum& other, const AggregateInputData& data) {
    sum.add_value(other.sum.get_value(), data);
  }
  Numeric get_sum(int32_t /*scale*/) const { return sum.get_value(); }
};

struct InputScale : duckdb::FunctionData {
  explicit InputScale(int32_t digit_count) : scale(digit_count) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<InputScale>(scale); }
  bool Equals(const FunctionData& other) const override { return scale == other.Cast<InputScale>().scale; }

  int32_t scale;
};

template <typename Input, typename StateFunction>
[[gnu::always_inline]] inline void add_rows(Vector& input, const AggregateInputData& data, idx_t row_count,
                                            StateFunction get_state) {
  duckdb::UnifiedVectorFormat format;
  input.ToUnifiedFormat(row_count, format);
  const auto* values = reinterpret_cast<const Input*>(format.data);
  const auto add_row = [&](idx_t row, idx_t index) {
    auto& state = get_state(row);
    state.add_value(values[index], data);
    ++state.row_count;
  };
  if (!format.sel->IsSet() && format.validity.AllValid()) {
    for (idx_t row = 0; row < row_count; ++row) add_row(row, row);
    return;
  }
  for (idx_t row = 0; row < row_count; ++row) {
    const idx_t index = format.sel->get_index(row);
    if (format.validity.RowIsValid(index)) add_row(row, index);
  }
}

template <typename State, typename Input>
void update_groups(Vector inputs[], AggregateInputData& data, idx_t /*input_count*/, Vector& states, idx_t row_count) {
  Vector flat_states(states);
  flat_states.Flatten(row_count);
  auto* const* pointers = duckdb::FlatVector::GetData<State*>(flat_states);
  add_rows<Input>(inputs[0], data, row_count, [=](idx_t row) -> State& { return *pointers[row]; });
}

// The halves of the values are added apart, which one chunk cannot overflow.
template <typename Input>
Int128 sum_integers(const Input* values, idx_t row_count) {
  return run_vectorized([=] {
    int64_t high_sum = 0;
    int64_t low_sum = 0;
    for (idx_t row = 0; row < row_count; ++row) {
      high_sum += int64_t{values[row]} >> 32;
      low_sum += int64_t{values[row]} & UINT32_MAX;
    }
    return Int128{high_sum} * (Int128{1} << 32) + low_sum;
  });
}

// Returns false, and does nothing, unless input is flat or constant, and has no NULL.
template <typename Input>
bool try_add_vector(Vector& input, idx_t row_count, IntegerSum& total) {
  const auto* values = reinterpret_cast<const Input*>(input.GetData());
  if (input.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR && !duckdb::ConstantVector::IsNull(input)) {
    total.sum += Int128{values[0]} * row_count;
  } else if (input.GetVectorType() == duckdb::VectorType::FLAT_VECTOR &&
             duckdb::FlatVector::Validity(input).AllValid()) {
    total.sum += sum_integers(values, row_count);
  } else {
    return false;
  }
  total.row_count += static_cast<int64_t>(row_count);
  return true;
}

template <typename State, typename Input>
void update_total(Vector inputs[], AggregateInputData& data, idx_t /*input_count*/, duckdb::data_ptr_t state,
                  idx_t row_count) {
  if constexpr (std::is_same_v<State, IntegerSum>) {
    if (try_add_vector<Input>(inputs[0], row_count, *reinterpret_cast<State*>(state))) return;
  }
  State total = *reinterpret_cast<State*>(state);  // a local variable stays in registers
  const absl::Cleanup store_total = [&] { *reinterpret_cast<State*>(state) = total; };
  add_rows<Input>(inputs[0], data, row_count, [&](idx_t) -> State& { return total; });
}

template <typename State>
void combine_states(Vector& sources, Vector& targets, AggregateInputData& data, idx_t state_count) {
  State** source_states = duckdb::FlatVector::GetData<State*>(sources);
  State** target_states = duckdb::FlatVector::GetData<State*>(targets);
  for (idx_t i = 0; i < state_count; ++i) {
    target_states[i]->add_state(*source_states[i], data);
    target_states[i]->row_count += source_states[i]->row_count;
  }
}

template <typename State>
Value compute_result(const State& state, SumResult aggregate, int32_t scale, const LogicalType& result_type) {
  if (state.row_count == 0) return {};
  Numeric sum = state.get_sum(scale);
  if (aggregate == SumResult::kAverage) {
    return Value::make_numeric(get_or_throw(divide_numerics(sum, Numeric(state.row_count))));
  }
  if (result_type.id() != LogicalTypeId::BIGINT) return Value::make_numeric(std::move(sum));
  const std::optional<int64_t> integer = sum.get_scaled_integer();
  if (!integer) throw_error({ErrorCode::kNumericValueOutOfRange, "bigint out of range"});
  return Value::make_integer(*integer);
}

template <typename State, SumResult Kind>
void finalize_states(Vector& states, AggregateInputData& data, Vector& result, idx_t state_count, idx_t offset) {
  const bool has_input_scale = !std::is_same_v<State, NumericSum> && data.bind_data;
  const int32_t scale = has_input_scale ? data.bind_data->Cast<InputScale>().scale : 0;
  const bool is_constant = states.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
  const auto* const* pointers = reinterpret_cast<const State* const*>(states.GetData());
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  for (idx_t i = 0; i < (is_constant ? 1 : state_count); ++i) {
    write_value(result, is_constant ? 0 : offset + i, compute_result(*pointers[i], Kind, scale, result.GetType()));
  }
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

void destroy_numeric_sums(Vector& states, AggregateInputData& /*data*/, idx_t state_count) {
  auto* const* pointers = reinterpret_cast<NumericSum* const*>(states.GetData());
  for (idx_t i = 0; i < state_count; ++i) pointers[i]->sum.destroy_value();
}

template <SumResult Kind, typename State, typename Input>
duckdb::AggregateFunction make_overload(const LogicalType& input_type) {
  const bool is_bigint = Kind == SumResult::kSum && sizeof(Input) < sizeof(int64_t);
  duckdb::AggregateFunction function(
      Kind == SumResult::kSum ? "sum" : "avg", {input_type}, is_bigint ? LogicalType::BIGINT : get_exact_numeric_type(),
      duckdb::AggregateFunction::StateSize<State>,
      [](const duckdb::AggregateFunction&, duckdb::data_ptr_t state) { new (state) State(); },
      update_groups<State, Input>, combine_states<State>, finalize_states<State, Kind>,
      duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING, update_total<State, Input>);
  static_assert(std::is_trivially_copyable_v<State>);
  if (std::is_same_v<State, NumericSum>) function.destructor = destroy_numeric_sums;
  function.order_dependent = duckdb::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  return function;
}

template <SumResult Kind>
duckdb::unique_ptr<duckdb::FunctionData> bind_decimal(
    duckdb::ClientContext& /*context*/, duckdb::AggregateFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
  const LogicalType& type = arguments[0]->return_type;
  const uint8_t scale = duckdb::DecimalType::GetScale(type);
  if (type.InternalType() == duckdb::PhysicalType::INT128) {
    function = make_overload<Kind, WideSum, duckdb::hugeint_t>(type);
  } else {
    const bool is_int64 = type.InternalType() == duckdb::PhysicalType::INT64;
    function = make_overload<Kind, IntegerSum, int64_t>(is_int64 ? type : LogicalType::DECIMAL(18, scale));
  }
  return duckdb::make_uniq<InputScale>(scale);
}

void add_products(Vector inputs[], idx_t row_count, auto get_state) {
  duckdb::UnifiedVectorFormat values;
  duckdb::UnifiedVectorFormat factors;
  inputs[0].ToUnifiedFormat(row_count, values);
  inputs[1].ToUnifiedFormat(row_count, factors);
  for (idx_t row = 0; row < row_count; ++row) {
    const idx_t value_index = values.sel->get_index(row);
    const idx_t factor_index = factors.sel->get_index(row);
    if (!values.validity.RowIsValid(value_index) || !factors.validity.RowIsValid(factor_index)) continue;
    WideSum& state = get_state(row);
    state.add_product(reinterpret_cast<const duckdb::hugeint_t*>(values.data)[value_index],
                      reinterpret_cast<const int64_t*>(factors.data)[factor_index]);
    ++state.row_count;
  }
}

// The overload with two arguments aggregates the products of a 128-bit DECIMAL and a 64-bit one.
template <SumResult Kind>
duckdb::AggregateFunction make_product_overload() {
  duckdb::AggregateFunction function = make_overload<Kind, WideSum, duckdb::hugeint_t>(LogicalTypeId::DECIMAL);
  function.arguments.emplace_back(LogicalTypeId::DECIMAL);
  function.update = [](Vector inputs[], AggregateInputData&, idx_t, Vector& states, idx_t row_count) {
    Vector flat_states(states);
    flat_states.Flatten(row_count);
    auto* const* pointers = duckdb::FlatVector::GetData<WideSum*>(flat_states);
    add_products(inputs, row_count, [=](idx_t row) -> WideSum& { return *pointers[row]; });
  };
  function.simple_update = [](Vector inputs[], AggregateInputData&, idx_t, duckdb::data_ptr_t state, idx_t row_count) {
    add_products(inputs, row_count, [=](idx_t) -> WideSum& { return *reinterpret_cast<WideSum*>(state); });
  };
  function.bind = [](duckdb::ClientContext&, duckdb::AggregateFunction& bound,
                     duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments)
      -> duckdb::unique_ptr<duckdb::FunctionData> {
    const uint8_t factor_scale = duckdb::DecimalType::GetScale(arguments[1]->return_type);
    bound.arguments = {arguments[0]->return_type, LogicalType::DECIMAL(duckdb::Decimal::MAX_WIDTH_INT64, factor_scale)};
    return duckdb::make_uniq<InputScale>(duckdb::DecimalType::GetScale(arguments[0]->return_type) + factor_scale);
  };
  return function;
}

// A product of more than 38 digits is a routine, which takes a hundred times as long as that overload.
void rewrite_product_sum(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::Expression>& expression) {
  auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
  if ((call.function.name != "sum" && call.function.name != "avg") || call.IsDistinct() || call.order_bys ||
      call.children[0]->expression_class != duckdb::ExpressionClass::BOUND_FUNCTION) {
    return;
  }
  auto& product = call.children[0]->Cast<duckdb::BoundFunctionExpression>();
  if (product.function.name != kRoutineFunction || product.children.size() != 3) return;
  const auto index = product.children[0]->Cast<duckdb::BoundConstantExpression>().value.GetValue<int32_t>();
  const Expression& routine = *QueryState::get_routines(context).at(index).expression;
  const auto is_wide = [&](size_t i) {
    return product.children[i]->return_type.InternalType() == duckdb::PhysicalType::INT128;
  };
  const auto is_decimal = [&](size_t i) { return product.children[i]->return_type.id() == LogicalTypeId::DECIMAL; };
  const auto is_slot = [](const ExpressionPointer& argument) { return argument->kind == ExpressionKind::kSlot; };
  if (routine.kind != ExpressionKind::kCall || routine.function->name != "*" ||
      !std::ranges::all_of(routine.arguments, is_slot) || !is_decimal(1) || !is_decimal(2) ||
      is_wide(1) == is_wide(2)) {
    return;
  }
  const size_t wide_index = is_wide(1) ? 1 : 2;
  duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> arguments;
  arguments.push_back(std::move(product.children[wide_index]));
  arguments.push_back(std::move(product.children[3 - wide_index]));
  expression = duckdb::FunctionBinder(context).BindAggregateFunction(call.function.name == "sum"
                                                                         ? make_product_overload<SumResult::kSum>()
                                                                         : make_product_overload<SumResult::kAverage>(),
                                                                     std::move(arguments), std::move(call.filter));
}

void optimize_product_sums(duckdb::OptimizerExtensionInput& input, duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
  for (auto& child : plan->children) optimize_product_sums(input, child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  for (auto& expression : plan->expressions) rewrite_product_sum(input.context, expression);
}

template <SumResult Kind>
void replace_overloads(duckdb::DatabaseInstance& database) {
  duckdb::AggregateFunction decimal = make_overload<Kind, IntegerSum, int64_t>(LogicalTypeId::DECIMAL);
  decimal.bind = bind_decimal<Kind>;
  const auto transaction = duckdb::CatalogTransaction::GetSystemTransaction(database);
  auto entry = duckdb::Catalog::GetSystemCatalog(database)
                   .GetSchema(transaction, DEFAULT_SCHEMA)
                   .GetEntry(transaction, duckdb::CatalogType::AGGREGATE_FUNCTION_ENTRY, decimal.name);
  auto& overloads = entry->template Cast<duckdb::AggregateFunctionCatalogEntry>().functions.functions;
  std::erase_if(overloads, [](const duckdb::AggregateFunction& overload) {
    const LogicalTypeId input = overload.arguments[0].id();
    return input != LogicalTypeId::DOUBLE && input != LogicalTypeId::INTERVAL;
  });
  overloads.push_back(std::move(decimal));
  overloads.push_back(make_product_overload<Kind>());
  overloads.push_back(make_overload<Kind, IntegerSum, int16_t>(LogicalType::SMALLINT));
  overloads.push_back(make_overload<Kind, IntegerSum, int32_t>(LogicalType::INTEGER));
  overloads.push_back(make_overload<Kind, IntegerSum, int64_t>(LogicalType::BIGINT));
  overloads.push_back(make_overload<Kind, NumericSum, duckdb::string_t>(get_exact_numeric_type()));
}

}  // namespace

void register_sum_aggregates(duckdb::ExtensionLoader& loader) {
  replace_overloads<SumResult::kSum>(loader.GetDatabaseInstance());
  replace_overloads<SumResult::kAverage>(loader.GetDatabaseInstance());
  duckdb::OptimizerExtension rule;
  rule.pre_optimize_function = optimize_product_sums;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
