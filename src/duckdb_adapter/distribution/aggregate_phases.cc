#include "duckdb_adapter/distribution/aggregate_phases.h"

#include <absl/container/fixed_array.h>

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/execution/operator/projection/physical_projection.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>

#include "duckdb_adapter/distribution/exchange_operators.h"
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/inline_numeric.h"

namespace sidedb {
namespace {

using duckdb::AggregateInputData;
using duckdb::BoundAggregateExpression;
using duckdb::data_ptr_t;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::Vector;

constexpr std::string_view kPlainStateAggregates[] = {"count_star", "count",    "sum",     "avg",     "min",
                                                      "max",        "bool_and", "bool_or", "bit_and", "bit_or"};

enum class AggregateDivision : uint8_t {
  kImpossible,
  kByState,
  kByResult,      // the final phase applies the same aggregate to the partial results
  kBySumAndCount  // an average whose state is not plain
};

AggregateDivision choose_division(const BoundAggregateExpression& call) {
  const std::string& name = call.function.name;
  if (call.order_bys) return AggregateDivision::kImpossible;
  if ((name == "min" || name == "max") && !duckdb::TypeIsConstantSize(call.return_type.InternalType()))
    return AggregateDivision::kByResult;
  if (call.function.destructor == nullptr) {
    const bool is_plain = std::ranges::count(kPlainStateAggregates, name) > 0 || name.starts_with(kFunctionPrefix);
    return is_plain ? AggregateDivision::kByState : AggregateDivision::kImpossible;
  }
  if (call.return_type != get_exact_numeric_type()) return AggregateDivision::kImpossible;
  if (name == "sum") return AggregateDivision::kByResult;
  return name == "avg" ? AggregateDivision::kBySumAndCount : AggregateDivision::kImpossible;
}

// One field for each word keeps the words that are the same in all states out of the exchange.
LogicalType get_state_type(const duckdb::AggregateFunction& function) {
  duckdb::child_list_t<LogicalType> fields;
  idx_t remaining_bytes = function.state_size(function);
  for (const LogicalType type :
       {LogicalType::BIGINT, LogicalType::INTEGER, LogicalType::SMALLINT, LogicalType::TINYINT}) {
    const idx_t field_bytes = duckdb::GetTypeIdSize(type.InternalType());
    for (; remaining_bytes >= field_bytes; remaining_bytes -= field_bytes)
      fields.emplace_back(std::to_string(fields.size()), type);
  }
  return LogicalType::STRUCT(std::move(fields));
}

// Calls copy_bytes(bytes of the field's value, offset in the state, size, row) for each field and row of flat states.
template <typename Function>
void visit_state_fields(Vector& states, idx_t first_row, idx_t row_count, Function copy_bytes) {
  size_t offset = 0;
  for (const auto& field : duckdb::StructVector::GetEntries(states)) {
    const size_t size = duckdb::GetTypeIdSize(field->GetType().InternalType());
    data_ptr_t values = field->GetData() + first_row * size;
    if (size == sizeof(int64_t)) {
      for (idx_t row = 0; row < row_count; ++row) copy_bytes(values + row * size, offset, sizeof(int64_t), row);
    } else {
      for (idx_t row = 0; row < row_count; ++row) copy_bytes(values + row * size, offset, size, row);
    }
    offset += size;
  }
}

void copy_states(Vector& states, Vector& result, idx_t state_count, idx_t offset) {
  const bool is_constant = states.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
  const auto* addresses = reinterpret_cast<const data_ptr_t*>(states.GetData());
  result.SetVectorType(is_constant ? duckdb::VectorType::CONSTANT_VECTOR : duckdb::VectorType::FLAT_VECTOR);
  visit_state_fields(result, is_constant ? 0 : offset, is_constant ? 1 : state_count,
                     [=](data_ptr_t value, size_t state_offset, size_t size, idx_t row) {
                       std::memcpy(value, addresses[row] + state_offset, size);
                     });
}

void export_states(Vector& states, AggregateInputData& /*data*/, Vector& result, idx_t state_count, idx_t offset) {
  copy_states(states, result, state_count, offset);
}

void export_addressed_states(duckdb::DataChunk& input, duckdb::ExpressionState& /*state*/, Vector& result) {
  input.Flatten();
  copy_states(input.data[0], result, input.size(), 0);
}

// The bind data of a call whose argument is an exported state.
struct StateMerge : duckdb::FunctionData {
  StateMerge(duckdb::AggregateFunction original, std::shared_ptr<FunctionData> original_data)
      : function(std::move(original)), bind_data(std::move(original_data)) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<StateMerge>(function, bind_data); }
  bool Equals(const FunctionData& other) const override { return this == &other; }

