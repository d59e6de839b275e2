// CREATE TABLE AS.
#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/storage_hints.h"
#include "sql/executor/table_writer.h"
#include "sql/expression/constant_folding.h"
#include "sql/system/system_catalog.h"

namespace sidedb {
namespace {

Result<Table> build_definition(const DdlContext& context, const QualifiedName& name, const Plan& query,
                               ParseNodeList column_names) {
  if (column_names.size() > query.columns.size())
    return Error{ErrorCode::kSyntaxError, "too many column names were specified"};
  Table table{.id = MapId(context.get_next_id()), .name = name.name, .schema_name = name.schema_name};
  for (size_t i = 0; i < query.columns.size(); ++i) {
    Column column{.name = query.columns[i].name, .type = query.columns[i].type};
    if (i < column_names.size()) column.name = get_string(*column_names[i]);
    SIDEDB_TRY(check_column_type(column.type.id));
    SIDEDB_TRY(append_column(table, std::move(column)));
  }
  return table;
}

// Returns the number of rows.
Task<Result<uint64_t>> insert_query_rows(ExecutionContext& execution, const Plan& query,
                                         std::shared_ptr<const Table> table) {
  SessionState& session = *execution.session;
  for (const TableReference& reference : query.table_references) {
    const LockTimeoutScope timeout(session);
    SIDEDB_CO_TRY(co_await session.engine.lock_table(reference.table->id, reference.lock_mode));
  }
  for (const ExpressionPointer& expression : query.constant_checks)
    SIDEDB_CO_TRY(check_constant_subexpressions(*expression, execution));
  execution.frame.slots.resize(query.slot_count);
  execution.frame.rows.resize(query.table_references.size());
  ExpressionList values;
  for (const Column& column : table->columns)
    values.push_back(make_slot_reference(column.type, query.first_output_slot + values.size()));
  const TableReference target{table, table->name, 0, TableCodec(*table)};
  TableWriter writer(target, execution, nullptr);
  uint64_t row_count = 0;
  const auto insert_row = [&]() -> Task<Result<Flow>> {
    SIDEDB_CO_ASSIGN(RowPointer row, co_await writer.build_row(values));
    SIDEDB_CO_TRY(session.engine.write_row(table->id, session.engine.generate_hidden_key(), std::move(row)));
    ++row_count;
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await query.root->produce_rows(execution, kAllRows, insert_row));
  co_return row_count;
}

}  // namespace

Task<Result<ExecutionResult>> create_table_as(DdlContext& context, const PgQuery__CreateTableAsStmt& statement) {
  constexpr std::string_view kCommand = "CREATE TABLE AS";
  const PgQuery__IntoClause& target = *statement.into;
  if (statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) co_return make_unsupported_error("a MATERIALIZED VIEW");
  if (statement.query->node_case != PG_QUERY__NODE__NODE_SELECT_STMT)
    co_return make_unsupported_error(*statement.query);
  SIDEDB_CO_TRY(check_supported_fields(target.base, {"rel", "col_names", "options", "skip_data"}));
  SIDEDB_CO_TRY(context.get_session().check_writable(kCommand));
  SIDEDB_CO_TRY(co_await context.lock_schema());
  SIDEDB_CO_ASSIGN(const auto name, context.choose_relation_name(*target.rel, statement.if_not_exists != 0));
  if (!name) co_return ExecutionResult{kCommand};

  BindOptions options = context.get_bind_options();
  if (const TransactionProperties& transaction = context.get_session().transaction;
      has_transaction_snapshot(transaction.isolation_level)) {
    options.newest_usable_index = MapId(*transaction.snapshot_object_id);
  }
  SIDEDB_CO_ASSIGN(const auto query, plan_statement(*statement.query, *context.get_catalog(), options));
  SIDEDB_CO_TRY(get_authorization(context.get_session()).check_requirements(query->privilege_requirements));
  SIDEDB_CO_ASSIGN(Table table, build_definition(context, *name, *query, SIDEDB_NODE_LIST(target, col_names)));
  SIDEDB_CO_TRY(set_storage_options(table, SIDEDB_NODE_LIST(target, options)));
  ExecutionContext execution{.session = &context.get_session()};
  get_system_catalog(execution);  // now, so that the query does not find the new table in the system catalogs
  SIDEDB_CO_TRY(context.change_catalog(PutTable{table}));
  if (target.skip_data != 0) co_return ExecutionResult{kCommand};
  SIDEDB_CO_ASSIGN(const uint64_t row_count,
                   co_await insert_query_rows(execution, *query, context.get_table(table.get_object_id())));
  co_return ExecutionResult{"SELECT", row_count};
}

}  // namespace sidedb
