// An optimizer rule that passes the keys of a hash join's build side to the table scan of its probe side. DuckDB passes
// only their minimum and maximum. The aggregate that computes that minimum also collects the keys, since its finalizer
// is the only signal that the build side is complete. See journal/scan-cpu.md.
#include <duckdb/execution/operator/join/physical_comparison_join.hpp>
#include <duckdb/function/aggregate/distributive_function_utils.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/table_scan.h"

namespace sidedb {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

struct KeyCollector : duckdb::FunctionData {
  KeyCollector(duckdb::AggregateFunction function, std::shared_ptr<JoinKeySet> key_set)
      : original(std::move(function)), keys(std::move(key_set)) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<KeyCollector>(original, keys); }
  bool Equals(const FunctionData& other) const override { return keys == other.Cast<KeyCollector>().keys; }

  duckdb::AggregateFunction original;
  std::shared_ptr<JoinKeySet> keys;
};

template <typename Key>
void collect_keys(duckdb::Vector inputs[], duckdb::AggregateInputData& data, duckdb::idx_t input_count,
                  duckdb::data_ptr_t state, duckdb::idx_t row_count) {
  const auto& collector = data.bind_data->Cast<KeyCollector>();
  collector.original.simple_update(inputs, data, input_count, state, row_count);
  duckdb::UnifiedVectorFormat format;
  inputs[0].ToUnifiedFormat(row_count, format);
  int64_t keys[STANDARD_VECTOR_SIZE];
  size_t key_count = 0;
  for (size_t row = 0; row < row_count; ++row) {
    const size_t index = format.sel->get_index(row);
    if (format.validity.RowIsValid(index)) keys[key_count++] = reinterpret_cast<const Key*>(format.data)[index];
  }
  collector.keys->add_keys({keys, key_count});
}

void finalize_keys(duckdb::Vector& states, duckdb::AggregateInputData& data, duckdb::Vector& result,
                   duckdb::idx_t state_count, duckdb::idx_t offset) {
  const auto& collector = data.bind_data->Cast<KeyCollector>();
  collector.original.finalize(states, data, result, state_count, offset);
  collector.keys->complete_set();
}

// The cells of these types equal their values.
bool is_integer_key(const duckdb::LogicalType& type) {
  return type == duckdb::LogicalType::INTEGER || type == duckdb::LogicalType::BIGINT;
}

// Whether a row of that side without a match has no effect on the join's other result rows.
bool can_filter_side(JoinType type, size_t side) {
  if (type == JoinType::INNER) return true;
  const bool is_right = type == JoinType::RIGHT || type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI;
  return type != JoinType::OUTER && is_right == (side == 1);
}

struct ScanColumn {
  duckdb::LogicalGet* scan = nullptr;
  size_t position = 0;  // in the table
};

// Finds the scanned column whose values `key` yields, if removing a row from that scan removes only rows of plan that
// have the same key.
ScanColumn find_scan_column(LogicalOperator& plan, const duckdb::Expression& key) {
  if (!is_integer_key(key.return_type)) return {};
  if (key.expression_class == duckdb::ExpressionClass::BOUND_CAST && key.return_type == duckdb::LogicalType::BIGINT)
    return find_scan_column(plan, *key.Cast<duckdb::BoundCastExpression>().child);
  if (key.expression_class != duckdb::ExpressionClass::BOUND_COLUMN_REF) return {};
  const duckdb::ColumnBinding binding = key.Cast<duckdb::BoundColumnRefExpression>().binding;
  switch (plan.type) {
    case LogicalOperatorType::LOGICAL_GET: {
      auto& scan = plan.Cast<duckdb::LogicalGet>();
      if (scan.function.name != kTableScanFunction || scan.table_index != binding.table_index) return {};
      return {&scan, scan.GetColumnIds()[binding.column_index].GetPrimaryIndex()};
    }
    case LogicalOperatorType::LOGICAL_FILTER:
      return find_scan_column(*plan.children[0], key);
    case LogicalOperatorType::LOGICAL_PROJECTION:
      return find_scan_column(*plan.children[0], *plan.expressions[binding.column_index]);
    case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY: {
      const auto& aggregate = plan.Cast<duckdb::LogicalAggregate>();
      if (binding.table_index != aggregate.group_index || aggregate.grouping_sets.size() > 1) return {};
      return find_scan_column(*plan.children[0], *aggregate.groups[binding.column_index]);
    }
    case LogicalOperatorType::LOGICAL_COMPARISON_JOIN: {
      const size_t side = std::ranges::count(plan.children[0]->GetColumnBindings(), binding) > 0 ? 0 : 1;
      if (std::ranges::count(plan.children[side]->GetColumnBindings(), binding) == 0 ||
          !can_filter_side(plan.Cast<duckdb::LogicalJoin>().join_type, side)) {
        return {};
      }
      return find_scan_column(*plan.children[side], key);
    }
    default:
      return {};
  }
}

