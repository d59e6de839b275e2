#include "duckdb_adapter/distribution/plan_splitter.h"

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_delim_get.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include "duckdb_adapter/distribution/row_distribution.h"
#include "duckdb_adapter/table_scan.h"

namespace sidedb {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

// Below it, the fixed costs of the fragments exceed the scan's.
constexpr uint64_t kMinimumDividedRowCount = 2'000'000;
// A join input of at most this many rows is always broadcast.
constexpr uint64_t kSmallInputRowCount = 100'000;
// The coordinator sends all copies of a broadcast input.
constexpr double kMaximumBroadcastRowCount = 50e6;

bool contains_operator(LogicalOperator& plan, absl::FunctionRef<bool(LogicalOperator&)> predicate) {
  bool is_found = false;
  visit_in_preorder(plan, [&](LogicalOperator& each) { is_found = is_found || predicate(each); });
  return is_found;
}

// Whether plan returns all rows of key ranges, so that fragments would only add a hop to their way.
bool is_plain_scan(LogicalOperator& plan) {
  return !contains_operator(plan, [](const LogicalOperator& each) {
    if (is_table_scan(each)) return !get_scan_target(each.Cast<duckdb::LogicalGet>()).is_range_exact;
    if (each.type == LOGICAL_GET) return !each.Cast<duckdb::LogicalGet>().table_filters.filters.empty();
    return each.type != LOGICAL_PROJECTION && each.type != LOGICAL_UNION;
  });
}

BoundExpressions copy_expressions(const BoundExpressions& expressions) {
  BoundExpressions copies;
  for (const auto& expression : expressions) copies.push_back(expression->Copy());
  return copies;
}

BoundExpressions list_output_columns(LogicalOperator& plan) {
  plan.ResolveOperatorTypes();
  BoundExpressions columns;
  for (const duckdb::ColumnBinding& binding : plan.GetColumnBindings())
    columns.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(plan.types[columns.size()], binding));
  return columns;
}

// The keys by which all functions of a window operator partition their rows.
BoundExpressions list_common_partitions(const LogicalOperator& window) {
  BoundExpressions keys = copy_expressions(window.expressions[0]->Cast<duckdb::BoundWindowExpression>().partitions);
  for (const auto& call : window.expressions) {
    std::erase_if(keys, [&](const auto& key) {
      return std::ranges::none_of(call->Cast<duckdb::BoundWindowExpression>().partitions,
                                  [&](const auto& partition) { return partition->Equals(*key); });
    });
  }
  return keys;
}

// Whether each row of input `side` yields its result rows by itself, given all rows of the other input.
bool can_divide_join_input(const LogicalOperator& join, size_t side) {
  const JoinType type =
      join.type == LOGICAL_CROSS_PRODUCT ? JoinType::INNER : join.Cast<duckdb::LogicalJoin>().join_type;
  const bool follows_right = type == JoinType::RIGHT || type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI;
  return type == JoinType::INNER || (type != JoinType::OUTER && follows_right == (side == 1));
}

// The operands of the equalities, by input. A MARK join has none: its result also depends on the NULLs of other keys.
std::array<BoundExpressions, 2> list_join_keys(const LogicalOperator& plan) {
  std::array<BoundExpressions, 2> keys;
  if (plan.type != LOGICAL_COMPARISON_JOIN) return keys;
  const auto& join = plan.Cast<duckdb::LogicalComparisonJoin>();
  for (const duckdb::JoinCondition& condition : join.conditions) {
    const bool is_equality = condition.comparison == duckdb::ExpressionType::COMPARE_EQUAL ||
                             condition.comparison == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM;
    if (!is_equality || join.join_type == JoinType::MARK) continue;
    keys[0].push_back(condition.left->Copy());
    keys[1].push_back(condition.right->Copy());
  }
  return keys;
}

void replace_operators(OperatorPointer& plan, absl::FunctionRef<OperatorPointer(LogicalOperator&)> make_replacement) {
  for (OperatorPointer& child : plan->children) replace_operators(child, make_replacement);
  if (OperatorPointer replacement = make_replacement(*plan)) plan = std::move(replacement);
}

class PlanSplitter {
 public:
  PlanSplitter(duckdb::Binder& binder, const QueryRequest& request, StageBuilder& builder)
      : binder_(binder),
        request_(request),
        builder_(builder),
        is_forced_(request.dispatcher->get_mode() == DistributionMode::kAlways) {}

