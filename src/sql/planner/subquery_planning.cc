// The methods of Planner for the subqueries in expressions.
#include <algorithm>

#include "sql/planner/join_planner.h"
#include "sql/planner/predicate_analysis.h"
#include "sql/planner/recheck_predicate.h"

namespace sidedb {
namespace {

// nullopt unless each of conjuncts is such an equality.
std::optional<std::vector<HashEquality>> match_hash_equalities(const ExpressionList& conjuncts,
                                                               const SlotSet& hashed_slots) {
  std::vector<HashEquality> equalities;
  for (const ExpressionPointer& conjunct : conjuncts) {
    std::optional<HashEquality> equality = match_hash_equality(*conjunct, hashed_slots);
    if (!equality) return std::nullopt;
    equalities.push_back(*std::move(equality));
  }
  return equalities;
}

}  // namespace

const BoundSubquery& Planner::get_subquery(const SubqueryFunction& function) const {
  return *std::ranges::find(subqueries_, &function, &BoundSubquery::function);
}

struct Planner::SemiJoin {
  RowSourcePointer source;
  ExpressionList conjuncts;  // of source alone
  std::vector<HashEquality> equalities;
  ExpressionPointer row_list_condition;
  bool is_rechecked_with_all_rows = false;
};

std::optional<Planner::SemiJoin> Planner::match_subquery_semi_join(const Expression& conjunct) {
  const SubqueryFunction* function = find_subquery_function(conjunct);
  if (function == nullptr) return std::nullopt;
  std::vector<Projection> arguments;
  for (size_t i = 0; i < conjunct.arguments.size(); ++i) {
    if (conjunct.arguments[i]->volatility == Volatility::kVolatile) return std::nullopt;
    arguments.push_back({conjunct.arguments[i], function->argument_slots[i]});
  }
  BoundSubquery& subquery = *std::ranges::find(subqueries_, function, &BoundSubquery::function);
  const QueryBlock& query = *subquery.query;
  SemiJoin join;
  ExpressionList conditions;
  if (function->kind == SubqueryKind::kAny && !function->is_correlated) {
    join.source = make_row_source(SubquerySource{subquery.query}, subquery.columns);
    conditions = split_conjuncts(function->results[0]);
  } else if (function->kind == SubqueryKind::kExists && query.source && query.source->outer_slots.empty() &&
             query.is_row_by_row() && !query.limit && !query.offset && !query.is_volatile &&
             !query.execution_count_slot) {
    join.source = query.source;
    for (const ExpressionPointer& condition : split_conjuncts(query.predicate)) {
      (reads_any_slot(condition, query.outer_slots) ? conditions : join.conjuncts).push_back(condition);
    }
  }
  if (conditions.empty()) return std::nullopt;
  auto equalities = match_hash_equalities(conditions, list_output_slots(*join.source));
  if (!equalities) return std::nullopt;
  for (HashEquality& equality : *equalities) equality.probe = inline_projections(equality.probe, arguments);
  join.equalities = *std::move(equalities);
  join.is_rechecked_with_all_rows = !function->is_join_in_postgres && !query.is_volatile;
  subquery.query = nullptr;
  return join;
}

// "(a, b) IN ((1, 2), (3, 4))" is bound as "a = 1 AND b = 2 OR a = 3 AND b = 4".
std::optional<Planner::SemiJoin> Planner::match_row_list_semi_join(const Expression& conjunct) {
  if (conjunct.kind != ExpressionKind::kOr || conjunct.arguments[0]->kind != ExpressionKind::kAnd) return std::nullopt;
  const SlotSet slots = list_slots(conjunct.arguments);
  std::vector<HashEquality> first_row;
  ValuesSource values;
  for (const ExpressionPointer& alternative : conjunct.arguments) {
    const auto row = match_hash_equalities(split_conjuncts(alternative), slots);
    if (!row) return std::nullopt;
    if (first_row.empty()) first_row = *row;
    const auto have_same_column = [](const HashEquality& left, const HashEquality& right) {
      return left.key->kind == ExpressionKind::kSlot && are_expressions_equal(*left.key, *right.key) &&
             left.probe->type.id == right.probe->type.id;
    };
    if (!std::ranges::equal(first_row, *row, have_same_column)) return std::nullopt;
    std::ranges::transform(*row, std::back_inserter(values.rows.emplace_back()), &HashEquality::probe);
  }
  SemiJoin join;
  ExpressionList columns;
  for (const HashEquality& equality : first_row) {
    columns.push_back(make_slot_reference({equality.probe->type.id}, allocate_slot()));
    join.equalities.push_back({columns.back(), equality.key, equality.function});
  }
  join.source = make_row_source(std::move(values), std::move(columns));
  return join;
}

ExpressionPointer Planner::make_existence_test(const SemiJoin& join) {
  const auto query = std::make_shared<QueryBlock>(QueryBlock{.source = join.source});
  ExpressionList conjuncts = join.conjuncts;
  std::vector<Projection> arguments;
  for (const HashEquality& equality : join.equalities) {
    const size_t slot = arguments.emplace_back(equality.probe, allocate_slot()).slot;
    conjuncts.push_back(make_call(*equality.function, {make_slot_reference(equality.probe->type, slot), equality.key}));
  }
  query->predicate = make_conjunction(std::move(conjuncts));
  SubqueryFunction test(SubqueryKind::kExists);
  test.is_join_in_postgres = !join.is_rechecked_with_all_rows;
  return make_recheck_call(std::move(test), query, arguments);
}

RowSourcePointer Planner::make_semi_join(RowSourcePointer left, SemiJoin join) {
  const bool has_joined_union =
      !join.is_rechecked_with_all_rows && !join.source->is_volatile && contains_merged_union(*join.source);
  const ExpressionPointer existence_test =
      join.is_rechecked_with_all_rows || has_joined_union ? make_existence_test(join) : nullptr;
  auto keys = std::make_shared<QueryBlock>();
  keys->source = join.source;
  keys->predicate = make_conjunction(std::move(join.conjuncts));
  keys->is_volatile = join.source->is_volatile;
  keys->distinct_keys.emplace();
  ExpressionList columns;
  ExpressionList conditions;
  for (const auto& [key, probe, function] : join.equalities) {
    const size_t slot = keys->key_projections.emplace_back(key, allocate_slot()).slot;
    keys->distinct_keys->push_back({slot, key->type.id});
    keys->targets.push_back(make_slot_reference(key->type, slot));
    mark_referenced(columns.emplace_back(make_slot_reference(key->type, allocate_slot())));
    conditions.push_back(make_call(*function, {probe, columns.back()}));
  }
  const ExpressionPointer condition = make_conjunction(std::move(conditions));
  JoinSource source{JoinKind::kSemi, std::move(left), make_row_source(SubquerySource{keys}, columns), condition,
                    std::move(join.row_list_condition)};
  if (existence_test) {
    (has_joined_union ? source.joined_union_condition : source.row_list_condition) =
        make_logical_expression(ExpressionKind::kOr, {condition, existence_test});
  }
  return make_row_source(std::move(source));
}

void Planner::mark_joined_subqueries(const RowSource& source, const ExpressionPointer& predicate) const {
  const auto* join = std::get_if<JoinSource>(&source.definition);
  ExpressionList conjuncts = split_conjuncts(predicate);
  if (join != nullptr && join->kind == JoinKind::kInner)
    std::ranges::move(split_conjuncts(join->condition), std::back_inserter(conjuncts));
  for (const ExpressionPointer& conjunct : conjuncts) {
    const SubqueryFunction* function = find_negated_subquery(*conjunct);
    if (function == nullptr || function->kind != SubqueryKind::kExists) function = find_subquery_function(*conjunct);
    if (function == nullptr) continue;
    const BoundSubquery& subquery = get_subquery(*function);
    subquery.function->is_join_in_postgres = is_planned_as_join(subquery, conjunct, list_output_slots(source));
  }
  if (join == nullptr) return;
  mark_joined_subqueries(*join->left, nullptr);
  mark_joined_subqueries(*join->right, nullptr);
}

void Planner::convert_to_semi_joins(QueryBlock& query) {
  if (!query.source) return;
  mark_joined_subqueries(*query.source, query.predicate);
  ExpressionList conjuncts = split_conjuncts(query.predicate);
  const auto convert_conjunct = [&](const ExpressionPointer& conjunct) {
    if (query.source->relation_count == kMaximumJoinedRelations) return false;
    std::optional<SemiJoin> join = match_subquery_semi_join(*conjunct);
    if (!join) {
      join = match_row_list_semi_join(*conjunct);
      if (join) join->row_list_condition = conjunct;
    }
    if (join) query.source = make_semi_join(query.source, *join);
    return join.has_value();
  };
  if (std::erase_if(conjuncts, convert_conjunct) == 0) return;
  query.predicate = make_conjunction(std::move(conjuncts));
}

Status Planner::plan_subqueries() {
  for (size_t index = 0; index < subqueries_.size();) {  // planning a lock may add subqueries
    const auto [function, query, columns] = subqueries_[index++];
    if (!query) continue;
    if (function->is_recheck && std::ranges::none_of(plan_.table_references, &TableReference::are_rows_locked))
      continue;
    // With a limit, a recheck would scan a table again for each changed row, instead of buffering it.
    const bool has_limit = function->kind == SubqueryKind::kExists && !function->is_recheck;
    SIDEDB_ASSIGN(PlannedRows rows, plan_subquery(*query, columns, {.has_limit = has_limit}));
    rows.root = describe_node(std::move(rows.root), 1, function->is_correlated ? "SubPlan" : "InitPlan");
    FrameLayout layout;
    for (const ExpressionPointer& column : columns) layout.slots.push_back(column->index);
    ExpressionList equalities;
    if (function->kind == SubqueryKind::kAny && !function->is_correlated)
      equalities = split_conjuncts(function->results[0]);
    if (!match_hash_equalities(equalities, list_slots(columns))) equalities.clear();
    HashedRows hashed = hash_rows(std::move(rows.root), std::move(layout), equalities);
    function->rows = std::move(hashed.rows);
    function->first_scan = rows.first_scan;
    if (function->kind == SubqueryKind::kExists && query->is_row_by_row()) function->first_scan.expected_row_count = 1;
    function->probes = std::move(hashed.probes);
  }
  return Ok{};
}

}  // namespace sidedb
