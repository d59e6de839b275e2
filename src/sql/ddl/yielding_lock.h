// The exclusive lock of DROP INDEX CONCURRENTLY.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

// Locks table exclusively, and the schema. Other statements queue behind a waiting request, so each attempt lasts less
// than 10 ms, and is followed by a long pause. The transaction has done nothing else.
Task<Status> lock_table_in_short_attempts(SessionState& session, MapId table);

}  // namespace sidedb
