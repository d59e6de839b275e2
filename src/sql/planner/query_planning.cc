// The methods of Planner that stack the nodes of a query block.
#include <algorithm>

#include "sql/executor/plan_description.h"
#include "sql/executor/prefetch_node.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/predicate_analysis.h"
#include "sql/planner/recheck_planning.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

// Each of these needs an estimate of the query's joins.
constexpr size_t kMaximumPresortedKeys = 4;
constexpr size_t kMaximumExtremeScans = 16;

// Replaces the slots that projections set by those that they read.
void trace_projections(std::span<const Projection> projections, SlotSet& slots) {
  for (const Projection& projection : projections) slots.erase(projection.slot);
  for (const Projection& projection : projections) collect_slots(projection.expression, slots);
}

// The slots that each buffering step of a query has to keep.
struct BufferedSlots {
  SlotSet sort;
  SlotSet windows;
  SlotSet aggregation;
};

BufferedSlots list_buffered_slots(const QueryBlock& query, std::span<const Projection> outputs,
                                  const Recheck& recheck) {
  BufferedSlots buffered;
  SlotSet slots;
  trace_projections(outputs, slots);
  collect_slots(recheck.predicate, slots);
  slots.insert(recheck.restart_slots.begin(), recheck.restart_slots.end());
  collect_key_slots(query.sort_keys, slots);
  if (query.distinct_keys) collect_key_slots(*query.distinct_keys, slots);
  const auto collect_set_call_inputs = [&] {
    for (const std::vector<SetCall>& level : query.set_calls) {
      for (const SetCall& call : level) collect_slots(call.expression, slots);
    }
  };
  if (query.postpones_set_calls) collect_set_call_inputs();
  buffered.sort = slots;
  trace_projections(query.key_projections, slots);
  if (!query.postpones_set_calls) collect_set_call_inputs();
  for (const Window& window : query.windows) window.collect_input_slots(slots);
  buffered.windows = slots;
  trace_projections(query.window_projections, slots);
  collect_slots(query.having_predicate, slots);
  buffered.aggregation = std::move(slots);
  return buffered;
}

FrameLayout make_layout(const SlotSet& slots, std::span<const RowLockRequest> locks = {}) {
  FrameLayout layout{{slots.begin(), slots.end()}};
  for (const RowLockRequest& lock : locks) layout.row_indexes.push_back(lock.reference->row_index);
  return layout;
}

bool is_volatile(const ExpressionPointer& expression) { return expression->volatility == Volatility::kVolatile; }

// If every aggregate of query is the min or max of a column, for each the request whose first row decides its result.
std::vector<RowRequest> list_extreme_requests(const QueryBlock& query, const ExpressionList& conjuncts) {
  if (!query.has_single_group() || !query.group_projections.empty()) return {};
  std::vector<RowRequest> requests;
  for (const AggregateCall& aggregate : query.aggregate_calls) {
    const std::string_view name = aggregate.call->function->name;
    if ((name != "min" && name != "max") || aggregate.filter_slot) return {};
    const Expression& column = *aggregate.call->arguments[0];
    requests.push_back({conjuncts, {{column.index, column.type.id, name == "max", name == "max"}}, true});
    requests.back().conjuncts.push_back(
        make_call(FunctionRegistry::get_instance().get_function(kIsNotNullFunction), aggregate.call->arguments));
  }
  return requests;
}

// The first keys of query's order, as far as they are group keys and columns of its source.
std::vector<SortKey> list_ordered_group_keys(const QueryBlock& query) {
  if (!query.grouping_sets.empty() || !query.group_set_calls.empty()) return {};
  std::vector<SortKey> keys;
  for (const SortKey& key : query.sort_keys.empty() ? query.group_keys : query.sort_keys) {
    if (std::ranges::count(query.group_keys, key.slot, &SortKey::slot) == 0 ||
        std::ranges::count(query.group_projections, key.slot, &Projection::slot) > 0)
      break;
    keys.push_back(key);
  }
  return keys;
}

