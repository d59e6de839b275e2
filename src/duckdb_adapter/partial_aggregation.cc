// An optimizer rule that puts a PartialGroupTable on each thread below a GROUP BY. DuckDB's aggregate then only merges
// their states, so it hashes each group about once per thread instead of each row. See journal/scan-cpu.md.
#include <absl/strings/strip.h>

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include "duckdb_adapter/distribution/aggregate_phases.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/partial_group_table.h"

namespace sidedb {
namespace {

using duckdb::AggregateInputData;
using duckdb::BoundAggregateExpression;
using duckdb::DataChunk;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::Vector;
using PlanPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;
using SpecificationPointer = std::shared_ptr<const GroupingSpecification>;

// Their states are small, own no memory, and are not changed by being merged into others.
constexpr std::string_view kMergeableAggregates[] = {"count_star", "count", "sum",      "avg",
                                                     "min",        "max",   "bool_and", "bool_or"};

class PhysicalPartialAggregate final : public duckdb::PhysicalOperator {
 public:
  PhysicalPartialAggregate(duckdb::PhysicalPlan& plan, duckdb::vector<LogicalType> output_types, idx_t row_count,
                           SpecificationPointer specification)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, std::move(output_types), row_count),
        specification_(std::move(specification)) {}

  std::string GetName() const override { return "PARTIAL_GROUP_BY"; }
  bool ParallelOperator() const override { return true; }
  bool RequiresFinalExecute() const override { return true; }

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
    return duckdb::make_uniq<ThreadState>(context.client, *specification_);
  }

  duckdb::OperatorResultType Execute(duckdb::ExecutionContext& /*context*/, DataChunk& input, DataChunk& output,
                                     duckdb::GlobalOperatorState& /*shared_state*/,
                                     duckdb::OperatorState& state) const override {
    PartialGroupTable& table = state.Cast<ThreadState>().table;
    if (!table.must_emit_groups()) table.add_rows(input);
    if (table.must_emit_groups()) table.emit_groups(output);
    return table.must_emit_groups() ? duckdb::OperatorResultType::HAVE_MORE_OUTPUT
                                    : duckdb::OperatorResultType::NEED_MORE_INPUT;
  }

  duckdb::OperatorFinalizeResultType FinalExecute(duckdb::ExecutionContext& /*context*/, DataChunk& output,
                                                  duckdb::GlobalOperatorState& /*shared_state*/,
                                                  duckdb::OperatorState& state) const override {
    state.Cast<ThreadState>().table.emit_groups(output);
    return output.size() > 0 ? duckdb::OperatorFinalizeResultType::HAVE_MORE_OUTPUT
                             : duckdb::OperatorFinalizeResultType::FINISHED;
  }

 private:
  struct ThreadState : duckdb::OperatorState {
    ThreadState(duckdb::ClientContext& context, const GroupingSpecification& specification)
        : table(context, specification) {}

    PartialGroupTable table;
  };

  SpecificationPointer specification_;
};

class LogicalPartialAggregate final : public duckdb::LogicalExtensionOperator {
 public:
  LogicalPartialAggregate(idx_t table_index, SpecificationPointer specification)
      : table_index_(table_index), specification_(std::move(specification)) {}

  std::string GetExtensionName() const override { return "partial_aggregate"; }
  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override {
    return GenerateColumnBindings(table_index_, specification_->group_types.size() + specification_->aggregates.size());
  }

  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/,
                                       duckdb::PhysicalPlanGenerator& planner) override {
    duckdb::PhysicalOperator& child = planner.CreatePlan(*children[0]);
    duckdb::PhysicalOperator& result =
        planner.Make<PhysicalPartialAggregate>(types, estimated_cardinality, specification_);
    result.children.push_back(child);
    return result;
  }

 protected:
  void ResolveTypes() override {
    types = specification_->group_types;
    types.insert(types.end(), specification_->aggregates.size(), LogicalType::POINTER);
  }

 private:
  idx_t table_index_;
  SpecificationPointer specification_;
};

// The bind data of an aggregate whose argument is the address of a state of the original aggregate.
struct MergedAggregate : duckdb::FunctionData {
  explicit MergedAggregate(AggregatePointer aggregate) : original(std::move(aggregate)) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<MergedAggregate>(original); }
  bool Equals(const FunctionData& other) const override { return original == other.Cast<MergedAggregate>().original; }

  AggregatePointer original;
};

void combine_states(Vector& sources, Vector& targets, AggregateInputData& data, idx_t state_count) {
  const PartialAggregate& original = *data.bind_data->Cast<MergedAggregate>().original;
  AggregateInputData original_data(original.bind_data.get(), data.allocator);
  original.function.combine(sources, targets, original_data, state_count);
}

