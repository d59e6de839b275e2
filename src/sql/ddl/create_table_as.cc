// CREATE TABLE AS.
#include "sql/binder/statement_binder.h"
#include "sql/binder/variable_resolver.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/materialized_views.h"
#include "sql/ddl/query_result_table.h"
#include "sql/ddl/storage_hints.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/parser/expression_text.h"

namespace sidedb {
namespace {

Result<Table> build_definition(const DdlContext& context, const QualifiedName& name, const Plan& query,
                               ParseNodeList column_names) {
  if (column_names.size() > query.columns.size())
    return Error{ErrorCode::kSyntaxError, "too many column names were specified"};
  Table table{.id = MapId(context.allocate_ids()), .name = name.name, .schema_name = name.schema_name};
  for (size_t i = 0; i < query.columns.size(); ++i) {
    Column column{.name = query.columns[i].name, .type = query.columns[i].type};
    if (i < column_names.size()) column.name = get_string(*column_names[i]);
    SIDEDB_TRY(check_column_type(column.type.id));
    SIDEDB_TRY(append_column(table, std::move(column)));
  }
  return table;
}

}  // namespace

Result<std::optional<std::vector<TypeId>>> infer_ddl_parameter_types(SessionState& session, const ParseNode& statement,
                                                                     std::span<const TypeId> declared_types) {
  const bool creates_table = statement.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT &&
                             statement.create_table_as_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  ParseNode query = creates_table ? *statement.create_table_as_stmt->query : statement;
  if (query.node_case != PG_QUERY__NODE__NODE_SELECT_STMT) return {std::nullopt};
  const Computation computation(session.control);
  bool has_parameter = !declared_types.empty();
  visit_nodes(query, [&](const ParseNode& node) { has_parameter |= node.node_case == PG_QUERY__NODE__NODE_PARAM_REF; });
  if (!has_parameter) return {std::nullopt};
  PgQuery__SelectStmt select = *query.select_stmt;
  select.into_clause = nullptr;
  query.select_stmt = &select;
  BindOptions options{session.connection.get_settings().get_time_zone(), declared_types};
  options.search_path = &session.connection.get_settings().get_search_path();
  SIDEDB_ASSIGN(const auto plan, plan_statement(query, *session.engine.get_catalog(), options));
  return {plan->parameter_types};
}

Task<Result<ExecutionResult>> create_table_as(DdlContext& context, const PgQuery__CreateTableAsStmt& statement,
                                              std::string_view statement_text, const QueryArguments& arguments) {
  constexpr std::string_view kCommand = "CREATE TABLE AS";
  const PgQuery__IntoClause& target = *statement.into;
  if (statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
    co_return co_await create_materialized_view(context, statement, statement_text);
  if (statement.query->node_case != PG_QUERY__NODE__NODE_SELECT_STMT)
    co_return make_unsupported_error(*statement.query);
  SIDEDB_CO_TRY(check_supported_fields(target.base, {"rel", "col_names", "options", "skip_data", "on_commit"}));
  SIDEDB_CO_TRY(context.get_session().check_writable(kCommand));
  SIDEDB_CO_TRY(co_await context.lock_schema_for(*target.rel));
  SIDEDB_CO_ASSIGN(const auto name, context.choose_relation_name(*target.rel, statement.if_not_exists != 0));
  if (!name) co_return ExecutionResult{kCommand};

  SIDEDB_CO_ASSIGN(const auto query, co_await plan_source_query(context, *statement.query, arguments));
  // Scan workers could not bind it.
  if (arguments.variables != nullptr && arguments.variables->has_bound_variables()) statement_text = {};
  SIDEDB_CO_ASSIGN(Table table, build_definition(context, *name, *query, SIDEDB_NODE_LIST(target, col_names)));
  SIDEDB_CO_TRY(set_persistence(context, table, *target.rel, target.on_commit));
  SIDEDB_CO_TRY(set_storage_options(table, SIDEDB_NODE_LIST(target, options)));
  if (target.skip_data != 0) {
    SIDEDB_CO_TRY(context.change_catalog(PutTable{std::move(table)}));
    co_return ExecutionResult{kCommand};
  }
  SIDEDB_CO_ASSIGN(const uint64_t row_count, co_await store_query_result(context, std::move(table), *query,
                                                                         statement_text, arguments.parameter_values));
  co_return ExecutionResult{"SELECT", row_count};
}

}  // namespace sidedb
