#include "sql/planner/recheck_predicate.h"

#include <algorithm>

#include "sql/planner/planner.h"
#include "sql/planner/predicate_analysis.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

constexpr SqlType kBooleanType{TypeId::kBoolean};

ExpressionPointer make_boolean_constant(bool value) { return make_constant(kBooleanType, Value::make_boolean(value)); }

// AND continues after NULL, and the assignments that follow a condition must not run unless it is true.
ExpressionPointer replace_null_by_false(ExpressionPointer condition) {
  return make_expression({.kind = ExpressionKind::kCoalesce,
                          .type = kBooleanType,
                          .arguments = {std::move(condition), make_boolean_constant(false)}});
}

bool is_anti_join(const ExpressionPointer& conjunct) {
  const SubqueryFunction* function = find_negated_subquery(*conjunct);
  return function != nullptr && function->is_join_in_postgres;
}

bool has_volatile_expression(const ExpressionList& expressions) {
  return std::ranges::count(expressions, Volatility::kVolatile, &Expression::volatility) > 0;
}

bool has_mergeable_clauses(const QueryBlock& query) {
  return query.is_row_by_row() && query.sort_keys.empty() && !query.distinct_keys && !query.limit && !query.offset &&
         query.locks.empty() && query.with_queries.empty() && !has_volatile_expression(query.targets);
}

// Whether source is a UNION ALL that PostgreSQL would merge into the enclosing query, or a join whose rows depend only
// on such unions. Its recheck reads all rows again. A row matches only if none of required_values is NULL.
bool is_merged_union(const RowSource& source, ExpressionList required_values = {}) {
  const auto is_required = [&](const SlotSet& slots) {
    return std::ranges::any_of(required_values,
                               [&](const auto& value) { return value && rejects_nulls(*value, slots); });
  };
  if (const auto* join = std::get_if<JoinSource>(&source.definition)) {
    if (join->kind == JoinKind::kFull) {  // it is a left join from a side that alone is required
      const bool requires_left_row = is_required(list_output_slots(*join->left));
      const RowSource& required_side = requires_left_row ? *join->left : *join->right;
      if (requires_left_row != is_required(list_output_slots(*join->right)))
        return is_computed_row(required_side) || is_merged_union(required_side, std::move(required_values));
      if (!requires_left_row)  // either side can match without the other
        return is_computed_row(*join->left) || is_computed_row(*join->right) ||
               is_merged_union(*join->left, required_values) || is_merged_union(*join->right, required_values);
    }
    const bool ignores_right_row = join->row_list_condition || is_computed_row(*join->right) ||
                                   (join->kind == JoinKind::kLeft && !is_required(list_output_slots(*join->right)));
    if (join->kind != JoinKind::kLeft) required_values.push_back(join->condition);
    if (ignores_right_row)
      return is_computed_row(*join->left) || is_merged_union(*join->left, std::move(required_values));
    return (is_computed_row(*join->left) || is_merged_union(*join->left, required_values)) &&
           is_merged_union(*join->right, required_values);
  }
  if (const QueryBlock* query = find_simple_subquery(source)) {
    const SlotSet read_slots = list_slots(required_values);
    ExpressionList inner_values = {query->predicate};
    for (size_t i = 0; i < source.columns.size(); ++i) {
      const size_t slot = source.columns[i]->index;
      if (read_slots.contains(slot) && is_required({slot})) inner_values.push_back(query->targets[i]);
    }
    return query->source && is_merged_union(*query->source, std::move(inner_values));
  }
  const auto* operation = std::get_if<SetOperationSource>(&source.definition);
  return operation != nullptr && operation->is_simple_union_all;
}

// source without the correlated semi joins that stand for subqueries in its query's WHERE clause. It may be null.
// Without is_negated, only those whose rows are all read again, because copy_joined_source() keeps the row of another.
const RowSource* skip_correlated_semi_joins(const RowSource* source, bool is_negated) {
  while (source != nullptr && !source->outer_slots.empty()) {
    const auto* join = std::get_if<JoinSource>(&source->definition);
    if (join == nullptr || join->kind != JoinKind::kSemi || (!is_negated && !join->row_list_condition)) break;
    source = join->left.get();
  }
  return source;
}

