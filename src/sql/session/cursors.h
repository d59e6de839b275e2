// DECLARE, FETCH, MOVE and CLOSE, for any endpoint. A cursor is a named portal of the protocol whose execution has
// started, so it has the snapshot of its DECLARE. A SCROLL cursor keeps the rows that it has computed.
#pragma once

#include "pgwire/portal_store.h"
#include "sql/session/refetch_guard.h"
#include "sql/session/statement_runner.h"

namespace sidedb {

// Prepares the query of a DECLARE, whose parameters are those of the query.
Task<Status> describe_declaration(SessionHandler& session, ParsedStatement& statement);
// Gives a FETCH the result columns of its cursor, if that exists.
void describe_fetch(PortalStore& portals, ParsedStatement& statement);

// Whether the cursor outlives its transaction.
bool is_holdable(const PgQuery__DeclareCursorStmt& declaration);

// portal is that of the DECLARE, or of the FETCH or MOVE.
Task<Result<ExecutionResult>> declare_cursor(SessionHandler& session, PortalStore& portals, const Portal& portal,
                                             CursorSettings settings, ResultWriter& writer);
Task<Result<ExecutionResult>> fetch_from_cursor(SessionHandler& session, PortalStore& portals, Portal& portal,
                                                ResultWriter& writer);
// An empty name closes all. Returns the command tag.
Result<std::string_view> close_cursor(PortalStore& portals, std::string_view name);

}  // namespace sidedb
