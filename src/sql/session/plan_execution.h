// Runs a prepared SELECT, INSERT, UPDATE or DELETE in the session's open transaction.
#pragma once

#include "sql/session/sql_statement.h"

namespace sidedb {

// The rows of a portal that is fetched in parts. They are all computed by its first execution.
struct BufferedResult : PortalState {
  std::string_view command_tag;
  bool has_row_count = true;  // in the command tag
  std::deque<std::vector<Value>> rows;
};

// Takes the table locks and the snapshot, planning the statement again if the schema has changed.
Task<Result<ExecutionResult>> execute_plan(SessionState& session, Portal& portal, ResultWriter& writer);

// Writes as many rows as the client asked for.
Task<Result<ExecutionResult>> write_buffered_rows(BufferedResult& result, ResultWriter& writer);

}  // namespace sidedb