// A whole table usually has every key that refers to it.
bool is_whole_table(const LogicalOperator& plan) {
  if (plan.type == LogicalOperatorType::LOGICAL_PROJECTION) return is_whole_table(*plan.children[0]);
  return plan.type == LogicalOperatorType::LOGICAL_GET && plan.Cast<duckdb::LogicalGet>().table_filters.filters.empty();
}

// Returns the aggregate that computes the minimum of the condition's build side, or null. A join that has no such
// aggregates gets them.
duckdb::BoundAggregateExpression* find_minimum(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& join,
                                               size_t condition) {
  if (!join.filter_pushdown) join.filter_pushdown = duckdb::make_uniq<duckdb::JoinFilterPushdownInfo>();
  duckdb::JoinFilterPushdownInfo& pushdown = *join.filter_pushdown;
  const size_t index = std::ranges::find(pushdown.join_condition, condition) - pushdown.join_condition.begin();
  if (index == pushdown.join_condition.size()) {
    if (!pushdown.probe_info.empty()) return nullptr;
    pushdown.join_condition.push_back(condition);
    for (const auto& function : {duckdb::MinFunction::GetFunction(), duckdb::MaxFunction::GetFunction()}) {
      duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> arguments;
      arguments.push_back(join.conditions[condition].right->Copy());
      pushdown.min_max_aggregates.push_back(
          duckdb::FunctionBinder(context).BindAggregateFunction(function, std::move(arguments)));
    }
  }
  return &pushdown.min_max_aggregates[2 * index]->Cast<duckdb::BoundAggregateExpression>();
}

void add_key_filters(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& join) {
  const bool needs_only_matches = join.join_type == JoinType::SEMI || can_filter_side(join.join_type, 1);
  if (!needs_only_matches || is_whole_table(*join.children[1])) return;
  // The physical join does the same, and its aggregates name conditions by index.
  duckdb::PhysicalComparisonJoin::ReorderConditions(join.conditions);
  for (size_t i = 0; i < join.conditions.size(); ++i) {
    const duckdb::JoinCondition& condition = join.conditions[i];
    if (condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL &&
        condition.comparison != duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM) {
      continue;
    }
    const auto [scan, position] = find_scan_column(*join.children[0], *condition.left);
    duckdb::BoundAggregateExpression* const minimum = scan == nullptr ? nullptr : find_minimum(context, join, i);
    if (minimum == nullptr || minimum->bind_info) continue;
    const auto keys = std::make_shared<JoinKeySet>();
    minimum->bind_info = duckdb::make_uniq<KeyCollector>(minimum->function, keys);
    minimum->function.simple_update =
        minimum->return_type == duckdb::LogicalType::BIGINT ? collect_keys<int64_t> : collect_keys<int32_t>;
    minimum->function.finalize = finalize_keys;
    add_key_filter(*scan, position, keys);
  }
}

void optimize_key_filters(duckdb::OptimizerExtensionInput& input, duckdb::unique_ptr<LogicalOperator>& plan) {
  // Its joins run once per iteration, with other keys.
  if (plan->type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE) return;
  if (plan->type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN)
    add_key_filters(input.context, plan->Cast<duckdb::LogicalComparisonJoin>());
  for (auto& child : plan->children) optimize_key_filters(input, child);
}

}  // namespace

void register_join_key_filter_rule(duckdb::ExtensionLoader& loader) {
  duckdb::OptimizerExtension rule;
  rule.optimize_function = optimize_key_filters;
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
