#include "sql/binder/statement_binder.h"

#include <algorithm>

#include "sql/binder/assignment_binder.h"
#include "sql/binder/insert_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/executor/modification_nodes.h"

namespace sidedb {
namespace {

void set_result(Plan& plan, BoundQuery query) {
  plan.root = std::move(query.root);
  plan.first_output_slot = query.first_output_slot;
  for (Target& target : query.targets) plan.columns.push_back({std::move(target.name), target.expression->type});
}

Status plan_select(BindContext& context, const PgQuery__SelectStmt& statement) {
  SIDEDB_ASSIGN(BoundQuery query, bind_select(context, statement, false));
  Plan& plan = context.get_plan();
  plan.command_tag = "SELECT";
  plan.returns_rows = true;
  set_result(plan, std::move(query));
  return Ok{};
}

Status finish_modification(BindContext& context, std::string_view command_tag, PlanNodePointer root,
                           TableReference& target, ParseNodeList returning_list,
                           const ExpressionPointer& predicate = nullptr) {
  SIDEDB_ASSIGN(std::vector<Target> targets, bind_target_list(context, {"RETURNING", {&target}}, returning_list));
  SIDEDB_TRY(resolve_target_types(context, targets));
  target.returns_written_rows = !targets.empty();
  for (const Target& returned : targets) context.add_constant_check(returned.expression);
  context.add_constant_check(predicate);
  Plan& plan = context.get_plan();
  plan.command_tag = command_tag;
  plan.writing_command = command_tag.substr(0, command_tag.find(' '));
  plan.returns_rows = !returning_list.empty();
  set_result(plan, project_targets(context, std::move(root), std::move(targets)));
  return Ok{};
}

// Locks all matching rows before it produces the first, so that no row that the statement writes is found again.
PlanNodePointer plan_locked_rows(BindContext& context, TableReference& target, const ExpressionPointer& predicate) {
  TableScan scan = plan_table_scan(context, target, {predicate});
  PlanNodePointer root = make_lock_node(std::move(scan.root), target, predicate, LockConflictAction::kWait);
  if (scan.is_single_key) return root;
  return make_sort_node(std::move(root), {});
}

Status plan_insert(BindContext& context, const PgQuery__InsertStmt& statement) {
  SIDEDB_TRY(check_supported_fields(statement.base,
                                    {"relation", "cols", "select_stmt", "on_conflict_clause", "returning_list"}));
  SIDEDB_ASSIGN(TableReference* const target, context.add_table_reference(*statement.relation));
  SIDEDB_ASSIGN(PlanNodePointer root, bind_insert(context, statement, *target));
  return finish_modification(context, "INSERT 0", std::move(root), *target,
                             SIDEDB_NODE_LIST(statement, returning_list));
}

Status plan_update(BindContext& context, const PgQuery__UpdateStmt& statement) {
  SIDEDB_TRY(check_supported_fields(statement.base, {"relation", "target_list", "where_clause", "returning_list"}));
  SIDEDB_ASSIGN(TableReference* const target, context.add_table_reference(*statement.relation));
  SIDEDB_ASSIGN(const ExpressionPointer predicate,
                ExpressionBinder(context, {"WHERE", {target}}).bind_predicate(statement.where_clause));
  PlanNodePointer input = plan_locked_rows(context, *target, predicate);
  SIDEDB_ASSIGN(RowAssignments assignments, bind_assignments(context, {"UPDATE", {target}}, *target->table,
                                                             SIDEDB_NODE_LIST(statement, target_list)));
  return finish_modification(context, "UPDATE", make_update_node(std::move(input), *target, std::move(assignments)),
                             *target, SIDEDB_NODE_LIST(statement, returning_list), predicate);
}

Status plan_delete(BindContext& context, const PgQuery__DeleteStmt& statement) {
  SIDEDB_TRY(check_supported_fields(statement.base, {"relation", "where_clause", "returning_list"}));
  SIDEDB_ASSIGN(TableReference* const target, context.add_table_reference(*statement.relation));
  SIDEDB_ASSIGN(const ExpressionPointer predicate,
                ExpressionBinder(context, {"WHERE", {target}}).bind_predicate(statement.where_clause));
  PlanNodePointer input = plan_locked_rows(context, *target, predicate);
  return finish_modification(context, "DELETE", make_delete_node(std::move(input), *target), *target,
                             SIDEDB_NODE_LIST(statement, returning_list), predicate);
}

Status fill_plan(BindContext& context, const ParseNode& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_INSERT_STMT) return plan_insert(context, *statement.insert_stmt);
  if (statement.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT) return plan_update(context, *statement.update_stmt);
  if (statement.node_case == PG_QUERY__NODE__NODE_DELETE_STMT) return plan_delete(context, *statement.delete_stmt);
  return plan_select(context, *statement.select_stmt);
}

}  // namespace

bool is_plannable_statement(const ParseNode& statement) {
  return statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_DELETE_STMT;
}

Result<std::shared_ptr<const Plan>> plan_statement(const ParseNode& statement, const Catalog& catalog,
                                                   const BindOptions& options) {
  auto plan = std::make_shared<Plan>();
  BindContext context(catalog, options, *plan);
  SIDEDB_TRY(fill_plan(context, statement));
  SIDEDB_TRY(context.check_parameter_types());
  return plan;
}

}  // namespace sidedb
