#include "sql/binder/query_binder.h"

#include "pgwire/result_limits.h"
#include "sql/parser/column_name.h"

namespace sidedb {

Result<std::vector<Target>> bind_target_list(BindContext& context, const Scope& scope, ParseNodeList nodes) {
  ExpressionBinder binder(context, scope);
  std::vector<Target> targets;
  for (const ParseNode* node : nodes) {
    const PgQuery__ResTarget& target = *node->res_target;
    if (is_star(*target.val)) {
      SIDEDB_ASSIGN(const auto references, binder.resolve_qualifier(*target.val->column_ref));
      if (references.empty()) return Error{ErrorCode::kSyntaxError, "SELECT * with no tables specified is not valid"};
      for (TableReference* reference : references) {
        const std::vector<Column>& columns = reference->table->columns;
        for (size_t i = 0; i < columns.size(); ++i)
          targets.push_back({columns[i].name, context.bind_column(*reference, i)});
      }
    } else {
      SIDEDB_ASSIGN(ExpressionPointer expression, binder.bind_expression(*target.val));
      targets.push_back({*target.name == '\0' ? choose_column_name(*target.val) : target.name, std::move(expression)});
    }
    SIDEDB_TRY(check_result_column_count(targets.size()));
  }
  return targets;
}

Status resolve_target_types(BindContext& context, std::span<Target> targets) {
  for (Target& target : targets) {
    SIDEDB_ASSIGN(target.expression, context.resolve_unknown_type(target.expression));
  }
  return Ok{};
}

BoundQuery project_targets(BindContext& context, PlanNodePointer input, std::vector<Target> targets) {
  const size_t first_slot = context.allocate_slots(targets.size());
  std::vector<Projection> projections;
  for (size_t i = 0; i < targets.size(); ++i) {
    ExpressionPointer& expression = targets[i].expression;
    if (expression->type.id == TypeId::kUnknown) continue;
    projections.push_back({expression, first_slot + i});
    expression = make_slot_reference(expression->type, first_slot + i);
  }
  return {make_projection_node(std::move(input), std::move(projections)), std::move(targets), first_slot};
}

TableScan plan_table_scan(BindContext& context, const TableReference& reference, AccessRequest request) {
  request.newest_usable_index = context.get_options().newest_usable_index;
  AccessPath path = choose_access_path(reference, request);
  Plan& plan = context.get_plan();
  if (const std::optional<size_t> position = path.search.index_position) {
    plan.newest_scanned_index = std::max(plan.newest_scanned_index, reference.table->indexes[*position].id);
  }
  const bool is_single_key = path.search.is_single_key();
  if (is_single_key) plan.add_key_prefetch(reference.table->id, path.search.equalities);
  return {make_filter_node(make_scan_node(reference, std::move(path.search)), std::move(path.residual_predicate)),
          path.provides_order, is_single_key};
}

}  // namespace sidedb
