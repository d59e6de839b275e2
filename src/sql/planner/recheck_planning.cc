#include "sql/planner/recheck_planning.h"

#include <algorithm>

#include "sql/planner/predicate_analysis.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

constexpr SqlType kBooleanType{TypeId::kBoolean};

ExpressionPointer make_boolean_constant(bool value) { return make_constant(kBooleanType, Value::make_boolean(value)); }

// AND continues after NULL, and the conditions that follow a join's must not run unless that is true.
ExpressionPointer replace_null_by_false(ExpressionPointer condition) {
  return make_expression({.kind = ExpressionKind::kCoalesce,
                          .type = kBooleanType,
                          .arguments = {std::move(condition), make_boolean_constant(false)}});
}

bool has_volatile_subquery(const ExpressionPointer& expression) {
  if (!expression->is_asynchronous) return false;
  const SubqueryFunction* function = find_subquery_function(*expression);
  return (function != nullptr && function->has_volatile_query) ||
         std::ranges::any_of(expression->arguments, has_volatile_subquery);
}

// Whether conjunct is an IN, ANY, EXISTS or NOT EXISTS. Any other subquery is a function of its arguments in every
// plan.
bool can_become_join(const Expression& conjunct) {
  if (const SubqueryFunction* function = find_subquery_function(conjunct))
    return function->kind == SubqueryKind::kAny || function->kind == SubqueryKind::kExists;
  const SubqueryFunction* negated = find_negated_subquery(conjunct);
  return negated != nullptr && negated->kind == SubqueryKind::kExists;
}

// True only if PostgreSQL's recheck sees just the row that source has produced, or none if a left join has found none.
// It may read all of a UNION ALL again. It may also compute a row that needs no table, which matters if is_nullable.
bool keeps_joined_row(const RowSource& source, bool is_nullable) {
  if (!check_stack_depth()) return false;
  if (std::holds_alternative<BaseTableSource>(source.definition)) return true;
  if (const auto* join = std::get_if<JoinSource>(&source.definition)) {
    return keeps_joined_row(*join->left, is_nullable) &&
           (join->kind == JoinKind::kSemi || keeps_joined_row(*join->right, is_nullable)) &&
           join->kind != JoinKind::kFull;
  }
  if (const QueryBlock* query = Planner::find_inlined_query(source)) {
    if (!query->is_row_by_row() || query->distinct_keys || query->limit || query->offset) return true;
    return query->source ? keeps_joined_row(*query->source, is_nullable) : !is_nullable;
  }
  if (const auto* reference = std::get_if<WithQuerySource>(&source.definition))
    return !reference->definition->query || reference->definition->requires_materialization;
  if (const auto* operation = std::get_if<SetOperationSource>(&source.definition))
    return operation->options.set_operator != SetOperator::kUnion || !operation->options.keeps_duplicates;
  if (const auto* values = std::get_if<ValuesSource>(&source.definition))
    return !is_nullable || values->rows.size() > 1;
  return !is_nullable && std::holds_alternative<FunctionSource>(source.definition);
}

class RecheckBuilder {
 public:
  explicit RecheckBuilder(const RowSource& source) : own_slots_(list_output_slots(source)) { add_source(source); }

  void add_conjuncts(const ExpressionList& conjuncts) {
    for (const ExpressionPointer& conjunct : conjuncts) {
      if (can_recheck(conjunct)) {
        steps_.push_back(replace_null_by_false(conjunct));
      } else {
        collect_slots(conjunct, restart_slots_);
      }
    }
  }

  Recheck finish_recheck() {
    Recheck recheck{make_conjunction(std::move(steps_))};
    std::ranges::set_intersection(restart_slots_, own_slots_, std::back_inserter(recheck.restart_slots));
    SlotSet slots(recheck.restart_slots.begin(), recheck.restart_slots.end());
    if (std::ranges::any_of(slots, [&](size_t slot) { return nullable_slots_.contains(slot); }))
      collect_slots(recheck.predicate, slots);
    recheck.reevaluation_slots.assign(slots.begin(), slots.end());
    return recheck;
  }

 private:
  bool can_recheck(const ExpressionPointer& conjunct) const {
    return !can_become_join(*conjunct) && !has_volatile_subquery(conjunct) && !reads_any_slot(conjunct, derived_slots_);
  }

  bool has_fixed_row(const RowSource& source, bool is_nullable) const {
    return std::ranges::none_of(source.outer_slots, [&](size_t slot) { return own_slots_.contains(slot); }) &&
           keeps_joined_row(source, is_nullable);
  }

  void add_source(const RowSource& source) {
    const auto* join = std::get_if<JoinSource>(&source.definition);
    if (join == nullptr || join->kind == JoinKind::kFull) {
      if (!has_fixed_row(source, false)) add_derived_source(source);
      return;
    }
    add_source(*join->left);
    if (join->kind == JoinKind::kLeft) {
      add_left_join(*join);
    } else if (join->kind != JoinKind::kSemi) {
      add_source(*join->right);
      add_conjuncts(split_conjuncts(join->condition));
    } else if (join->recheck_condition) {
      add_conjuncts({join->recheck_condition});
    } else {
      collect_slots(join->condition, restart_slots_);
    }
  }

  void add_left_join(const JoinSource& join) {
    const auto is_rechecked = [&](const ExpressionPointer& conjunct) { return can_recheck(conjunct); };
    if (!has_fixed_row(*join.right, true) || !std::ranges::all_of(split_conjuncts(join.condition), is_rechecked)) {
      add_derived_source(*join.right);
      collect_slots(join.condition, restart_slots_);
      return;
    }
    if (!join.condition) return;
    nullable_slots_.merge(list_output_slots(*join.right));
    ExpressionList null_assignments = {make_boolean_constant(true)};
    for (const size_t slot : list_output_slots(*join.right))
      null_assignments.push_back(make_assignment(slot, make_constant(kBooleanType, {})));
    steps_.push_back(
        make_logical_expression(ExpressionKind::kOr, {join.condition, make_conjunction(std::move(null_assignments))}));
  }

  void add_derived_source(const RowSource& source) {
    restart_slots_.insert(source.outer_slots.begin(), source.outer_slots.end());
    derived_slots_.merge(list_output_slots(source));
  }

  const SlotSet own_slots_;
  ExpressionList steps_;
  SlotSet restart_slots_;
  SlotSet nullable_slots_;  // those that steps_ can set to NULL
  SlotSet derived_slots_;   // their values are valid only while those of restart_slots_ are unchanged
};

}  // namespace

bool is_plain_table_query(const QueryBlock& query) {
  return query.source && query.source->outer_slots.empty() && query.is_row_by_row() && !query.limit && !query.offset &&
         query.with_queries.empty() && !query.is_volatile && keeps_joined_row(*query.source, true);
}

Recheck plan_recheck(const Planner& planner, const QueryBlock& query, ExpressionList conjuncts) {
  // No row had matched a NOT EXISTS, so its recheck always passes.
  for (const ExpressionPointer& conjunct : split_conjuncts(query.predicate)) {
    const SubqueryFunction* negated = find_negated_subquery(*conjunct);
    if (negated != nullptr && can_become_join(*conjunct) && is_plain_table_query(*planner.get_subquery(*negated).query))
      std::erase(conjuncts, conjunct);
  }
  RecheckBuilder builder(*query.source);
  builder.add_conjuncts(conjuncts);
  return builder.finish_recheck();
}

}  // namespace sidedb