// Whether the semi join is one in PostgreSQL too.
bool is_semi_join_in_postgres(const JoinSource& join) {
  if (!join.row_list_condition) return true;
  const QueryBlock& keys = *std::get<SubquerySource>(join.right->definition).query;
  return reads_any_slot(join.condition, list_output_slots(*join.left)) && is_merged_union(*keys.source);
}

// Whether PostgreSQL would put the WHERE clause of query below a semi join or an anti join. query has a source.
bool has_joined_subquery(const QueryBlock& query) {
  const auto* join = std::get_if<JoinSource>(&query.source->definition);
  for (; join != nullptr && join->kind == JoinKind::kSemi; join = std::get_if<JoinSource>(&join->left->definition)) {
    if (is_semi_join_in_postgres(*join)) return true;
  }
  return std::ranges::any_of(split_conjuncts(query.predicate), [](const ExpressionPointer& conjunct) {
    const SubqueryFunction* function = find_subquery_function(*conjunct);
    return (function != nullptr && function->is_join_in_postgres) || is_anti_join(conjunct);
  });
}

// Whether a condition reads the enclosing query. PostgreSQL does not merge a query that has such a condition in or
// below a join other than an inner one. A reference in a function's arguments, a union or an unmerged subquery does not
// count.
enum class CorrelatedCondition : uint8_t { kNone, kMergeable, kUnmergeable };

CorrelatedCondition classify_conditions(const QueryBlock& query, SlotSet& outer_slots);

// Adds the columns that source computes from outer_slots to them.
CorrelatedCondition classify_conditions(const RowSource& source, SlotSet& outer_slots) {
  using enum CorrelatedCondition;
  if (source.outer_slots.empty() || !check_stack_depth()) return kNone;
  CorrelatedCondition result = kNone;
  if (const auto* join = std::get_if<JoinSource>(&source.definition)) {
    result = classify_conditions(*join->left, outer_slots);
    result = std::max(result, classify_conditions(*join->right, outer_slots));
    if (reads_any_slot(join->condition, outer_slots)) result = std::max(result, kMergeable);
    return result != kNone && (join->kind == JoinKind::kLeft || join->kind == JoinKind::kFull) ? kUnmergeable : result;
  }
  const ExpressionList* values = find_simple_values(source);
  if (const QueryBlock* query = Planner::find_inlined_query(source);
      query != nullptr && has_mergeable_clauses(*query)) {
    result = classify_conditions(*query, outer_slots);
    if (result == kUnmergeable) return kNone;
    values = &query->targets;
  }
  for (size_t i = 0; values != nullptr && i < source.columns.size(); ++i) {
    if (reads_any_slot((*values)[i], outer_slots)) outer_slots.insert(source.columns[i]->index);
  }
  return result;
}

CorrelatedCondition classify_conditions(const QueryBlock& query, SlotSet& outer_slots) {
  using enum CorrelatedCondition;
  CorrelatedCondition result = query.source ? classify_conditions(*query.source, outer_slots) : kNone;
  if (reads_any_slot(query.predicate, outer_slots)) result = std::max(result, kMergeable);
  return result == kMergeable && query.source && has_joined_subquery(query) ? kUnmergeable : result;
}

// What an outer join above a source means for its recheck.
enum class RowPresence : uint8_t {
  kCertain,
  kRecomputed,  // the join's whole nullable side is a computed row, which may match now if it did not before
  kUnknown,     // if the join has found no row, there is still none
};

class RecheckBuilder {
 public:
  RecheckBuilder(std::span<const RowLockRequest> locks, SlotSet& referenced_slots, size_t& slot_count)
      : referenced_slots_(referenced_slots), slot_count_(slot_count) {
    for (const RowLockRequest& lock : locks) {
      for (const ColumnSlot& column : lock.reference->column_slots) changing_slots_.insert(column.slot);
    }
  }

