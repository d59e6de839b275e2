// LISTEN and NOTIFY. Every endpoint accepts UNLISTEN, so BaseSession runs that.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

Task<Result<ExecutionResult>> execute_notification_statement(SessionState& session, const ParseNode& node);
Status send_notification(SessionState& session, std::string_view channel, std::string_view payload);

}  // namespace sidedb