  static bool has_large_scan(const QueryRequest& request, LogicalOperator& plan) {
    return contains_operator(plan, [&](const LogicalOperator& each) {
      if (!is_table_scan(each)) return false;
      if (request.dispatcher->get_mode() == DistributionMode::kAlways) return true;
      const ScanTarget target = get_scan_target(each.Cast<duckdb::LogicalGet>());
      const ShardMap& map = *request.tables->get_catalog().find_map(target.table->id);
      const size_t shard_count = std::ranges::distance(map.find_overlapping_shards(target.range));
      // A range within one shard may well be a single key.
      if (target.range.is_empty() || (shard_count == 1 && target.range != KeyRange())) return false;
      return request.tables->estimate_row_count(target.table->id) / map.shards.size() * shard_count >=
             kMinimumDividedRowCount;
    });
  }

  // Afterwards one execution of plan returns all its rows.
  void split_and_gather(OperatorPointer& plan) { gather_rows(plan, split_operator(plan)); }

 private:
  RowDistribution split_operator(OperatorPointer& plan) {
    if (is_table_scan(*plan)) {
      if (!has_large_scan(request_, *plan)) return {};
      return describe_divided_scan(plan->Cast<duckdb::LogicalGet>());
    }
    switch (plan->type) {
      case LOGICAL_FILTER:
      case LOGICAL_UNNEST:
        return split_operator(plan->children[0]);
      case LOGICAL_PROJECTION:
        return split_operator(plan->children[0])
            .project_columns(plan->expressions, plan->Cast<duckdb::LogicalProjection>().table_index);
      case LOGICAL_COMPARISON_JOIN:
      case LOGICAL_ANY_JOIN:
      case LOGICAL_CROSS_PRODUCT:
        return split_join(*plan, {split_operator(plan->children[0]), split_operator(plan->children[1])});
      case LOGICAL_AGGREGATE_AND_GROUP_BY:
        return split_aggregate(plan->Cast<duckdb::LogicalAggregate>());
      case LOGICAL_DISTINCT:
        return split_distinct(plan->Cast<duckdb::LogicalDistinct>());
      case LOGICAL_WINDOW:
        return colocate_rows(plan->children[0], split_operator(plan->children[0]), list_common_partitions(*plan));
      case LOGICAL_UNION:
      case LOGICAL_EXCEPT:
      case LOGICAL_INTERSECT:
        return split_set_operation(plan->Cast<duckdb::LogicalSetOperation>());
      case LOGICAL_TOP_N:
        return split_top_rows(plan->Cast<duckdb::LogicalTopN>());
      case LOGICAL_LIMIT:
        return split_limit(plan->Cast<duckdb::LogicalLimit>());
      case LOGICAL_MATERIALIZED_CTE:
        return split_with_query(plan);
      case LOGICAL_DELIM_JOIN:
        return split_correlated_join(plan->Cast<duckdb::LogicalComparisonJoin>());
      case LOGICAL_RECURSIVE_CTE:
        // The second input runs once for each iteration, but a reader returns its rows only once.
        split_and_gather(plan->children[0]);
        return {};
      default:
        for (OperatorPointer& child : plan->children) split_and_gather(child);
        return {};
    }
  }

  bool is_worth_a_stage(LogicalOperator& plan, const RowDistribution& rows) const {
    return rows.is_divided() && (is_forced_ || !is_plain_scan(plan));
  }

  RowDistribution gather_rows(OperatorPointer& plan, const RowDistribution& rows) {
    if (is_worth_a_stage(*plan, rows)) builder_.cut_stage(plan, rows.division, {});
    return {};
  }

  RowDistribution partition_rows(OperatorPointer& plan, const RowDistribution& rows, StageOutput output) {
    RowDistribution partitioned = describe_buckets(output.keys);
    builder_.cut_stage(plan, rows.division, std::move(output));
    return partitioned;
  }

  // Afterwards the rows of plan with equal keys are in the same fragment.
  RowDistribution colocate_rows(OperatorPointer& plan, const RowDistribution& rows, BoundExpressions keys) {
    if (rows.keeps_together(keys)) return rows;
    return keys.empty() ? gather_rows(plan, rows) : partition_rows(plan, rows, {std::move(keys)});
  }

  void insert_operator(OperatorPointer& plan, OperatorPointer parent, uint64_t maximum_row_count = UINT64_MAX) const {
    parent->SetEstimatedCardinality(std::min(estimate_rows(*plan), maximum_row_count));
    parent->children.push_back(std::move(plan));
    plan = std::move(parent);
  }

