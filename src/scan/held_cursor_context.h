// A cursor WITH HOLD computes rows after its transaction has ended, so it needs the settings and roles of its DECLARE.
#pragma once

#include "pgwire/session_handler.h"
#include "sql/session/sql_statement.h"

namespace sidedb {

// Returns a context that forwards to connection, but has its own copy of the roles and of the settings that statement
// reads. Returns null if statement changes a setting, or may read one that cannot be copied. statement has a plan that
// is valid for the cursor's catalog, and access is that catalog's.
std::unique_ptr<SessionContext> create_held_cursor_context(SessionContext& connection, const SqlStatement& statement,
                                                           const AccessPointer& access);

}  // namespace sidedb
