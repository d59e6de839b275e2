// The methods of Planner for the subqueries in expressions.
#include <algorithm>

#include "sql/planner/join_planner.h"
#include "sql/planner/predicate_analysis.h"
#include "sql/planner/recheck_planning.h"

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
  ExpressionPointer row_list_condition;  // a changed row may match another row of the list
  bool is_rechecked_with_joined_row = false;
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
  join.is_rechecked_with_joined_row = is_plain_table_query(query);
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

RowSourcePointer Planner::make_semi_join(RowSourcePointer left, SemiJoin join) {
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
  return make_row_source(JoinSource{JoinKind::kSemi, std::move(left), make_row_source(SubquerySource{keys}, columns),
                                    condition,
                                    join.is_rechecked_with_joined_row ? condition : join.row_list_condition});
}

void Planner::convert_to_semi_joins(QueryBlock& query) {
  if (!query.source) return;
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
  for (const auto& [function, query, columns] : subqueries_) {
    if (!query) continue;
    is_repeatable_ &= !query->is_volatile;
    const bool has_limit = function->kind == SubqueryKind::kExists;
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