  static const StateMerge& get(const AggregateInputData& data) { return data.bind_data->Cast<StateMerge>(); }

  duckdb::AggregateFunction function;
  std::shared_ptr<FunctionData> bind_data;
};

void combine_original_states(Vector& sources, Vector& targets, AggregateInputData& data, idx_t state_count) {
  AggregateInputData original_data(StateMerge::get(data).bind_data.get(), data.allocator);
  StateMerge::get(data).function.combine(sources, targets, original_data, state_count);
}

void finalize_original_states(Vector& states, AggregateInputData& data, Vector& result, idx_t state_count,
                              idx_t offset) {
  AggregateInputData original_data(StateMerge::get(data).bind_data.get(), data.allocator);
  StateMerge::get(data).function.finalize(states, original_data, result, state_count, offset);
}

void merge_exported_states(Vector inputs[], AggregateInputData& data, idx_t /*input_count*/, Vector& states,
                           idx_t row_count) {
  const duckdb::AggregateFunction& function = StateMerge::get(data).function;
  const size_t word_count = (function.state_size(function) + sizeof(Int128) - 1) / sizeof(Int128);
  absl::FixedArray<Int128, 2 * STANDARD_VECTOR_SIZE> storage(word_count * row_count);
  absl::FixedArray<data_ptr_t, STANDARD_VECTOR_SIZE> addresses(row_count);
  for (idx_t row = 0; row < row_count; ++row) addresses[row] = reinterpret_cast<data_ptr_t>(&storage[row * word_count]);
  inputs[0].Flatten(row_count);
  visit_state_fields(inputs[0], 0, row_count, [&](data_ptr_t value, size_t state_offset, size_t size, idx_t row) {
    std::memcpy(addresses[row] + state_offset, value, size);
  });
  Vector sources(LogicalType::POINTER, reinterpret_cast<data_ptr_t>(addresses.data()));
  Vector targets(states);
  targets.Flatten(row_count);
  combine_original_states(sources, targets, data, row_count);
}

void convert_to_state_merge(BoundAggregateExpression& call, duckdb::ColumnBinding states) {
  const LogicalType state_type = get_state_type(call.function);
  call.bind_info = duckdb::make_uniq<StateMerge>(call.function, std::move(call.bind_info));
  call.children.clear();
  call.children.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(state_type, states));
  duckdb::AggregateFunction& function = call.function;
  function.name = kStateMergePrefix + function.name;
  function.arguments = {state_type};
  function.update = merge_exported_states;
  function.simple_update = [](Vector inputs[], AggregateInputData& data, idx_t, data_ptr_t state, idx_t row_count) {
    Vector states(duckdb::Value::POINTER(reinterpret_cast<uintptr_t>(state)));
    merge_exported_states(inputs, data, 1, states, row_count);
  };
  function.combine = combine_original_states;
  function.finalize = finalize_original_states;
}

// The state of sidedb_merge_average(sum, count).
struct AverageParts {
  InlineNumeric sum;
  int64_t row_count = 0;
};

struct AverageMerge {
  static void add_part(AverageParts& state, const Numeric& sum, int64_t row_count, const AggregateInputData& data) {
    state.sum.add_value(sum, data);
    state.row_count += row_count;
  }

