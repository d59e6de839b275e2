#include "sql/binder/query_binder.h"

#include "sql/binder/select_binder.h"

namespace sidedb {
namespace {

// Gives the targets of query consecutive slots, and returns what computes them.
std::vector<Projection> assign_output_slots(BindContext& context, BoundQuery& query) {
  query.first_output_slot = context.allocate_slots(query.targets.size());
  std::vector<Projection> projections;
  for (size_t i = 0; i < query.targets.size(); ++i) {
    ExpressionPointer& expression = query.targets[i].expression;
    query.projected_expressions.push_back(expression);
    if (expression->type.id == TypeId::kUnknown) continue;
    projections.push_back({expression, query.first_output_slot + i});
    expression = make_slot_reference(expression->type, query.first_output_slot + i);
  }
  return projections;
}

}  // namespace

Result<BoundQuery> bind_select(BindContext& context, const NameScope& scope, const PgQuery__SelectStmt& statement,
                               bool keeps_unknown_types) {
  SIDEDB_ASSIGN(const QueryBlockPointer block, bind_query(context, scope, statement, {keeps_unknown_types}));
  // PostgreSQL may never evaluate the constants of a nested query.
  for (const ExpressionPointer& expression : block->list_expressions()) context.add_constant_check(expression);
  BoundQuery query;
  for (size_t i = 0; i < block->targets.size(); ++i)
    query.targets.push_back({block->target_names[i], block->targets[i]});
  SIDEDB_ASSIGN(PlannedRows rows,
                context.get_query_state().planner.plan_query(*block, assign_output_slots(context, query)));
  query.root = std::move(rows.root);
  return query;
}

BoundQuery project_targets(BindContext& context, PlanNodePointer input, std::vector<Target> targets) {
  BoundQuery query{.targets = std::move(targets)};
  query.root = make_projection_node(std::move(input), assign_output_slots(context, query));
  return query;
}

PlanNodePointer materialize_query(BoundQuery query) {
  FrameLayout layout;
  for (size_t i = 0; i < query.targets.size(); ++i) layout.slots.push_back(query.first_output_slot + i);
  return make_sort_node(std::move(query.root), {}, std::move(layout));
}

Status resolve_target_types(BindContext& context, std::span<Target> targets) {
  for (Target& target : targets) {
    SIDEDB_ASSIGN(target.expression, context.resolve_unknown_type(target.expression));
  }
  return Ok{};
}

Result<Target*> find_key_target(std::span<Target> targets, const ParseNode& node, std::string_view clause_name,
                                absl::FunctionRef<bool(std::string_view)> is_preferred_column) {
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
    if (node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      return make_error(ErrorCode::kSyntaxError, "non-integer constant in {}", clause_name);
    }
    const int32_t position = node.a_const->ival->ival;
    if (position >= 1 && position <= std::ssize(targets)) return &targets[position - 1];
    return make_error(ErrorCode::kInvalidColumnReference, "{} position {} is not in select list", clause_name,
                      position);
  }
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF || node.column_ref->n_fields != 1 ||
      node.column_ref->fields[0]->node_case != PG_QUERY__NODE__NODE_STRING) {
    return nullptr;
  }
  const std::string_view name = get_string(*node.column_ref->fields[0]);
  if (is_preferred_column(name)) return nullptr;
  Target* match = nullptr;
  for (Target& target : targets) {
    if (target.name != name) continue;
    if (match != nullptr && !are_expressions_equal(*match->expression, *target.expression)) {
      return make_error(ErrorCode::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause_name, name);
    }
    match = &target;
  }
  return match;
}

bool are_nulls_first(const PgQuery__SortBy& sort_by) {
  return sort_by.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
             ? sort_by.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC
             : sort_by.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
}

Status check_distinct_on_order(const std::set<size_t>& distinct_keys, std::span<const size_t> sort_keys) {
  std::set<size_t> unsorted_keys = distinct_keys;
  for (const size_t key : sort_keys) {
    unsorted_keys.erase(key);
    if (unsorted_keys.empty() || distinct_keys.contains(key)) continue;
    return Error{ErrorCode::kInvalidColumnReference,
                 "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"};
  }
  return Ok{};
}

}  // namespace sidedb
