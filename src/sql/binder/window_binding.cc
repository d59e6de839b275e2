// The methods of ClauseBinder for window functions and their frames.
#include <algorithm>

#include "pgwire/result_limits.h"
#include "sql/binder/clause_binder.h"
#include "sql/binder/window_definition.h"

namespace sidedb {
namespace {

FrameBoundKind get_start_kind(int32_t options) {
  if ((options & kStartsAtCurrentRow) != 0) return FrameBoundKind::kCurrentRow;
  if ((options & kStartsOffsetPreceding) != 0) return FrameBoundKind::kPreceding;
  return (options & kStartsOffsetFollowing) != 0 ? FrameBoundKind::kFollowing : FrameBoundKind::kUnbounded;
}

WindowCall make_frame(int32_t options) {
  WindowCall call{.start = {get_start_kind(options)}, .end = {get_start_kind(options >> 1)}};
  if ((options & kRangeMode) == 0) call.unit = (options & kRowsMode) != 0 ? FrameUnit::kRows : FrameUnit::kGroups;
  if ((options & kExcludesCurrentRow) != 0) call.exclusion = FrameExclusion::kCurrentRow;
  if ((options & kExcludesGroup) != 0) call.exclusion = FrameExclusion::kGroup;
  if ((options & kExcludesTies) != 0) call.exclusion = FrameExclusion::kTies;
  return call;
}

bool are_bounds_equal(const FrameBound& left, const FrameBound& right) {
  return left.kind == right.kind && (!left.offset || are_expressions_equal(*left.offset, *right.offset));
}

bool are_calls_equal(const WindowCall& left, const WindowCall& right) {
  return left.call.has_same_result(right.call) && left.unit == right.unit && left.exclusion == right.exclusion &&
         are_bounds_equal(left.start, right.start) && are_bounds_equal(left.end, right.end);
}

}  // namespace

Result<Window> ClauseBinder::bind_window_keys(const PgQuery__WindowDef& definition) {
  SIDEDB_TRY(check_result_column_count(std::max(definition.n_partition_clause, definition.n_order_clause)));
  const auto bind_key = [&](const ParseNode& node, const PgQuery__SortBy* sort_by) -> Result<SortKey> {
    SIDEDB_ASSIGN(ExpressionPointer key, bind_expression(node));
    SIDEDB_ASSIGN(key, context_.resolve_unknown_type(key));
    return make_sort_key(*add_projection(context_, clause_.select->query.window_projections, key), sort_by);
  };
  Window window;
  for (const ParseNode* node : SIDEDB_NODE_LIST(definition, partition_clause)) {
    SIDEDB_ASSIGN(window.partition_keys.emplace_back(), bind_key(*node, nullptr));
  }
  for (const ParseNode* node : SIDEDB_NODE_LIST(definition, order_clause)) {
    SIDEDB_ASSIGN(window.order.emplace_back(), bind_key(*node->sort_by->node, node->sort_by));
  }
  return window;
}

Status ClauseBinder::bind_frame_offset(const ParseNode& node, FrameUnit unit, std::span<const SortKey> order,
                                       FrameBound& bound) {
  QueryBlock& query = clause_.select->query;
  SIDEDB_ASSIGN(ExpressionPointer offset, ClauseBinder(context_, scope_, {"window frames"}).bind_expression(node));
  if (!reads_only_slots(offset, query.outer_slots)) {
    return Error{ErrorCode::kInvalidColumnReference, "the offset of a window frame must not contain variables"};
  }
  if (unit != FrameUnit::kRange) {
    SIDEDB_ASSIGN(bound.offset, context_.coerce_for_assignment(offset, {TypeId::kBigint}, "a frame offset"));
    return Ok{};
  }
  const SortKey& key = order[0];
  const bool is_datetime = is_datetime_type(key.type);
  const TypeId offset_type = is_datetime ? TypeId::kInterval : is_integer_type(key.type) ? TypeId::kBigint : key.type;
  if ((!is_datetime && !is_integer_type(key.type) && key.type != TypeId::kNumeric) ||
      !is_cast_allowed(offset->type.id, offset_type, CastContext::kImplicit)) {
    return make_unsupported_error(fmt::format("this frame offset for a key of type {}", format_type_name(key.type)));
  }
  SIDEDB_ASSIGN(bound.offset, context_.coerce_expression(offset, {offset_type}));
  // The arithmetic of the common type neither overflows an integer nor truncates to a date.
  const TypeId type = key.type == TypeId::kDate ? TypeId::kTimestamp : is_datetime ? key.type : TypeId::kNumeric;
  SIDEDB_ASSIGN(const ExpressionPointer value,
                context_.coerce_expression(make_slot_reference({key.type}, key.slot), {type}));
  const bool is_increasing = (bound.kind == FrameBoundKind::kFollowing) != key.is_descending;
  SIDEDB_ASSIGN(const ExpressionPointer limit, make_resolved_call(is_increasing ? "+" : "-", {value, bound.offset}));
  bound.range_key = {add_projection(context_, query.window_projections, value)->index, type, key.is_descending,
                     key.are_nulls_first};
  bound.limit_slot = add_projection(context_, query.window_projections, limit)->index;
  return Ok{};
}

Result<ExpressionPointer> ClauseBinder::bind_window_call(const PgQuery__FuncCall& call, const Function& overload) {
  if (!clause_.allows_windows) {
    return make_error(
        clause_.name == kAggregateArgumentsClause ? ErrorCode::kGroupingError : ErrorCode::kWindowingError,
        "window functions are not allowed in {}", clause_.name);
  }
  if (call.agg_distinct != 0 || call.n_agg_order != 0) {
    return make_unsupported_error("DISTINCT or ORDER BY in a window function");
  }
  if (call.agg_filter != nullptr && overload.aggregate->compute_in_window != nullptr) {
    return make_unsupported_error(fmt::format("FILTER with {}", overload.name));
  }
  QueryBlock& query = clause_.select->query;
  SIDEDB_ASSIGN(const PgQuery__WindowDef definition,
                resolve_window(*call.over, SIDEDB_NODE_LIST(clause_.select->statement, window_clause)));
  ClauseBinder input_binder(context_, scope_, {"window functions", clause_.select, true});
  WindowCall result = make_frame(definition.frame_options);
  SIDEDB_ASSIGN(result.call, input_binder.bind_aggregate_inputs(call, overload, query.window_projections));
  SIDEDB_ASSIGN(Window keys, input_binder.bind_window_keys(definition));
  for (const auto& [node, bound] :
       {std::pair(definition.start_offset, &result.start), {definition.end_offset, &result.end}}) {
    if (node != nullptr) SIDEDB_TRY(bind_frame_offset(*node, result.unit, keys.order, *bound));
  }
  auto window = std::ranges::find_if(query.windows, [&](const Window& other) {
    return other.partition_keys == keys.partition_keys && other.order == keys.order;
  });
  if (window == query.windows.end()) {
    SIDEDB_TRY(context_.get_query_state().count_relation());
    window = query.windows.insert(window, std::move(keys));
  }
  auto existing =
      std::ranges::find_if(window->calls, [&](const WindowCall& other) { return are_calls_equal(other, result); });
  if (existing == window->calls.end()) {
    result.call.slot = context_.allocate_slots();
    existing = window->calls.insert(existing, std::move(result));
  }
  return make_slot_reference(existing->call.call->type, existing->call.slot);
}

}  // namespace sidedb
