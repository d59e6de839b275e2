// COPY FROM STDIN on the primary: one INSERT in the open transaction, whose input rows come from the client.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

// statement has passed check_copy_statement(). kProgramLimitExceeded once the transaction outgrows its share of
// Settings::memory_bytes.
Task<Result<ExecutionResult>> copy_from_client(SessionState& session, const PgQuery__CopyStmt& statement,
                                               ResultWriter& writer);

}  // namespace sidedb
