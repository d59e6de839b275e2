#include "scan/executor_selector.h"

#include "scan/duckdb_calls.h"
#include "sql/binder/statement_binder.h"
#include "sql/parser/expression_text.h"
#include "sql/system/system_relation.h"

namespace sidedb {

Task<Status> ExecutorSelector::prepare_query(ScanStatement& statement, SnapshotPointer snapshot) {
  SIDEDB_CO_ASSIGN(QueryDescription description, co_await choose_executor(statement, snapshot));
  statement.parameter_types = std::move(description.parameter_types);
  statement.columns = std::move(description.columns);
  statement.table_reference_count = description.table_reference_count;
  statement.tables = std::move(description.tables);
  statement.has_fallible_subquery = description.has_fallible_subquery;
  statement.has_row_order = description.has_row_order;
  statement.has_collecting_aggregate = description.has_collecting_aggregate;
  statement.returns_rows = true;
  statement.schema_version = snapshot->get_catalog().schema_version;
  co_return Ok{};
}

ExecutorSelector::PlanPointer ExecutorSelector::find_fallback_plan(ScanStatement& statement, const Catalog& catalog) {
  const Result<PlanPointer> plan = plan_for_row_executor(statement, catalog);
  return plan && (*plan)->columns == statement.columns ? *plan : nullptr;
}

Task<Result<QueryDescription>> ExecutorSelector::choose_executor(ScanStatement& statement, SnapshotPointer snapshot) {
  bool names_system_relation = false;
  visit_nodes(statement.get_node(), [&](const ParseNode& node) {
    names_system_relation |=
        node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR &&
        find_system_relation(snapshot->get_catalog(), {node.range_var->schemaname, node.range_var->relname},
                             context_.connection.get_settings().get_search_path()) != nullptr;
  });
  std::optional<Error> refusal;
  if (!names_system_relation) {
    Result<QueryDescription> translated = co_await describe_query(context_, statement, snapshot);
    if (!translated.has_error(ErrorCode::kFeatureNotSupported)) co_return translated;
    refusal = translated.get_error();
  }
  const Result<PlanPointer> plan = plan_for_row_executor(statement, snapshot->get_catalog());
  if (plan) {
    statement.plan = *plan;
    co_return QueryDescription{(*plan)->parameter_types, (*plan)->columns};
  }
  if (!refusal || !plan.has_error(ErrorCode::kUndefinedFunction)) co_return plan.get_error();
  // Only the translator has sidedb_snapshot_lsn().
  refusal->detail = fmt::format("The row executor cannot run the statement either: {}.", plan.get_error().message);
  co_return *refusal;
}

Result<ExecutorSelector::PlanPointer> ExecutorSelector::plan_for_row_executor(ScanStatement& statement,
                                                                              const Catalog& catalog) {
  const Computation computation(context_.connection.get_computation_control());
  BindOptions options{statement.time_zone, statement.parameter_types};
  options.search_path = &context_.connection.get_settings().get_search_path();
  SIDEDB_ASSIGN(PlanPointer plan, plan_statement(statement.get_node(), catalog, options));
  if (!plan->writing_command.empty()) return make_read_only_error(plan->writing_command);
  return plan;
}

bool may_be_guarded(const Error& error, const ScanStatement& statement) {
  return error.code == ErrorCode::kCardinalityViolation ||
         (statement.has_fallible_subquery && is_data_exception(error.code));
}

}  // namespace sidedb