  uint64_t estimate_rows(LogicalOperator& plan) const { return plan.EstimateCardinality(binder_.context); }

  RowDistribution split_join(LogicalOperator& join, const std::array<RowDistribution, 2>& rows) {
    auto& inputs = join.children;
    if (!rows[0].is_divided() && !rows[1].is_divided()) return {};
    if (!can_become_stage(*inputs[0]) || !can_become_stage(*inputs[1])) return gather_inputs(join, rows);
    std::array<BoundExpressions, 2> keys = list_join_keys(join);
    if (are_colocated(rows, keys)) return describe_join(join, rows);
    const size_t larger = rows[0].is_divided() && rows[1].is_divided()
                              ? estimate_rows(*inputs[1]) > estimate_rows(*inputs[0])
                              : rows[1].is_divided();
    for (const size_t side : {larger, 1 - larger}) {
      if (!rows[side].is_divided() || !can_divide_join_input(join, side)) continue;
      if (!should_broadcast(estimate_rows(*inputs[1 - side]), estimate_rows(*inputs[side]), !keys[0].empty())) continue;
      if (find_exchange_reader(*inputs[1 - side]) == nullptr || rows[1 - side].is_divided())
        builder_.cut_stage(inputs[1 - side], rows[1 - side].division, {});
      return rows[side];
    }
    if (keys[0].empty()) return gather_inputs(join, rows);
    return describe_join(join, partition_inputs(join, rows, std::move(keys)));
  }

  bool should_broadcast(uint64_t row_count, uint64_t other_row_count, bool can_partition) const {
    const double copied_row_count = static_cast<double>(row_count) * request_.dispatcher->get_worker_count();
    if (copied_row_count > kMaximumBroadcastRowCount) return false;
    return !can_partition || (row_count <= kSmallInputRowCount && !is_forced_) ||
           copied_row_count <= static_cast<double>(row_count) + static_cast<double>(other_row_count);
  }

  // The columns of an input that can be extended with NULLs no longer tell which fragment has a row.
  static RowDistribution describe_join(const LogicalOperator& join, const std::array<RowDistribution, 2>& rows) {
    RowDistribution result{rows[0].division, rows[0].table};
    for (const size_t side : {0, 1}) {
      if (can_divide_join_input(join, side)) std::ranges::copy(rows[side].keys, std::back_inserter(result.keys));
    }
    return result;
  }

  // An input that is already partitioned by the keys stays in its stage.
  std::array<RowDistribution, 2> partition_inputs(LogicalOperator& plan, std::array<RowDistribution, 2> rows,
                                                  std::array<BoundExpressions, 2> keys) {
    for (const size_t side : {0, 1}) {
      const std::vector<size_t> positions = rows[side].find_key_positions(keys[side]);
      if (rows[side].division != Division::kByBucket || positions.empty()) continue;
      StageOutput output;
      for (const size_t position : positions) output.keys.push_back(keys[1 - side][position]->Copy());
      rows[1 - side] = partition_rows(plan.children[1 - side], rows[1 - side], std::move(output));
      return rows;
    }
    for (const size_t side : {0, 1})
      rows[side] = partition_rows(plan.children[side], rows[side], {std::move(keys[side])});
    return rows;
  }

  RowDistribution gather_inputs(LogicalOperator& plan, const std::array<RowDistribution, 2>& rows) {
    for (const size_t side : {0, 1}) gather_rows(plan.children[side], rows[side]);
    return {};
  }

  RowDistribution split_aggregate(duckdb::LogicalAggregate& aggregate) {
    OperatorPointer& input = aggregate.children[0];
    RowDistribution rows = split_operator(input);
    if (!rows.is_divided()) return {};
    const bool has_one_grouping =
        aggregate.grouping_sets.empty() ||
        (aggregate.grouping_sets.size() == 1 && aggregate.grouping_sets[0].size() == aggregate.groups.size());
    const auto list_keys = [&] { return has_one_grouping ? copy_expressions(aggregate.groups) : BoundExpressions(); };
    if (rows.keeps_together(list_keys()) || !can_divide_aggregate(aggregate) ||
        !colocate_distinct_arguments(aggregate, rows))
      return colocate_rows(input, rows, list_keys()).project_columns(aggregate.groups, aggregate.group_index);
    auto partial_types = divide_aggregate(binder_, aggregate, builder_.get_state_conversions());
    return partition_rows(aggregate.children[0], rows, {list_keys(), std::move(partial_types), /*is_reduced=*/true})
        .project_columns(aggregate.groups, aggregate.group_index);
  }