  // NOLINTBEGIN(readability-identifier-naming): DuckDB's templates call these.
  static bool IgnoreNull() { return true; }
  static void Initialize(AverageParts& state) { std::construct_at(&state); }
  template <typename State>
  static void Destroy(State& state, AggregateInputData& /*data*/) {
    state.sum.destroy_value();
  }
  template <typename Sum, typename Count, typename State, typename Self>
  static void Operation(State& state, const Sum& sum, const Count& row_count, duckdb::AggregateBinaryInput& input) {
    add_part(state, decode_exact_numeric(get_view(sum)), row_count, input.input);
  }
  template <typename State, typename Self>
  static void Combine(const State& source, State& target, AggregateInputData& data) {
    add_part(target, source.sum.get_value(), source.row_count, data);
  }
  template <typename Output, typename State>
  static void Finalize(State& state, Output& /*output*/, duckdb::AggregateFinalizeData& data) {
    if (state.row_count == 0) return data.ReturnNull();
    const duckdb::VectorType vector_type = data.result.GetVectorType();
    data.result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
    write_value(data.result, data.result_idx,
                Value::make_numeric(get_or_throw(divide_numerics(state.sum.get_value(), Numeric(state.row_count)))));
    data.result.SetVectorType(vector_type);
  }
  // NOLINTEND(readability-identifier-naming)
};

// clauses supplies FILTER and DISTINCT, unless it is null.
duckdb::unique_ptr<duckdb::Expression> bind_aggregate_call(duckdb::ClientContext& context, const std::string& name,
                                                           BoundExpressions arguments,
                                                           const BoundAggregateExpression* clauses = nullptr) {
  duckdb::vector<LogicalType> types;
  for (const auto& argument : arguments) types.push_back(argument->return_type);
  auto& entry =
      duckdb::Catalog::GetEntry<duckdb::AggregateFunctionCatalogEntry>(context, SYSTEM_CATALOG, DEFAULT_SCHEMA, name);
  return duckdb::FunctionBinder(context).BindAggregateFunction(
      entry.functions.GetFunctionByArguments(context, types), std::move(arguments),
      clauses != nullptr && clauses->filter ? clauses->filter->Copy() : nullptr,
      clauses != nullptr ? clauses->aggr_type : duckdb::AggregateType::NON_DISTINCT);
}

}  // namespace

bool can_divide_aggregate(const duckdb::LogicalAggregate& aggregate) {
  return std::ranges::none_of(aggregate.expressions, [](const duckdb::unique_ptr<duckdb::Expression>& call) {
    return choose_division(call->Cast<BoundAggregateExpression>()) == AggregateDivision::kImpossible;
  });
}

duckdb::vector<LogicalType> divide_aggregate(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate,
                                             std::vector<StateConversion>& conversions) {
  const idx_t group_index = binder.GenerateTableIndex();
  auto partial =
      duckdb::make_uniq<duckdb::LogicalAggregate>(group_index, binder.GenerateTableIndex(), BoundExpressions());
  duckdb::vector<LogicalType> types;
  for (auto& group : aggregate.groups) {
    const duckdb::ColumnBinding binding(group_index, partial->groups.size());
    types.push_back(partial->groups.emplace_back(std::move(group))->return_type);
    group = duckdb::make_uniq<duckdb::BoundColumnRefExpression>(types.back(), binding);
  }
  const auto add_partial_call = [&](duckdb::unique_ptr<duckdb::Expression> call) {
    const duckdb::ColumnBinding binding(partial->aggregate_index, partial->expressions.size());
    types.push_back(partial->expressions.emplace_back(std::move(call))->return_type);
    return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(types.back(), binding);
  };
  for (idx_t index = 0; index < aggregate.expressions.size(); ++index) {
    auto& call = aggregate.expressions[index]->Cast<BoundAggregateExpression>();
    const AggregateDivision division = choose_division(call);
    BoundExpressions results;
    if (division == AggregateDivision::kBySumAndCount) {
      for (const char* name : {"sum", "count"}) {
        BoundExpressions arguments;
        arguments.push_back(call.children[0]->Copy());
        results.push_back(add_partial_call(bind_aggregate_call(binder.context, name, std::move(arguments), &call)));
      }
      aggregate.expressions[index] = bind_aggregate_call(binder.context, kMergeAverageFunction, std::move(results));
    } else if (division == AggregateDivision::kByResult) {
      results.push_back(add_partial_call(call.Copy()));
      aggregate.expressions[index] = bind_aggregate_call(binder.context, call.function.name, std::move(results));
    } else {
      conversions.push_back(
          {{partial->aggregate_index, partial->expressions.size()}, {aggregate.aggregate_index, index}});
      add_partial_call(call.Copy());
      types.back() = get_state_type(call.function);
      call.filter = nullptr;
      call.aggr_type = duckdb::AggregateType::NON_DISTINCT;
    }
  }
  partial->SetEstimatedCardinality(aggregate.EstimateCardinality(binder.context));
  partial->children = std::exchange(aggregate.children, {});
  aggregate.children.push_back(std::move(partial));
  return types;
}