  void append_rechecks(RowSource& source, RowPresence presence, ExpressionList& rechecks) {
    if (const auto* join = std::get_if<JoinSource>(&source.definition))
      return append_join_rechecks(*join, presence, rechecks);
    if (!reads_changing_slot(source) && presence != RowPresence::kRecomputed) return;
    const ExpressionList* values = find_simple_values(source);
    const QueryBlock* query = find_simple_subquery(source);
    if (values == nullptr && query == nullptr) return;
    ExpressionList own_rechecks;
    if (query != nullptr) {
      append_subquery_rechecks(source, *query, presence == RowPresence::kUnknown ? RowPresence::kCertain : presence,
                               own_rechecks);
    } else {
      append_assignments(source, *values, own_rechecks);
    }
    if (presence == RowPresence::kUnknown)  // this column is NULL if there was no row
      rechecks.push_back(replace_null_by_false(add_column(source, make_boolean_constant(true), slot_count_++)));
    std::ranges::move(own_rechecks, std::back_inserter(rechecks));
  }

 private:
  bool reads_changing_slot(const RowSource& source) const {
    return std::ranges::any_of(source.outer_slots, [&](size_t slot) { return changing_slots_.contains(slot); });
  }

  void append_join_rechecks(const JoinSource& join, RowPresence presence, ExpressionList& rechecks) {
    if (join.kind == JoinKind::kFull) return;
    append_rechecks(*join.left, presence, rechecks);
    const ExpressionPointer& condition = get_rechecked_condition(join);
    if (join.kind != JoinKind::kLeft) {
      append_rechecks(*join.right, presence, rechecks);
      std::ranges::transform(remove_anti_joins(split_conjuncts(condition)), std::back_inserter(rechecks),
                             replace_null_by_false);
      return;
    }
    ExpressionList match_rechecks;
    const bool is_recomputed = presence != RowPresence::kUnknown && is_computed_row(*join.right);
    if (is_recomputed || reads_changing_slot(*join.right))
      append_rechecks(*join.right, is_recomputed ? RowPresence::kRecomputed : RowPresence::kUnknown, match_rechecks);
    if (condition) match_rechecks.push_back(condition);
    ExpressionList null_assignments = {make_boolean_constant(true)};
    for (const size_t slot : list_output_slots(*join.right)) {
      null_assignments.push_back(make_assignment(slot, make_constant(kBooleanType, {})));
      changing_slots_.insert(slot);
    }
    if (match_rechecks.empty()) return;
    rechecks.push_back(make_logical_expression(ExpressionKind::kOr, {make_conjunction(std::move(match_rechecks)),
                                                                     make_conjunction(std::move(null_assignments))}));
  }

  // rechecks is empty.
  void append_subquery_rechecks(RowSource& source, const QueryBlock& query, RowPresence presence,
                                ExpressionList& rechecks) {
    if (query.source) append_rechecks(*query.source, presence, rechecks);
    std::ranges::transform(remove_anti_joins(split_conjuncts(query.predicate)), std::back_inserter(rechecks),
                           replace_null_by_false);
    append_assignments(source, query.targets, rechecks);
    // As columns, the subquery's own slots pass through the buffers between it and the locks.
    const SlotSet inner_slots = query.source ? list_output_slots(*query.source) : SlotSet();
    for (const size_t slot : list_slots(rechecks)) {
      if (inner_slots.contains(slot)) add_column(source, make_slot_reference({}, slot), slot);
    }
  }

  void append_assignments(const RowSource& source, const ExpressionList& values, ExpressionList& rechecks) {
    for (size_t i = 0; i < source.columns.size(); ++i) {
      const size_t slot = source.columns[i]->index;
      if (!referenced_slots_.contains(slot)) continue;
      rechecks.push_back(make_assignment(slot, values[i]));
      changing_slots_.insert(slot);
    }
  }

  ExpressionPointer add_column(RowSource& source, const ExpressionPointer& value, size_t slot) {
    referenced_slots_.insert(slot);
    return append_column(source, value, slot);
  }

  SlotSet& referenced_slots_;
  size_t& slot_count_;
  SlotSet changing_slots_;  // those that a lock or an earlier recheck may overwrite
};

}  // namespace

bool is_mergeable_query(const QueryBlock& query) {
  SlotSet outer_slots = query.outer_slots;
  return has_mergeable_clauses(query) && classify_conditions(query, outer_slots) != CorrelatedCondition::kUnmergeable;
}

const QueryBlock* find_simple_subquery(const RowSource& source) {
  const QueryBlock* query = Planner::find_inlined_query(source);
  return query != nullptr && check_stack_depth() && is_mergeable_query(*query) ? query : nullptr;
}

