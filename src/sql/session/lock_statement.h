// LOCK TABLE on the primary.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

// Succeeds if the current user has a privilege on relation that allows a lock in mode.
Status check_may_lock(const SessionAuthorization& authorization, const Catalog& catalog,
                      const CatalogRelation& relation, TableLockMode mode);

// Returns the definition that the table has once it is locked.
Task<Result<std::shared_ptr<const Table>>> lock_table_by_name(SessionState& session, const PgQuery__RangeVar& relation,
                                                              TableLockMode mode,
                                                              LockWaitPolicy policy = LockWaitPolicy::kWait);

TableLockMode get_lock_mode(const PgQuery__LockStmt& statement);

// Takes no snapshot, so a transaction that starts with it sees everything committed before its locks.
Task<Result<ExecutionResult>> execute_lock_statement(SessionState& session, const PgQuery__LockStmt& statement);

}  // namespace sidedb
