#include "duckdb_adapter/optimizer_rules.h"

#include <algorithm>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/optimizer/cte_inlining.hpp>
#include <duckdb/optimizer/deliminator.hpp>
#include <duckdb/optimizer/filter_pushdown.hpp>
#include <duckdb/optimizer/in_clause_rewriter.hpp>
#include <duckdb/optimizer/join_filter_pushdown_optimizer.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/optimizer/rule/in_clause_simplification.hpp>
#include <duckdb/optimizer/rule/join_dependent_filter.hpp>
#include <duckdb/optimizer/rule/list.hpp>
#include <duckdb/optimizer/rule/regex_optimizations.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <set>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/query_state.h"

namespace sidedb {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::OptimizerType;
using PlanPointer = duckdb::unique_ptr<LogicalOperator>;

// DuckDB runs these after run_first_passes().
constexpr OptimizerType kLaterPasses[] = {
    OptimizerType::EMPTY_RESULT_PULLUP,   OptimizerType::JOIN_ORDER,      OptimizerType::UNUSED_COLUMNS,
    OptimizerType::COMMON_SUBEXPRESSIONS, OptimizerType::COLUMN_LIFETIME, OptimizerType::BUILD_SIDE_PROBE_SIDE,
    OptimizerType::LIMIT_PUSHDOWN,        OptimizerType::TOP_N,           OptimizerType::COMMON_AGGREGATE,
    OptimizerType::REORDER_FILTER,        OptimizerType::EXTENSION};

template <typename... Rules>
void replace_rules(duckdb::ExpressionRewriter& rewriter) {
  rewriter.rules.clear();
  (rewriter.rules.push_back(duckdb::make_uniq<Rules>(rewriter)), ...);
}

// Whether input is the set of distinct outer values of a correlated subquery.
bool is_outer_value_scan(const LogicalOperator& input) {
  return (input.type == LogicalOperatorType::LOGICAL_FILTER ? *input.children[0] : input).type ==
         LogicalOperatorType::LOGICAL_DELIM_GET;
}

// The pass replaces each outer value with the column that it is joined to. That is right only if the join is an inner
// one, and compares each outer value once and for equality.
bool is_removable_join(const duckdb::LogicalComparisonJoin& join) {
  const bool are_values_left = is_outer_value_scan(*join.children[0]);
  if (!are_values_left && !is_outer_value_scan(*join.children[1])) return true;
  if (join.join_type == duckdb::JoinType::SEMI) return false;
  std::set<duckdb::idx_t> value_indexes;
  return std::ranges::all_of(join.conditions, [&](const duckdb::JoinCondition& condition) {
    const duckdb::Expression& value = are_values_left ? *condition.left : *condition.right;
    return (condition.comparison == duckdb::ExpressionType::COMPARE_EQUAL ||
            condition.comparison == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM) &&
           value.type == duckdb::ExpressionType::BOUND_COLUMN_REF &&
           value_indexes.insert(value.Cast<duckdb::BoundColumnRefExpression>().binding.column_index).second;
  });
}

// Without that join, a subquery also runs on the rows that match no outer row, so none of its expressions may fail.
bool can_remove_outer_value_joins(const LogicalOperator& plan, bool is_in_subquery) {
  if (plan.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN &&
      !is_removable_join(plan.Cast<duckdb::LogicalComparisonJoin>()))
    return false;
  if (is_in_subquery && std::ranges::any_of(plan.expressions, [](const auto& each) { return each->CanThrow(); }))
    return false;
  return std::ranges::all_of(plan.children, [&](const PlanPointer& child) {
    const bool is_subquery = plan.type == LogicalOperatorType::LOGICAL_DELIM_JOIN && child == plan.children[1];
    return can_remove_outer_value_joins(*child, is_in_subquery || is_subquery);
  });
}

// DuckDB's configuration can neither select expression rules nor make a pass depend on the plan.
void run_first_passes(duckdb::OptimizerExtensionInput& input, PlanPointer& plan) {
  duckdb::Optimizer& optimizer = input.optimizer;
  replace_rules<duckdb::ConstantFoldingRule, duckdb::DistributivityRule, duckdb::ConjunctionSimplificationRule,
                duckdb::DatePartSimplificationRule, duckdb::ComparisonSimplificationRule,
                duckdb::InClauseSimplificationRule, duckdb::LikeOptimizationRule, duckdb::RegexOptimizationRule,
                duckdb::JoinDependentFilterRule>(optimizer.rewriter);
  optimizer.rewriter.VisitOperator(*plan);
  plan = duckdb::CTEInlining(optimizer).Optimize(std::move(plan));
  duckdb::FilterPushdown pushdown(optimizer);
  duckdb::unordered_set<duckdb::idx_t> referenced_tables;
  pushdown.CheckMarkToSemi(*plan, referenced_tables);
  plan = pushdown.Rewrite(std::move(plan));
  plan = duckdb::InClauseRewriter(input.context, optimizer).Rewrite(std::move(plan));
  if (can_remove_outer_value_joins(*plan, /*is_in_subquery=*/false))
    plan = duckdb::Deliminator().Optimize(std::move(plan));
}

void collect_filter_sets(const LogicalOperator& plan, std::set<const duckdb::DynamicTableFilterSet*>& filter_sets) {
  if (plan.type == LogicalOperatorType::LOGICAL_GET)
    filter_sets.insert(plan.Cast<duckdb::LogicalGet>().dynamic_filters.get());
  for (const PlanPointer& child : plan.children) collect_filter_sets(*child, filter_sets);
}

// A join passes the range of its keys to the table scans of its probe side. Below a LIMIT or an OFFSET, that would
// change which rows are counted. Returns the filter sets of the scans that are below such an operator within plan.
std::set<const duckdb::DynamicTableFilterSet*> remove_join_filters_below_limits(LogicalOperator& plan) {
  std::set<const duckdb::DynamicTableFilterSet*> limited_sets;
  for (const PlanPointer& child : plan.children) limited_sets.merge(remove_join_filters_below_limits(*child));
  if (plan.type == LogicalOperatorType::LOGICAL_LIMIT || plan.type == LogicalOperatorType::LOGICAL_TOP_N)
    collect_filter_sets(plan, limited_sets);
  if (plan.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return limited_sets;
  if (const auto& pushdown = plan.Cast<duckdb::LogicalComparisonJoin>().filter_pushdown) {
    std::erase_if(pushdown->probe_info, [&](const duckdb::JoinFilterPushdownFilter& target) {
      return limited_sets.contains(target.dynamic_filters.get());
    });
  }
  return limited_sets;
}

// In a recursive query, a scan below a grouping or a sort may start before the join has cleared the range of the
// previous iteration.
void remove_join_filters_in_recursions(LogicalOperator& plan, bool is_in_recursion) {
  is_in_recursion |= plan.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE;
  for (const PlanPointer& child : plan.children) remove_join_filters_in_recursions(*child, is_in_recursion);
  if (!is_in_recursion || plan.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
  if (const auto& pushdown = plan.Cast<duckdb::LogicalComparisonJoin>().filter_pushdown) pushdown->probe_info.clear();
}

// A row of a hash table or a sort must fit in a block of 256 KiB, with up to 16 bytes for each column. Otherwise a hash
// join divides by zero.
void check_column_counts(const LogicalOperator& plan) {
  constexpr size_t kMaximumColumnCount = 16'000;
  if (plan.types.size() > kMaximumColumnCount)
    throw_unsupported_error(
        fmt::format("an intermediate result of more than {} columns in a scan", kMaximumColumnCount));
  for (const PlanPointer& child : plan.children) check_column_counts(*child);
}

// A join and the scans that it filters share an object, so they are connected only once the plan has been split.
void run_last_passes(duckdb::OptimizerExtensionInput& input, PlanPointer& plan) {
  plan->ResolveOperatorTypes();
  check_column_counts(*plan);
  if (QueryState::has_state(input.context)) {
    if (const auto rewrite_plan = std::exchange(QueryState::get_state(input.context).rewrite_plan, nullptr))
      rewrite_plan(input.optimizer.binder, plan);
  }
  duckdb::JoinFilterPushdownOptimizer(input.optimizer).VisitOperator(*plan);
  remove_join_filters_below_limits(*plan);
  remove_join_filters_in_recursions(*plan, /*is_in_recursion=*/false);
}

}  // namespace

void restrict_optimizer(duckdb::DBConfig& config) {
  for (const std::string& name : duckdb::ListAllOptimizers()) {
    const OptimizerType pass = duckdb::OptimizerTypeFromString(name);
    if (std::ranges::count(kLaterPasses, pass) == 0) config.options.disabled_optimizers.insert(pass);
  }
  duckdb::OptimizerExtension extension;
  extension.pre_optimize_function = run_first_passes;
  extension.optimize_function = run_last_passes;
  config.optimizer_extensions.push_back(extension);
}

}  // namespace sidedb