  // Puts the equal arguments of DISTINCT aggregates into the same fragment. Returns false, and does nothing, if those
  // aggregates have different arguments or several grouping sets.
  bool colocate_distinct_arguments(duckdb::LogicalAggregate& aggregate, RowDistribution& rows) {
    BoundExpressions keys;
    bool ignores_duplicates = true;
    for (const auto& expression : aggregate.expressions) {
      const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
      ignores_duplicates &= call.IsDistinct() && !call.filter && call.children.size() == 1;
      if (!call.IsDistinct()) continue;
      // A coarser set would merge the partial groups, which may have the same arguments.
      if (aggregate.grouping_sets.size() > 1) return false;
      if (keys.empty()) keys.push_back(call.children[0]->Copy());
      // The key is computed for all rows, but FILTER protects the argument from some.
      if (!keys[0]->Equals(*call.children[0]) || (call.filter && keys[0]->CanThrow())) return false;
    }
    if (keys.empty() || rows.keeps_together(keys)) return true;
    if (ignores_duplicates) {
      BoundExpressions targets = copy_expressions(aggregate.groups);
      targets.push_back(keys[0]->Copy());
      insert_operator(aggregate.children[0], duckdb::make_uniq<duckdb::LogicalDistinct>(
                                                 std::move(targets), duckdb::DistinctType::DISTINCT_ON));
    }
    rows = partition_rows(aggregate.children[0], rows, {.keys = std::move(keys), .is_reduced = ignores_duplicates});
    return true;
  }

  RowDistribution split_distinct(duckdb::LogicalDistinct& distinct) {
    RowDistribution rows = split_operator(distinct.children[0]);
    if (rows.keeps_together(distinct.distinct_targets)) return rows;
    auto partial =
        duckdb::make_uniq<duckdb::LogicalDistinct>(copy_expressions(distinct.distinct_targets), distinct.distinct_type);
    if (distinct.order_by) partial->order_by = distinct.order_by->Copy();
    insert_operator(distinct.children[0], std::move(partial));
    return partition_rows(distinct.children[0], rows,
                          {.keys = copy_expressions(distinct.distinct_targets), .is_reduced = true});
  }

  RowDistribution split_set_operation(duckdb::LogicalSetOperation& operation) {
    auto& inputs = operation.children;
    const std::array rows{split_operator(inputs[0]), split_operator(inputs[1])};
    if (operation.type == LOGICAL_UNION && operation.setop_all)
      return rows[0].division == rows[1].division ? RowDistribution{rows[0].division} : gather_inputs(operation, rows);
    if ((!rows[0].is_divided() && !rows[1].is_divided()) || !can_become_stage(operation))
      return gather_inputs(operation, rows);
    partition_inputs(operation, rows, {list_output_columns(*inputs[0]), list_output_columns(*inputs[1])});
    return {Division::kByBucket};
  }

  RowDistribution split_top_rows(duckdb::LogicalTopN& top) {
    const RowDistribution rows = split_operator(top.children[0]);
    if (!rows.is_divided()) return {};
    duckdb::vector<duckdb::BoundOrderByNode> orders;
    for (const duckdb::BoundOrderByNode& order : top.orders) orders.push_back(order.Copy());
    const uint64_t row_count = top.limit + top.offset;
    insert_operator(top.children[0], duckdb::make_uniq<duckdb::LogicalTopN>(std::move(orders), row_count, 0),
                    row_count);
    builder_.cut_stage(top.children[0], rows.division, {.is_reduced = true});
    return {};
  }

