#include "sql/ddl/ddl_statements.h"

#include "types/key_encoding.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

// PostgreSQL's limits.
constexpr size_t kMaximumNameBytes = 63;
constexpr size_t kMaximumKeyColumns = 32;

Result<std::string_view> get_command_tag(const ParseNode& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_CREATE_STMT) return "CREATE TABLE";
  if (statement.node_case == PG_QUERY__NODE__NODE_INDEX_STMT) return "CREATE INDEX";
  if (statement.node_case == PG_QUERY__NODE__NODE_CREATE_SEQ_STMT) return "CREATE SEQUENCE";
  if (statement.node_case != PG_QUERY__NODE__NODE_DROP_STMT) return make_unsupported_error(statement);
  const PgQuery__ObjectType type = statement.drop_stmt->remove_type;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) return "DROP TABLE";
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) return "DROP INDEX";
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) return "DROP SEQUENCE";
  const std::string_view type_name =
      protobuf_c_enum_descriptor_get_value(&pg_query__object_type__descriptor, type)->name;
  return make_unsupported_error(fmt::format("DROP {}", type_name.substr(std::string_view("OBJECT_").size())));
}

Task<Status> run_statement(SessionState& session, const ParseNode& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_CREATE_STMT) return create_table(session, *statement.create_stmt);
  if (statement.node_case == PG_QUERY__NODE__NODE_INDEX_STMT) return create_index(session, *statement.index_stmt);
  if (statement.node_case == PG_QUERY__NODE__NODE_DROP_STMT) return drop_objects(session, *statement.drop_stmt);
  return create_sequence(session, *statement.create_seq_stmt);
}

void remove_last_character(std::string_view& text) { text = get_character_prefix(text, count_characters(text) - 1); }

}  // namespace

Task<Result<ExecutionResult>> execute_ddl_statement(SessionState& session, const ParseNode& statement) {
  SIDEDB_CO_ASSIGN(const std::string_view command_tag, get_command_tag(statement));
  SIDEDB_CO_TRY(session.check_writable(command_tag));
  SIDEDB_CO_TRY(co_await run_statement(session, statement));
  co_return ExecutionResult{command_tag};
}

Task<Status> lock_schema_for_ddl(SessionState& session) {
  const LockTimeoutScope timeout(session);
  co_return co_await session.engine.lock_schema();
}

// The table comes first, so that waiting for its users does not block the DDL of other tables.
Task<Result<std::shared_ptr<const Table>>> lock_table_for_ddl(
    SessionState& session, absl::FunctionRef<std::shared_ptr<const Table>(const Catalog&)> find_table) {
  const LockTimeoutScope timeout(session);
  while (true) {
    const std::shared_ptr<const Table> table = find_table(*session.engine.get_catalog());
    if (table) SIDEDB_CO_TRY(co_await session.engine.lock_table(table->id, TableLockMode::kExclusive));
    SIDEDB_CO_TRY(co_await session.engine.lock_schema());
    std::shared_ptr<const Table> current_table = find_table(*session.engine.get_catalog());
    if (!current_table || (table && current_table->id == table->id)) co_return current_table;
  }
}

Result<bool> check_name_available(SessionState& session, std::string_view name, bool if_not_exists) {
  if (!session.engine.get_catalog()->has_relation(name)) return true;
  Error error = make_error(ErrorCode::kDuplicateTable, "relation \"{}\" already exists", name);
  if (!if_not_exists) return error;
  error.message += ", skipping";
  session.connection.send_notice(Severity::kNotice, error);
  return false;
}

std::string generate_relation_name(const Catalog& catalog, std::string_view table_name, std::string_view column_names,
                                   std::string_view suffix) {
  for (size_t attempt = 0;;) {
    std::string name = fmt::format("{}{}{}_{}{}", table_name, column_names.empty() ? "" : "_", column_names, suffix,
                                   attempt == 0 ? "" : std::to_string(attempt));
    if (name.size() > kMaximumNameBytes) {
      remove_last_character(table_name.size() > column_names.size() ? table_name : column_names);
    } else if (catalog.has_relation(name)) {
      ++attempt;
    } else {
      return name;
    }
  }
}

Status append_key_column(std::vector<KeyColumn>& key, const Column& column, bool is_descending) {
  if (!is_key_type(column.type.id)) {
    return make_unsupported_error(fmt::format("a key or index on type {}", format_type_name(column.type.id)));
  }
  if (key.size() == kMaximumKeyColumns) {
    return make_error(ErrorCode::kTooManyColumns, "cannot use more than {} columns in an index", kMaximumKeyColumns);
  }
  key.push_back({column.id, !column.is_not_null, is_descending});
  return Ok{};
}

int64_t get_integer_maximum(TypeId type) {
  return std::numeric_limits<int64_t>::max() >> (64 - 8 * get_type_size(type));
}

}  // namespace sidedb