// Makes call merge the states at `states`, and returns what it computed before.
AggregatePointer convert_to_merge(BoundAggregateExpression& call, duckdb::ColumnBinding states) {
  auto original = std::make_shared<PartialAggregate>(call.function, std::move(call.bind_info), call.children.size());
  call.bind_info = duckdb::make_uniq<MergedAggregate>(original);
  call.children.clear();
  call.children.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(LogicalType::POINTER, states));
  call.function.arguments = {LogicalType::POINTER};
  call.function.simple_update = nullptr;
  call.function.combine = combine_states;
  call.function.update = [](Vector inputs[], AggregateInputData& data, idx_t, Vector& target_states, idx_t row_count) {
    Vector targets(target_states);
    targets.Flatten(row_count);
    inputs[0].Flatten(row_count);
    combine_states(inputs[0], targets, data, row_count);
  };
  call.function.finalize = [](Vector& source_states, AggregateInputData& data, Vector& result, idx_t count,
                              idx_t offset) {
    const PartialAggregate& aggregate = *data.bind_data->Cast<MergedAggregate>().original;
    AggregateInputData original_data(aggregate.bind_data.get(), data.allocator);
    aggregate.function.finalize(source_states, original_data, result, count, offset);
  };
  return original;
}

bool is_mergeable(const duckdb::unique_ptr<duckdb::Expression>& expression) {
  const auto& call = expression->Cast<BoundAggregateExpression>();
  const auto has_fixed_size = [](const auto& argument) {
    return duckdb::TypeIsConstantSize(argument->return_type.InternalType());
  };
  std::string_view name = call.function.name;
  const bool merges_states = absl::ConsumePrefix(&name, kStateMergePrefix);
  return std::ranges::count(kMergeableAggregates, name) > 0 && !call.IsDistinct() && !call.filter && !call.order_bys &&
         call.function.destructor == nullptr &&
         (merges_states || name == "count" || std::ranges::all_of(call.children, has_fixed_size));
}

bool can_aggregate_partially(const duckdb::LogicalAggregate& aggregate) {
  const auto is_supported = [](const auto& group) { return ValueInterner::supports_type(group->return_type); };
  return !aggregate.groups.empty() && aggregate.grouping_sets.size() <= 1 &&
         std::ranges::all_of(aggregate.groups, is_supported) &&
         std::ranges::all_of(aggregate.expressions, is_mergeable);
}

// Whether an expression over the output of `input` is a column of a hash join's build side.
bool is_join_column(const duckdb::Expression& expression, duckdb::LogicalOperator& input) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return false;
  const duckdb::ColumnBinding binding = expression.Cast<duckdb::BoundColumnRefExpression>().binding;
  if (input.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
    return is_join_column(*input.expressions[binding.column_index], *input.children[0]);
  }
  if (input.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return false;
  const auto& join = input.Cast<duckdb::LogicalComparisonJoin>();
  return join.join_type == duckdb::JoinType::INNER && join.conditions.size() == 1 &&
         join.conditions[0].comparison == duckdb::ExpressionType::COMPARE_EQUAL &&
         std::ranges::count(input.children[1]->GetColumnBindings(), binding) > 0;
}

void insert_partial_aggregate(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate) {
  const idx_t table_index = binder.GenerateTableIndex();
  const auto specification = std::make_shared<GroupingSpecification>();
  duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> inputs;
  idx_t column = 0;
  for (auto& group : aggregate.groups) {
    const LogicalType& type = specification->group_types.emplace_back(group->return_type);
    specification->join_columns.push_back(is_join_column(*group, *aggregate.children[0]));
    inputs.push_back(std::move(group));
    group = duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, duckdb::ColumnBinding(table_index, column++));
  }
  for (auto& expression : aggregate.expressions) {
    auto& call = expression->Cast<BoundAggregateExpression>();
    std::ranges::move(call.children, std::back_inserter(inputs));
    specification->aggregates.push_back(convert_to_merge(call, {table_index, column++}));
  }
  PlanPointer& child = aggregate.children[0];
  const auto wrap_child = [&](PlanPointer parent) {
    parent->SetEstimatedCardinality(child->estimated_cardinality);
    parent->children.push_back(std::move(child));
    child = std::move(parent);
  };
  wrap_child(duckdb::make_uniq<duckdb::LogicalProjection>(binder.GenerateTableIndex(), std::move(inputs)));
  wrap_child(duckdb::make_uniq<LogicalPartialAggregate>(table_index, specification));
}

void optimize_aggregates(duckdb::OptimizerExtensionInput& input, PlanPointer& plan) {
  for (PlanPointer& child : plan->children) optimize_aggregates(input, child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  auto& aggregate = plan->Cast<duckdb::LogicalAggregate>();
  if (can_aggregate_partially(aggregate)) insert_partial_aggregate(input.optimizer.binder, aggregate);
}

}  // namespace

void register_partial_aggregation_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = optimize_aggregates;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