  RowDistribution split_limit(duckdb::LogicalLimit& limit) {
    using duckdb::LimitNodeType;
    OperatorPointer& input = limit.children[0];
    const RowDistribution rows = split_operator(input);
    if (!is_worth_a_stage(*input, rows)) return {};
    const LimitNodeType offset_type = limit.offset_val.Type();
    if (limit.limit_val.Type() != LimitNodeType::CONSTANT_VALUE ||
        (offset_type != LimitNodeType::UNSET && offset_type != LimitNodeType::CONSTANT_VALUE))
      return gather_rows(input, rows);
    const uint64_t row_count = limit.limit_val.GetConstantValue() +
                               (offset_type == LimitNodeType::UNSET ? 0 : limit.offset_val.GetConstantValue());
    if (row_count > INT32_MAX) return gather_rows(input, rows);
    insert_operator(
        input,
        duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode::ConstantValue(static_cast<int64_t>(row_count)),
                                                duckdb::BoundLimitNode()),
        row_count);
    builder_.cut_stage(input, rows.division, {.row_limit = row_count});
    return {};
  }

  // Makes plan a stage that several readers can read, if consumer has work for fragments. Otherwise it gathers plan,
  // and returns false.
  bool share_rows(OperatorPointer& plan, LogicalOperator& consumer) {
    const RowDistribution rows = split_operator(plan);
    const bool is_reader_repeated = contains_operator(consumer, [](const LogicalOperator& each) {
      return each.type == LOGICAL_RECURSIVE_CTE || each.type == LOGICAL_DELIM_JOIN;
    });
    if (is_reader_repeated || !has_large_scan(request_, consumer) || !can_become_stage(*plan) ||
        (rows.is_divided() && !is_worth_a_stage(*plan, rows))) {
      gather_rows(plan, rows);
      return false;
    }
    builder_.cut_stage(plan, rows.division, {});
    return true;
  }

  RowDistribution split_with_query(OperatorPointer& plan) {
    const duckdb::idx_t table_index = plan->Cast<duckdb::LogicalMaterializedCTE>().table_index;
    if (!share_rows(plan->children[0], *plan->children[1])) {
      split_and_gather(plan->children[1]);
      return {};
    }
    replace_operators(plan->children[1], [&](LogicalOperator& each) -> OperatorPointer {
      if (each.type != LOGICAL_CTE_REF || each.Cast<duckdb::LogicalCTERef>().cte_index != table_index) return nullptr;
      return builder_.copy_reader(*plan->children[0], each.GetColumnBindings());
    });
    plan = OperatorPointer(std::move(plan->children[1]));
    return split_operator(plan);
  }

  // The subquery reads the distinct values of some columns of the outer rows. Once it gets them from a stage of those
  // rows, the join is an ordinary one, unless it is a MARK join, which counts NULLs for each such value.
  RowDistribution split_correlated_join(duckdb::LogicalComparisonJoin& join) {
    OperatorPointer& outer = join.children[join.delim_flipped ? 1 : 0];
    OperatorPointer& subquery = join.children[join.delim_flipped ? 0 : 1];
    if (join.join_type == JoinType::MARK) {
      split_and_gather(outer);
    } else if (share_rows(outer, *subquery)) {
      replace_operators(subquery, [&](LogicalOperator& each) -> OperatorPointer {
        if (each.type != LOGICAL_DELIM_GET) return nullptr;
        auto values = duckdb::make_uniq<duckdb::LogicalAggregate>(each.Cast<duckdb::LogicalDelimGet>().table_index,
                                                                  binder_.GenerateTableIndex(), BoundExpressions());
        values->groups = copy_expressions(join.duplicate_eliminated_columns);
        OperatorPointer reader = builder_.copy_reader(*outer, outer->GetColumnBindings());
        insert_operator(reader, std::move(values));
        return reader;
      });
      join.type = LOGICAL_COMPARISON_JOIN;
      join.duplicate_eliminated_columns.clear();
      join.mark_types.clear();
      std::array<RowDistribution, 2> rows;
      rows[std::exchange(join.delim_flipped, false) ? 0 : 1] = split_operator(subquery);
      return split_join(join, rows);
    }
    split_and_gather(subquery);
    return {};
  }

  duckdb::Binder& binder_;
  const QueryRequest& request_;
  StageBuilder& builder_;
  const bool is_forced_;
};

}  // namespace

DistributedPlan split_plan(duckdb::Binder& binder, OperatorPointer& plan, QueryRequest& request,
                           std::span<const Routine> routines) {
  if (!PlanSplitter::has_large_scan(request, *plan)) return {};
  std::optional<PlanEnvironment> environment = encode_plan_environment(request, routines);
  if (!environment) return {};
  const uint32_t bucket_count = std::clamp<size_t>(request.dispatcher->get_worker_count(), 2, kMaximumBucketCount);
  StageBuilder builder(binder, request, *std::move(environment), bucket_count, plan->type == LOGICAL_EXPLAIN);
  PlanSplitter(binder, request, builder).split_and_gather(plan);
  return std::move(builder).finish_plan(*plan);
}

}  // namespace sidedb
