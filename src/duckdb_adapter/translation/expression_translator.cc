#include "duckdb_adapter/translation/expression_translator.h"

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/functions/scan_functions.h"
#include "duckdb_adapter/planning_guard.h"
#include "sql/expression/partial_operations.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

void check_function(const Expression& call) {
  const std::string_view name = call.function->name;
  if (name == "nextval" || name == "setval") throw_error(make_read_only_error(fmt::format("{}()", name)));
  if (!is_translatable_function(*call.function)) throw_unsupported_error(fmt::format("function {} in a scan", name));
}

void count_operation(const Expression& expression, ConstructCounts& counts) {
  if (expression.kind == ExpressionKind::kCast && expression.cast_context == CastContext::kImplicit) return;
  if (get_own_volatility(expression) == Volatility::kVolatile) ++counts.volatile_calls;
  if (is_partial_operation(expression)) ++counts.partial_operations;
  if (is_fallible_operation(expression)) ++counts.fallible_operations;
}

}  // namespace

ExpressionPointer relabel_value(ExpressionPointer value, SqlType type) {
  if (value->type.id == type.id) return value;
  if (value->kind == ExpressionKind::kSlot) return make_slot_reference(type, value->index);
  return make_expression({.kind = ExpressionKind::kCast, .type = {type.id}, .arguments = {std::move(value)}});
}

ExpressionPointer ExpressionTranslator::translate_expression(const ExpressionPointer& bound) {
  if (!bound) return nullptr;
  PlanningGuard::count_step();
  get_or_throw(check_stack_depth());
  if (bound->kind == ExpressionKind::kSlot) return relabel_value(translate_slot(bound->index), bound->type);
  const SubqueryFunction* subquery = find_subquery_function(*bound);
  if (subquery == nullptr) return translate_operation(bound);
  // Equal subqueries in the select list and in GROUP BY have one function, and must have one slot here too.
  ExpressionPointer& result = context_.subquery_results[subquery];
  if (!result) result = translate_subquery(*bound, *subquery);
  return result;
}

ExpressionPointer ExpressionTranslator::translate_key(const SortKey& key) {
  return relabel_value(translate_slot(key.slot), {key.type});
}

ExpressionList ExpressionTranslator::translate_expressions(std::span<const ExpressionPointer> bound) {
  ExpressionList expressions;
  for (const ExpressionPointer& expression : bound) expressions.push_back(translate_expression(expression));
  return expressions;
}

ExpressionPointer ExpressionTranslator::translate_operation(const ExpressionPointer& bound) {
  if (bound->kind == ExpressionKind::kLet) throw_unsupported_error("a volatile operand of CASE or NULLIF in a scan");
  if (bound->function != nullptr) check_function(*bound);
  context_.needs_duckdb |= bound->function != nullptr && bound->function->name == "sidedb_snapshot_lsn";
  ExpressionPointer expression = replace_arguments(bound, translate_expressions(bound->arguments));
  count_operation(*expression, context_.counts);
  return expression;
}

ExpressionPointer ExpressionTranslator::translate_slot(size_t slot) {
  if (const auto column = context_.columns_by_slot.find(slot); column != context_.columns_by_slot.end())
    return context_.referenced_columns.emplace_back(column->second);
  if (const auto projection = context_.projections_by_slot.find(slot);
      projection != context_.projections_by_slot.end()) {
    ExpressionPointer value = translate_expression(projection->second);
    if (value->volatility == Volatility::kVolatile && !context_.volatile_slots.insert(slot).second)
      context_.refuse_shape("a volatile value that is used twice");
    return value;
  }
  ExpressionPointer& result = context_.call_results[slot];
  if (!result) {
    const ConstructCounts earlier_counts = context_.counts;
    result = translate_call_result(slot);
    // Arguments may be written several times, and DuckDB merges equal calls.
    context_.check_not_volatile(earlier_counts, "an aggregate or window function");
  }
  return result;
}

ExpressionPointer ExpressionTranslator::translate_call_result(size_t slot) {
  if (block_ != nullptr) {
    const QueryBlock& query = block_->query;
    const auto aggregate = std::ranges::find(query.aggregate_calls, slot, &AggregateCall::slot);
    if (aggregate != query.aggregate_calls.end()) return translate_aggregate(*aggregate);
    const auto grouping = std::ranges::find(query.grouping_calls, slot, &GroupingCall::slot);
    if (grouping != query.grouping_calls.end()) return translate_grouping_function(*grouping);
    for (const Window& window : query.windows) {
      for (const WindowCall& call : window.calls) {
        if (call.call.slot == slot) return translate_window_call(window, call);
      }
    }
  }
  throw_error(make_error(ErrorCode::kInternalError, "slot {} of the bound query has no definition", slot));
}

ExpressionPointer ExpressionTranslator::make_operation(std::string_view name, ExpressionList arguments) {
  return get_or_throw(ExpressionBinder(context_.binding, {}).make_resolved_call(name, std::move(arguments)));
}

ExpressionPointer ExpressionTranslator::coerce_value(ExpressionPointer value, TypeId type) {
  return get_or_throw(context_.binding.coerce_expression(std::move(value), {type}));
}

}  // namespace sidedb