const ExpressionList* find_simple_values(const RowSource& source) {
  const auto* values = std::get_if<ValuesSource>(&source.definition);
  const bool is_simple = values != nullptr && values->rows.size() == 1 && !has_volatile_expression(values->rows[0]);
  return is_simple ? values->rows.data() : nullptr;
}

bool contains_merged_union(const RowSource& source) {
  if (const auto* join = std::get_if<JoinSource>(&source.definition))
    return contains_merged_union(*join->left) || (join->kind != JoinKind::kSemi && contains_merged_union(*join->right));
  const QueryBlock* query = find_simple_subquery(source);
  return query != nullptr && query->source ? contains_merged_union(*query->source) : is_merged_union(source);
}

bool is_computed_row(const RowSource& source) {
  if (const QueryBlock* query = find_simple_subquery(source)) return !query->source || is_computed_row(*query->source);
  return find_simple_values(source) != nullptr;
}

ExpressionPointer append_column(RowSource& source, const ExpressionPointer& value, size_t slot) {
  if (auto* values = std::get_if<ValuesSource>(&source.definition)) {
    values->rows[0].push_back(value);
  } else {
    QueryBlock& query = *Planner::find_inlined_query(source);
    query.targets.push_back(value);
    query.target_names.emplace_back();
  }
  return source.columns.emplace_back(make_slot_reference(value->type, slot));
}

const ExpressionPointer& get_rechecked_condition(const JoinSource& join) {
  if (join.joined_union_condition) return join.joined_union_condition;
  return join.row_list_condition ? join.row_list_condition : join.condition;
}

ExpressionList remove_anti_joins(ExpressionList conjuncts) {
  std::erase_if(conjuncts, is_anti_join);
  return conjuncts;
}

bool is_planned_as_join(const BoundSubquery& subquery, const ExpressionPointer& conjunct, const SlotSet& own_slots) {
  const QueryBlock& query = *subquery.query;
  if (query.is_volatile || conjunct->volatility == Volatility::kVolatile || !reads_any_slot(conjunct, own_slots))
    return false;
  ExpressionList required_values = subquery.function->kind == SubqueryKind::kAny ? query.targets : ExpressionList();
  required_values.push_back(query.predicate);
  const bool is_negated = find_negated_subquery(*conjunct) != nullptr;
  const RowSource* source = skip_correlated_semi_joins(query.source.get(), is_negated);
  const bool reads_merged_union = source != nullptr && is_merged_union(*source, std::move(required_values));
  // The row of any other source depends on the outer values, so the recheck computes it again.
  const bool has_fixed_rows = source != nullptr && source->outer_slots.empty() && !is_computed_row(*source);
  if (subquery.function->kind == SubqueryKind::kExists) {
    return has_fixed_rows && !reads_merged_union && subquery.function->is_correlated && query.with_queries.empty() &&
           query.aggregate_calls.empty() && !query.having_predicate && !query.has_single_group() &&
           query.grouping_sets.empty() && query.windows.empty() && query.set_calls.empty() && !query.offset &&
           (!query.limit || (!query.limit->reads_slots && !query.limit->is_asynchronous));
  }
  if (subquery.function->kind != SubqueryKind::kAny) return false;
  bool compares_column = false;
  for (size_t i = 0; i < conjunct->arguments.size(); ++i)
    compares_column |= reads_any_slot(conjunct->arguments[i], own_slots) &&
                       reads_any_slot(subquery.function->results[0], {subquery.function->argument_slots[i]});
  return compares_column && !(reads_merged_union && is_mergeable_query(query));
}

ExpressionPointer make_recheck_predicate(const QueryBlock& query, const ExpressionList& conjuncts,
                                         SlotSet& referenced_slots, size_t& slot_count) {
  ExpressionList rechecks;
  RecheckBuilder(query.locks, referenced_slots, slot_count)
      .append_rechecks(*query.source, RowPresence::kCertain, rechecks);
  std::ranges::move(remove_anti_joins(conjuncts), std::back_inserter(rechecks));
  return make_conjunction(std::move(rechecks));
}

}  // namespace sidedb