GroupingSet make_grouping_set(const QueryBlock& query, const SlotSet& key_slots) {
  GroupingSet set;
  for (const SortKey& key : query.group_keys) {
    if (key_slots.contains(key.slot)) {
      set.keys.push_back(key);
    } else {
      set.constants.emplace_back(key.slot, Value());
    }
  }
  for (const GroupingCall& call : query.grouping_calls) {
    int64_t bits = 0;
    for (const ExpressionPointer& key : call.arguments) bits = bits << 1 | (key_slots.contains(key->index) ? 0 : 1);
    set.constants.emplace_back(call.slot, Value::make_integer(bits));
  }
  return set;
}

std::vector<GroupingSet> list_grouping_sets(const QueryBlock& query) {
  std::vector<GroupingSet> sets;
  sets.reserve(query.grouping_sets.size());
  for (const SlotSet& key_slots : query.grouping_sets) sets.push_back(make_grouping_set(query, key_slots));
  if (!sets.empty()) return sets;
  SlotSet key_slots;
  collect_key_slots(query.group_keys, key_slots);
  return {make_grouping_set(query, key_slots)};
}

PlanNodePointer prefetch_subqueries(PlanNodePointer input, std::span<const Projection> outputs) {
  ExpressionList expressions;
  std::ranges::transform(outputs, std::back_inserter(expressions), &Projection::expression);
  return make_prefetch_node(std::move(input), make_layout(list_slots(expressions)), {},
                            list_correlated_subqueries(expressions));
}

// slots has those that are read after the locks, apart from the columns of the query's source.
// What the nodes from the lock node on read. slots are those that they read of the projections.
FrameLayout make_locked_row_layout(const QueryBlock& query, SlotSet slots) {
  FrameLayout layout = make_output_layout(*query.source);
  slots.insert(layout.slots.begin(), layout.slots.end());
  layout.slots.assign(slots.begin(), slots.end());
  for (const RowLockRequest& lock : query.locks) {
    const size_t row_index = lock.reference->row_index;
    if (std::ranges::count(layout.row_indexes, row_index) == 0) layout.row_indexes.push_back(row_index);
  }
  return layout;
}

PlanNodePointer prefetch_locked_rows(PlanNodePointer input, const QueryBlock& query, SlotSet slots) {
  std::vector<const TableReference*> references;
  references.reserve(query.locks.size());
  for (const RowLockRequest& lock : query.locks) references.push_back(lock.reference);
  return make_lock_prefetch_node(std::move(input), make_locked_row_layout(query, std::move(slots)),
                                 std::move(references));
}

uint64_t estimate_limit(const QueryBlock& query) {
  if (!query.limit || query.offset) return kAllRows;
  const Value& limit = query.limit->constant;
  return limit.is_null() ? static_cast<uint64_t>(kAssumedLimit) : limit.get_integer();
}

}  // namespace

RowRequest make_input_request(const QueryBlock& query, RowRequest request) {
  const ExpressionList conjuncts = split_conjuncts(query.predicate);
  request.conjuncts.insert(request.conjuncts.begin(), conjuncts.begin(), conjuncts.end());
  if (!query.is_row_by_row()) return {std::move(request.conjuncts)};
  if (!query.sort_keys.empty()) request.order = query.sort_keys;
  request.has_limit |= query.limit != nullptr;
  return request;
}

Result<PlannedRows> Planner::plan_input(const QueryBlock& query, RowRequest request) {
  if (query.source) return plan_joins(*this, *query.source, std::move(request));
  const ExpressionPointer predicate = make_conjunction(std::move(request.conjuncts));
  return PlannedRows{describe_node(make_filter_node(make_single_row_node(), predicate), 0, "Result"), true, true};
}

bool Planner::can_provide_order(const QueryBlock& query, const RowRequest& request) {
  return query.source && estimate_joins(*this, *query.source, request).provides_order;
}

Result<PlannedRows> Planner::plan_presorted_input(const QueryBlock& query, RowRequest request) {
  RowRequest prefix_request = request;
  if (request.has_limit && request.order.size() > 1 && !can_provide_order(query, request)) {
    prefix_request.order.resize(std::min(request.order.size() - 1, kMaximumPresortedKeys));
    while (!prefix_request.order.empty() && !can_provide_order(query, prefix_request)) prefix_request.order.pop_back();
  }
  const size_t key_count = request.order.size();
  if (!prefix_request.order.empty()) request = std::move(prefix_request);
  const size_t requested_key_count = request.order.size();
  SIDEDB_ASSIGN(PlannedRows rows, plan_input(query, std::move(request)));
  rows.presorted_key_count = rows.provides_order ? requested_key_count : 0;
  rows.provides_order &= requested_key_count == key_count;
  return rows;
}

