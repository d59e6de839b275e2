#include "duckdb_adapter/translation/correlation_check.h"

namespace sidedb {
namespace {

// Whether expression reads a column, and only those of the join's right side.
bool reads_only_right_side(const TranslationContext& context, const Expression& expression, const JoinSlots& slots) {
  bool reads_column = false;
  bool reads_other_column = false;
  context.visit_slots(expression, [&](size_t slot) {
    const SlotDefinition& definition = context.writer.get_slot(slot);
    if (definition.kind != SlotKind::kColumn || !definition.arguments.empty()) return;
    reads_column = true;
    reads_other_column |= slot < slots.right_begin || slots.added_left_columns.contains(slot);
  });
  return reads_column && !reads_other_column;
}

}  // namespace

void CorrelationCheck::check_query(const QueryBlock& query) const {
  if (!is_correlated()) return;
  if (!query.with_queries.empty() ||
      (query.source && std::holds_alternative<SetOperationSource>(query.source->definition)))
    context_.refuse_shape("WITH or a set operation in a correlated subquery");
  const size_t local_test_count =
      std::ranges::count_if(std::span(context_.existence_test_slots).subspan(first_existence_test_),
                            [&](size_t slot) { return slot >= first_slot_; });
  if (context_.counts.correlated_queries != earlier_counts_.correlated_queries + local_test_count)
    context_.refuse_shape("a correlated subquery inside another");
  context_.check_not_volatile(earlier_counts_, "a correlated subquery");
}

void CorrelationCheck::check_block(const QueryBlock& query, std::span<const Target> targets) const {
  if (!is_correlated()) return;
  if (!query.grouping_sets.empty() || !query.windows.empty())
    context_.refuse_shape("grouping sets or a window function in a correlated subquery");
  const bool is_sorted_or_limited = query.limit || query.offset || !query.sort_keys.empty();
  if (!query.set_calls.empty() && (is_sorted_or_limited || query.has_single_group()))
    context_.refuse_shape("this use of a set-returning function in a correlated subquery");
  // For an outer row without matches, DuckDB omits the total if it takes the targets for NULL then. It examines only
  // the operators of their expressions, and not their subqueries.
  const auto is_supported = [&](const Target& target) {
    return context_.contains_aggregate(*target.expression) &&
           !context_.contains_slot(*target.expression, SlotKind::kSubquery);
  };
  if (query.has_single_group() && (query.having_predicate || query.distinct_keys || is_sorted_or_limited ||
                                   !std::ranges::all_of(targets, is_supported)))
    context_.refuse_shape("this form of an aggregate without GROUP BY in a correlated subquery");
}

bool CorrelationCheck::check_from_item(const RowSource& item, size_t first_clause_slot, ItemPosition position) const {
  const bool is_lateral = context_.has_reference(first_reference_, first_clause_slot, first_slot_);
  if (is_lateral) ++context_.counts.correlated_queries;
  if (std::holds_alternative<JoinSource>(item.definition)) {
    if (is_lateral) context_.refuse_shape("a lateral reference out of a join");
    return is_lateral;
  }
  const bool is_sole_function =
      std::holds_alternative<FunctionSource>(item.definition) && position == ItemPosition::kSole;
  if (!is_sole_function && context_.has_reference(first_reference_, 0, first_clause_slot))
    context_.refuse_shape("a FROM item that reads an outer query");
  return is_lateral;
}

void CorrelationCheck::check_join(JoinKind kind, const ExpressionPointer& condition, const Relation& right,
                                  const JoinSlots& slots) const {
  const bool is_inner = kind == JoinKind::kInner;
  const bool is_left = kind == JoinKind::kLeft;
  if (!is_inner && is_correlated()) context_.refuse_shape("an outer join that reads an outer query");
  const bool is_unconditional = !condition || condition->constant == Value::make_boolean(true);
  if (right.is_lateral && !is_inner && !(is_left && is_unconditional))
    context_.refuse_shape("a lateral outer join with a condition");
  for (const ExpressionPointer& conjunct : split_conjuncts(condition)) {
    if (!context_.contains_slot(*conjunct, SlotKind::kSubquery)) continue;
    if (right.is_lateral || !(is_inner || (is_left && reads_only_right_side(context_, *conjunct, slots))))
      context_.refuse_shape("a subquery in the condition of this join");
  }
}

}  // namespace sidedb
