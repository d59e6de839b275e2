#include "sql/planner/predicate_analysis.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "sql/expression/partial_operations.h"

namespace sidedb {
namespace {

// Bounds the size and the depth of a condition that passes through many levels of subqueries.
constexpr size_t kMaximumInlinedNodes = 500;
constexpr size_t kMaximumPrefetchedSubqueries = 16;

bool yields_null(const Expression& expression, const SlotSet& null_slots) {
  if (expression.kind == ExpressionKind::kSlot) return null_slots.contains(expression.index);
  const bool is_strict = expression.kind == ExpressionKind::kCast ||
                         (expression.kind == ExpressionKind::kCall && expression.function->is_strict());
  return is_strict && std::ranges::any_of(expression.arguments,
                                          [&](const auto& argument) { return yields_null(*argument, null_slots); });
}

size_t count_operations(const Expression& expression) {
  size_t operation_count = expression.kind == ExpressionKind::kCall || expression.kind == ExpressionKind::kCast ? 1 : 0;
  for (const ExpressionPointer& argument : expression.arguments) operation_count += count_operations(*argument);
  return operation_count;
}

bool reads_only_keys(const ExpressionPointer& expression, std::span<const SortKey> keys, SlotSet outer_slots) {
  for (const SortKey& key : keys) outer_slots.insert(key.slot);
  return reads_only_slots(expression, outer_slots);
}

bool reads_set_call(const ExpressionPointer& expression, const SetCallLevels& levels) {
  SlotSet slots;
  for (const std::vector<SetCall>& level : levels) {
    for (const SetCall& call : level) slots.insert(call.first_slot);
  }
  return reads_any_slot(expression, slots);
}

}  // namespace

std::optional<HashEquality> match_hash_equality(const Expression& conjunct, const SlotSet& hashed_slots) {
  if (conjunct.kind != ExpressionKind::kCall || conjunct.function->name != "=" ||
      conjunct.volatility == Volatility::kVolatile) {
    return std::nullopt;
  }
  for (size_t i = 0; i < 2; ++i) {
    const ExpressionPointer& key = conjunct.arguments[i];
    const ExpressionPointer& probe = conjunct.arguments[1 - i];
    const bool have_same_order =
        key->type.id == probe->type.id || (is_float_type(key->type.id) && is_float_type(probe->type.id));
    if (have_same_order && key->reads_slots && reads_only_slots(key, hashed_slots) &&
        !reads_any_slot(probe, hashed_slots)) {
      return HashEquality{key, probe, conjunct.function};
    }
  }
  return std::nullopt;
}

bool rejects_nulls(const Expression& conjunct, const SlotSet& slots) {
  const auto operand_rejects_nulls = [&](const ExpressionPointer& operand) { return rejects_nulls(*operand, slots); };
  if (conjunct.kind == ExpressionKind::kAnd) return std::ranges::any_of(conjunct.arguments, operand_rejects_nulls);
  if (conjunct.kind == ExpressionKind::kOr) return std::ranges::all_of(conjunct.arguments, operand_rejects_nulls);
  const bool needs_operand = conjunct.kind == ExpressionKind::kIn ||
                             (conjunct.kind == ExpressionKind::kAny && conjunct.function->is_strict()) ||
                             (conjunct.kind == ExpressionKind::kCall && conjunct.function->name == kIsNotNullFunction);
  return yields_null(needs_operand ? *conjunct.arguments[0] : conjunct, slots);
}

ExpressionList list_correlated_subqueries(std::span<const ExpressionPointer> expressions) {
  ExpressionList subqueries;
  for (const ExpressionPointer& expression : expressions) {
    if (!expression->is_asynchronous) continue;
    const SubqueryFunction* function = find_subquery_function(*expression);
    if (function != nullptr && function->is_correlated && expression->volatility != Volatility::kVolatile &&
        std::ranges::none_of(expression->arguments, &Expression::is_asynchronous)) {
      subqueries.push_back(expression);
    }
    std::ranges::move(list_correlated_subqueries(expression->arguments), std::back_inserter(subqueries));
    if (subqueries.size() >= kMaximumPrefetchedSubqueries) break;
  }
  return subqueries;
}

void sort_conjuncts(ExpressionList& conjuncts) {
  if (conjuncts.size() < 2 || std::ranges::count(conjuncts, Volatility::kVolatile, &Expression::volatility) > 0) return;
  std::multimap<size_t, ExpressionPointer> conjuncts_by_cost;
  for (const ExpressionPointer& conjunct : conjuncts)
    conjuncts_by_cost.emplace(contains_partial_operation(*conjunct) ? count_operations(*conjunct) : 0, conjunct);
  std::ranges::copy(conjuncts_by_cost | std::views::values, conjuncts.begin());
}

double estimate_selectivity(std::span<const ExpressionPointer> conjuncts) {
  double selectivity = 1;
  for (const ExpressionPointer& conjunct : conjuncts) {
    const bool is_equality =
        conjunct->kind == ExpressionKind::kIn || (conjunct->function != nullptr && conjunct->function->name == "=");
    selectivity *= is_equality ? 0.01 : 0.3;
  }
  return selectivity;
}

ExpressionPointer push_into_query(const ExpressionPointer& conjunct, const QueryBlock& query,
                                  std::span<const Projection> outputs) {
  if (query.limit || query.offset || query.has_single_group() || !query.grouping_sets.empty()) return nullptr;
  SlotSet outer_slots = query.outer_slots;
  collect_slots(conjunct, outer_slots);
  ExpressionPointer pushed = inline_projections(conjunct, outputs);
  if (query.distinct_keys && !reads_only_keys(pushed, *query.distinct_keys, outer_slots)) return nullptr;
  pushed = inline_projections(pushed, query.key_projections);
  if (reads_set_call(pushed, query.set_calls)) return nullptr;
  for (const Window& window : query.windows) {
    if (!reads_only_keys(pushed, window.partition_keys, outer_slots)) return nullptr;
  }
  if (query.is_aggregated && !reads_only_keys(pushed, query.group_keys, outer_slots)) return nullptr;
  pushed = inline_projections(pushed, query.group_projections);
  if (reads_set_call(pushed, query.group_set_calls) || pushed->volatility == Volatility::kVolatile) return nullptr;
  return pushed->node_count <= std::max(conjunct->node_count, kMaximumInlinedNodes) ? pushed : nullptr;
}

const SubqueryFunction* find_negated_subquery(const Expression& conjunct) {
  if (conjunct.kind != ExpressionKind::kCall || conjunct.function->name != kNotFunction) return nullptr;
  return find_subquery_function(*conjunct.arguments[0]);
}

}  // namespace sidedb