Result<PlannedRows> Planner::plan_extreme_rows(const QueryBlock& query, std::vector<RowRequest> requests) {
  PlannedRows result;
  for (RowRequest& request : requests) {
    SIDEDB_ASSIGN(PlannedRows rows, plan_input(query, std::move(request)));
    if (rows.provides_order) {
      const ExpressionPointer one = make_constant({TypeId::kBigint}, Value::make_integer(1));
      rows.root = describe_node(make_limit_node(std::move(rows.root), one, nullptr), 1, "Limit");
      rows.first_scan.expected_row_count = 1;
    }
    if (!result.root) {
      result = std::move(rows);
      continue;
    }
    result.root = describe_node(
        make_set_operation_node(std::move(result.root), std::move(rows.root), {}, {.keeps_duplicates = true}), 2,
        "Append");
  }
  return result;
}

Result<PlannedRows> Planner::plan_aggregation_input(const QueryBlock& query, RowRequest request) {
  std::vector<RowRequest> extremes = list_extreme_requests(query, request.conjuncts);
  const bool can_read_repeatedly = extremes.size() <= kMaximumExtremeScans && !query.is_volatile && query.source &&
                                   std::holds_alternative<BaseTableSource>(query.source->definition);
  const auto is_ordered = [&](const RowRequest& extreme) { return can_provide_order(query, extreme); };
  if (extremes.size() == 1 || (!extremes.empty() && can_read_repeatedly && std::ranges::all_of(extremes, is_ordered)))
    return plan_extreme_rows(query, std::move(extremes));
  return plan_presorted_input(query, std::move(request));
}

Result<PlannedRows> Planner::plan_aggregation(const QueryBlock& query, ExpressionList conjuncts,
                                              const SlotSet& used_slots) {
  std::vector<SortKey> ordered_keys;
  if (query.limit && query.windows.empty() && query.set_calls.empty()) ordered_keys = list_ordered_group_keys(query);
  SIDEDB_ASSIGN(PlannedRows rows,
                plan_aggregation_input(query, {std::move(conjuncts), ordered_keys, !ordered_keys.empty()}));
  ordered_keys.resize(rows.presorted_key_count);
  PlanNodePointer root =
      make_projection_node(plan_set_calls(std::move(rows.root), query.group_set_calls), query.group_projections);
  SlotSet slots = used_slots;
  for (const AggregateCall& call : query.aggregate_calls) slots.erase(call.slot);
  root = make_aggregate_node(std::move(root), list_grouping_sets(query), query.aggregate_calls, make_layout(slots),
                             ordered_keys);
  root = describe_node(make_filter_node(std::move(root), query.having_predicate), 1,
                       query.has_single_group() ? "Aggregate"
                       : ordered_keys.empty()   ? "HashAggregate"
                                                : "GroupAggregate");
  return PlannedRows{std::move(root), false, query.has_single_group(), rows.first_scan,
                     query.sort_keys.empty() ? 0 : ordered_keys.size()};
}

PlanNodePointer Planner::plan_set_calls(PlanNodePointer input, const SetCallLevels& levels) {
  for (const std::vector<SetCall>& calls : levels) {
    if (calls.empty()) continue;
    input = describe_node(make_nested_loop_node(std::move(input), make_function_node(calls)), 1, "ProjectSet");
  }
  return input;
}

PlanNodePointer Planner::plan_locks(PlanNodePointer input, const QueryBlock& query, Recheck recheck) {
  needs_restart_node_ |= !recheck.restart_slots.empty();
  // A join continues with the versions that it read, not with those that the lock finds.
  if (query.source->relation_count > 1)
    input = make_restoring_node(std::move(input), make_output_layout(*query.source));
  return describe_node(make_lock_node(std::move(input), query.locks, std::move(recheck)), 1, "LockRows");
}

