#include <algorithm>

#include "sql/binder/bind_context.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/executor/scan_node.h"
#include "sql/executor/table_writer.h"

namespace sidedb {
namespace {

Result<Index> build_index_definition(const Catalog& catalog, const Table& table, const PgQuery__IndexStmt& statement) {
  Index index{MapId(catalog.last_object_id + 1), statement.idxname};
  std::string column_names;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, index_params)) {
    const PgQuery__IndexElem& element = *node->index_elem;
    SIDEDB_TRY(check_supported_fields(element.base, {"name", "ordering"}));
    SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table, element.name));
    SIDEDB_TRY(append_key_column(index.columns, table.columns[column_index],
                                 element.ordering == PG_QUERY__SORT_BY_DIR__SORTBY_DESC));
    column_names += fmt::format("{}{}", column_names.empty() ? "" : "_", element.name);
  }
  if (index.name.empty()) index.name = generate_relation_name(catalog, table.name, column_names, "idx");
  return index;
}

// Writes the entries of the table's last index.
Task<Status> fill_index(SessionState& session, std::shared_ptr<const Table> table) {
  const TableReference reference{table, table->name, 0, TableCodec(*table)};
  ExecutionContext context{.session = &session};
  context.frame.rows.resize(1);
  const auto write_entry = [&]() -> Task<Result<Flow>> {
    const KeyedRow& row = context.frame.rows[0];
    CellList cells;
    SIDEDB_CO_TRY(reference.decode_row(*row.row, cells));
    std::string key;
    SIDEDB_CO_TRY(reference.codec.append_index_key(key, table->indexes.size() - 1, cells, row.key));
    SIDEDB_CO_TRY(session.engine.write_row(table->indexes.back().id, key, RowPointer("")));
    co_return Flow::kContinue;
  };
  const PlanNodePointer scan = make_scan_node(reference, {});
  const Status status = co_await scan->produce_rows(context, kAllRows, write_entry);
  if (context.examined_row_count <= session.settings.statement_row_budget) co_return status;
  co_return make_error(
      ErrorCode::kProgramLimitExceeded,
      "CREATE INDEX exceeds the primary's row budget of {} rows; create the index before loading \"{}\"",
      session.settings.statement_row_budget, table->name);
}

}  // namespace

Task<Status> create_index(SessionState& session, const PgQuery__IndexStmt& statement) {
  SIDEDB_CO_TRY(check_supported_fields(statement.base,
                                       {"idxname", "relation", "access_method", "index_params", "if_not_exists"}));
  if (std::string_view(statement.access_method) != "btree") {
    co_return make_unsupported_error(fmt::format("index access method \"{}\"", statement.access_method));
  }
  SIDEDB_CO_ASSIGN(const std::string_view table_name, get_relation_name(*statement.relation));
  const auto find_table = [&](const Catalog& catalog) { return catalog.find_table(table_name); };
  SIDEDB_CO_TRY(co_await lock_table_for_ddl(session, find_table));
  const CatalogPointer catalog = session.engine.get_catalog();
  SIDEDB_CO_ASSIGN(const auto old_table, resolve_table_name(*catalog, table_name));
  SIDEDB_CO_ASSIGN(Index index, build_index_definition(*catalog, *old_table, statement));
  SIDEDB_CO_ASSIGN(const bool is_available, check_name_available(session, index.name, statement.if_not_exists != 0));
  if (!is_available) co_return Ok{};

  // A snapshot from before the lock may lack rows that need entries.
  const TransactionProperties& transaction = session.transaction;
  if (transaction.isolation_level == IsolationLevel::kRepeatableRead && transaction.snapshot_object_id &&
      std::ranges::count(transaction.created_tables, old_table->id) == 0) {
    co_return make_unsupported_error(
        "CREATE INDEX on an existing table after the first statement of a REPEATABLE READ transaction");
  }
  session.begin_statement();
  auto table = std::make_shared<Table>(*old_table);
  table->indexes.push_back(std::move(index));
  SIDEDB_CO_TRY(session.engine.change_catalog(PutTable{*table}));
  co_return co_await fill_index(session, table);
}

}  // namespace sidedb
