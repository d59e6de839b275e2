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
  const std::vector<Projection> outputs = assign_output_slots(context, query);
  SIDEDB_ASSIGN(PlannedRows rows, context.get_query_state().planner.plan_query(*block, outputs));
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

}  // namespace sidedb
