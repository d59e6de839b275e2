// The methods of Planner that recheck a subquery which PostgreSQL plans as a semi join. That recheck sees only the rows
// that the old version of the locked row had joined. So a copy of the subquery searches for rows that match both
// versions.
#include <algorithm>

#include "sql/planner/planner.h"
#include "sql/planner/recheck_predicate.h"

namespace sidedb {
namespace {

bool reads_changed_slot(const SlotSet& slots, std::span<const Projection> new_values) {
  return std::ranges::any_of(new_values, [&](const Projection& value) { return slots.contains(value.slot); });
}

bool is_merged_subquery(const SubqueryFunction& function, const QueryBlock& query) {
  return function.kind == SubqueryKind::kExists || is_mergeable_query(query);
}

// copy_joined_source() cannot evaluate such a join for two versions at once.
bool has_correlated_outer_join(const RowSource& source) {
  if (source.outer_slots.empty()) return false;
  if (const auto* join = std::get_if<JoinSource>(&source.definition)) {
    return join->kind == JoinKind::kLeft || join->kind == JoinKind::kFull || has_correlated_outer_join(*join->left) ||
           has_correlated_outer_join(*join->right);
  }
  const QueryBlock* query = find_simple_subquery(source);
  return query != nullptr && query->source && has_correlated_outer_join(*query->source);
}

// condition, and a copy of each of its conjuncts that reads new_values instead. condition may be null.
ExpressionPointer copy_joined_condition(const ExpressionPointer& condition, std::span<const Projection> new_values) {
  ExpressionList conjuncts;
  for (const ExpressionPointer& conjunct : split_conjuncts(condition)) {
    conjuncts.push_back(conjunct);
    if (ExpressionPointer copy = inline_projections(conjunct, new_values); copy != conjunct)
      conjuncts.push_back(std::move(copy));
  }
  return make_conjunction(std::move(conjuncts));
}

}  // namespace

ExpressionPointer Planner::restrict_to_joined_rows(const ExpressionPointer& recheck,
                                                   std::vector<Projection>& old_values) {
  const auto save_slot = [&](const Expression& node) -> ExpressionPointer {
    if (node.kind != ExpressionKind::kSlot) return nullptr;
    old_values.push_back({make_slot_reference(node.type, node.index), allocate_slot()});
    return make_slot_reference(node.type, old_values.back().slot);
  };
  return replace_subexpressions(recheck, [&](const Expression& call) -> ExpressionPointer {
    const SubqueryFunction* function = find_subquery_function(call);
    if (function == nullptr || !function->is_join_in_postgres) return nullptr;
    ExpressionList old_arguments;
    for (const ExpressionPointer& argument : call.arguments)
      old_arguments.push_back(replace_subexpressions(argument, save_slot));
    const QueryBlock& query = *get_subquery(*function).query;
    if (query.source && is_merged_subquery(*function, query) &&
        (contains_merged_union(*query.source) || has_correlated_outer_join(*query.source)))
      return copy_union_subquery(*function, old_arguments, call.arguments);
    return copy_joined_subquery(*function, std::move(old_arguments), call.arguments);
  });
}

ExpressionPointer Planner::copy_joined_subquery(const SubqueryFunction& original, ExpressionList old_arguments,
                                                const ExpressionList& new_arguments) {
  // The copy takes the old arguments in the slots of the original, and then the new ones.
  const auto function = std::make_shared<SubqueryFunction>(original.kind);
  function->result_type = original.result_type;
  function->is_correlated = original.is_correlated;
  function->argument_slots = original.argument_slots;
  std::vector<Projection> new_values;
  for (size_t i = 0; i < new_arguments.size(); ++i) {
    const size_t slot = function->argument_slots.emplace_back(allocate_slot());
    new_values.push_back({make_slot_reference(new_arguments[i]->type, slot), original.argument_slots[i]});
  }
  BoundSubquery subquery = get_subquery(original);
  subquery.function = function.get();
  if (is_merged_subquery(original, *subquery.query))
    subquery.query = copy_joined_query(*subquery.query, subquery.columns, new_values);
  if (original.kind == SubqueryKind::kAny) function->results = {copy_joined_condition(original.results[0], new_values)};
  add_subquery(std::move(subquery));
  plan_.subqueries.push_back(function);
  old_arguments.insert(old_arguments.end(), new_arguments.begin(), new_arguments.end());
  return make_call(*function, std::move(old_arguments));
}

QueryBlockPointer Planner::copy_joined_query(const QueryBlock& query, ExpressionList& columns,
                                             std::vector<Projection>& new_values) {
  auto copy = std::make_shared<QueryBlock>(query);
  for (const Projection& value : new_values) {
    if (query.outer_slots.contains(value.slot)) collect_slots(value.expression, copy->outer_slots);
  }
  if (query.source) copy->source = copy_joined_source(query.source, new_values);
  copy->predicate = copy_joined_condition(query.predicate, new_values);
  for (size_t i = 0, column_count = columns.size(); i < column_count; ++i) {
    const ExpressionPointer target = inline_projections(query.targets[i], new_values);
    if (target == query.targets[i] || !referenced_slots_.contains(columns[i]->index)) continue;
    copy->targets.push_back(target);
    copy->target_names.emplace_back();
    mark_referenced(columns.emplace_back(make_slot_reference(columns[i]->type, allocate_slot())));
    new_values.push_back({columns.back(), columns[i]->index});
  }
  return copy;
}

RowSourcePointer Planner::copy_joined_source(const RowSourcePointer& source, std::vector<Projection>& new_values) {
  if (!reads_changed_slot(source->outer_slots, new_values)) return source;
  if (const auto* join = std::get_if<JoinSource>(&source->definition)) {
    JoinSource copy = *join;
    copy.left = copy_joined_source(join->left, new_values);
    copy.right = copy_joined_source(join->right, new_values);
    copy.condition = join->row_list_condition
                         ? make_conjunction({join->condition, inline_projections(join->row_list_condition, new_values)})
                         : copy_joined_condition(join->condition, new_values);
    return make_row_source(std::move(copy));
  }
  QueryBlock values_query;
  const QueryBlock* query = find_simple_subquery(*source);
  if (const ExpressionList* values = find_simple_values(*source)) {
    values_query.targets = *values;
    values_query.target_names.resize(values->size());
    values_query.outer_slots = source->outer_slots;
    query = &values_query;
  }
  if (query == nullptr) return source;  // PostgreSQL keeps a copy of the row that it had produced
  ExpressionList columns = source->columns;
  QueryBlockPointer copy = copy_joined_query(*query, columns, new_values);
  return make_row_source(SubquerySource{std::move(copy)}, std::move(columns));
}

}  // namespace sidedb