void apply_state_conversions(duckdb::LogicalOperator& plan, std::span<const StateConversion> conversions) {
  for (const OperatorPointer& child : plan.children) apply_state_conversions(*child, conversions);
  if (plan.type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  const idx_t table_index = plan.Cast<duckdb::LogicalAggregate>().aggregate_index;
  for (const auto& [partial_call, final_call] : conversions) {
    if (partial_call.first == table_index) {
      auto& call = plan.expressions[partial_call.second]->Cast<BoundAggregateExpression>();
      call.return_type = call.function.return_type = get_state_type(call.function);
      call.function.finalize = export_states;
    } else if (final_call.first == table_index) {
      convert_to_state_merge(plan.expressions[final_call.second]->Cast<BoundAggregateExpression>(),
                             {partial_call.first, partial_call.second});
    }
  }
}

// Below most groupings, partial_aggregation.cc has put a table on each thread, which returns the addresses of states.
// Merging those tables would hash every group once more, which costs more than sending a group several times.
duckdb::PhysicalOperator& plan_partial_phase(duckdb::PhysicalPlanGenerator& planner, duckdb::LogicalOperator& partial) {
  const auto* thread_tables = dynamic_cast<const duckdb::LogicalExtensionOperator*>(partial.children[0].get());
  const auto is_exported = [](const auto& call) { return call->return_type.id() == duckdb::LogicalTypeId::STRUCT; };
  if (thread_tables == nullptr || thread_tables->GetExtensionName() != "partial_aggregate" ||
      !std::ranges::all_of(partial.expressions, is_exported))
    return planner.CreatePlan(partial);
  BoundExpressions columns;
  for (const LogicalType& type : thread_tables->types) {
    const LogicalType& result_type = partial.types[columns.size()];
    columns.push_back(duckdb::make_uniq<duckdb::BoundReferenceExpression>(type, columns.size()));
    if (type != LogicalType::POINTER) continue;
    const duckdb::ScalarFunction function("export_state", {type}, result_type, export_addressed_states);
    BoundExpressions arguments;
    arguments.push_back(std::move(columns.back()));
    columns.back() =
        duckdb::make_uniq<duckdb::BoundFunctionExpression>(result_type, function, std::move(arguments), nullptr);
  }
  duckdb::PhysicalOperator& input = planner.CreatePlan(*partial.children[0]);
  duckdb::PhysicalOperator& projection =
      planner.Make<duckdb::PhysicalProjection>(partial.types, std::move(columns), partial.estimated_cardinality);
  projection.children.push_back(input);
  return projection;
}

void register_merge_aggregates(duckdb::ExtensionLoader& loader) {
  using duckdb::AggregateFunction;
  using duckdb::string_t;
  AggregateFunction function =
      AggregateFunction::BinaryAggregate<AverageParts, string_t, int64_t, string_t, AverageMerge>(
          get_exact_numeric_type(), LogicalType::BIGINT, get_exact_numeric_type());
  function.name = kMergeAverageFunction;
  function.destructor = AggregateFunction::StateDestroy<AverageParts, AverageMerge>;
  loader.RegisterFunction(std::move(function));
}

}  // namespace sidedb
