// COPY TO STDOUT, for any endpoint: it runs a query whose rows are encoded as CopyData.
#pragma once

#include "sql/session/statement_runner.h"

namespace sidedb {

// statement has passed check_copy_statement().
Task<Result<ExecutionResult>> copy_to_client(SessionHandler& session, const ParsedStatement& statement,
                                             ResultWriter& writer);

}  // namespace sidedb
