// CREATE and DROP of tables, indexes and sequences. They are part of the session's open transaction.
#pragma once

#include <absl/functional/function_ref.h>

#include "sql/executor/execution_context.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

// Any other statement is kFeatureNotSupported.
Task<Result<ExecutionResult>> execute_ddl_statement(SessionState& session, const ParseNode& statement);

Task<Status> create_table(SessionState& session, const PgQuery__CreateStmt& statement);
Task<Status> create_index(SessionState& session, const PgQuery__IndexStmt& statement);
Task<Status> create_sequence(SessionState& session, const PgQuery__CreateSeqStmt& statement);
Task<Status> drop_objects(SessionState& session, const PgQuery__DropStmt& statement);

Task<Status> lock_schema_for_ddl(SessionState& session);
// Locks the table that find_table returns exclusively, then the schema, and returns the table's definition under those
// locks. Returns null, with the schema locked, if find_table does.
Task<Result<std::shared_ptr<const Table>>> lock_table_for_ddl(
    SessionState& session, absl::FunctionRef<std::shared_ptr<const Table>(const Catalog&)> find_table);

// Returns false, after a notice, if name is taken and if_not_exists is set; kDuplicateTable if it is not.
Result<bool> check_name_available(SessionState& session, std::string_view name, bool if_not_exists);

// An unused name as PostgreSQL chooses it, such as "orders_customer_id_idx". column_names may be empty.
std::string generate_relation_name(const Catalog& catalog, std::string_view table_name, std::string_view column_names,
                                   std::string_view suffix);

// Appends column to the columns of a primary key or an index.
Status append_key_column(std::vector<KeyColumn>& key, const Column& column, bool is_descending);

// The greatest value of an integer type.
int64_t get_integer_maximum(TypeId type);

}  // namespace sidedb