Result<PlannedRows> Planner::plan_query(const QueryBlock& query, std::vector<Projection> outputs, RowRequest request) {
  SIDEDB_TRY(check_stack_depth());
  request = make_input_request(query, std::move(request));
  Recheck recheck;
  bool is_repeatable = false;
  if (!query.locks.empty()) {
    recheck = plan_recheck(*this, query, request.conjuncts);
    is_repeatable = !query.source->is_volatile && std::ranges::none_of(request.conjuncts, is_volatile) &&
                    std::ranges::none_of(query.key_projections, is_volatile, &Projection::expression);
    // The result shows the locked version of a row, even if it was sorted by an older one.
    std::vector<Projection> keys = query.key_projections;
    std::erase_if(keys, [](const Projection& key) { return is_volatile(key.expression); });
    for (Projection& output : outputs) output.expression = inline_projections(output.expression, keys);
  }
  const BufferedSlots buffered = list_buffered_slots(query, outputs, recheck);
  if (is_repeatable && !recheck.restart_slots.empty())
    recheck.reevaluation_layout = make_locked_row_layout(query, buffered.sort);
  SIDEDB_ASSIGN(PlannedRows rows, query.is_aggregated
                                      ? plan_aggregation(query, std::move(request.conjuncts), buffered.aggregation)
                                      : plan_presorted_input(query, std::move(request)));
  rows.is_single_row &= query.set_calls.empty();
  rows.provides_order = rows.is_single_row || (rows.provides_order && query.is_row_by_row());

  PlanNodePointer root = make_projection_node(std::move(rows.root), query.window_projections);
  for (const Window& window : query.windows) {
    root = describe_node(make_window_node(std::move(root), window, make_layout(buffered.windows)), 1, "WindowAgg");
  }
  if (!query.postpones_set_calls) root = plan_set_calls(std::move(root), query.set_calls);
  root = make_projection_node(std::move(root), query.key_projections);
  const auto remove_duplicates = [&] {
    root = describe_node(make_distinct_node(std::move(root), *query.distinct_keys), 1, "Unique");
  };
  if (query.distinct_keys && !query.is_distinct_on && !rows.is_single_row) remove_duplicates();
  if (query.sort_keys.size() > rows.presorted_key_count && !rows.provides_order) {
    root = make_sort_node(std::move(root), query.sort_keys, make_layout(buffered.sort, query.locks),
                          rows.presorted_key_count);
    root = describe_node(std::move(root), 1, rows.presorted_key_count == 0 ? "Sort" : "Incremental Sort");
  }
  if (query.is_distinct_on) remove_duplicates();
  if (query.reads_rows_before_locks && !rows.is_single_row) {
    root = make_target_buffer_node(std::move(root), make_locked_row_layout(query, buffered.sort),
                                   *query.locks[0].reference);
  } else if (!query.locks.empty() && !rows.is_single_row && !(query.predicate && is_volatile(query.predicate))) {
    // A volatile predicate must not be evaluated for rows beyond a limit.
    root = prefetch_locked_rows(std::move(root), query, buffered.sort);
  }
  if (!query.locks.empty()) root = plan_locks(std::move(root), query, std::move(recheck));
  if (query.postpones_set_calls) root = plan_set_calls(std::move(root), query.set_calls);
  if (!rows.is_single_row && !query.is_volatile) root = prefetch_subqueries(std::move(root), outputs);
  const bool may_write_locked_rows = plan_.calls_routines && !query.locks.empty() &&
                                     query.locks[0].reference->lock_mode == TableLockMode::kRowShare &&
                                     std::ranges::any_of(outputs, is_volatile, &Projection::expression);
  root = make_projection_node(std::move(root), std::move(outputs));
  if (may_write_locked_rows) root = make_written_row_filter(std::move(root), query.locks);
  if (query.limit || query.offset) {
    root = describe_node(make_limit_node(std::move(root), query.limit, query.offset), 1, "Limit");
    if (rows.provides_order) rows.first_scan.expected_row_count = estimate_limit(query);
  }
  if (query.execution_count_slot) root = make_execution_count_node(std::move(root), *query.execution_count_slot);
  rows.root = std::move(root);
  rows.presorted_key_count = 0;
  return rows;
}

PlanNodePointer Planner::describe_node(PlanNodePointer node, size_t input_count, std::string_view label) {
  if (!plan_.description) return node;
  return plan_.description->add_node(std::move(node), input_count, std::string(label));
}

}  // namespace sidedb
