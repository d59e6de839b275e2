// Runs a write that is too large for the primary as a load, which the transaction's commit publishes.
#pragma once

#include "sql/executor/plan.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

// statement has failed with error. Unless that is a limit on its size and a load is possible, the result is an error.
Task<Result<ExecutionResult>> retry_as_load(const ParseNode& statement, const Plan& plan, ExecutionContext& context,
                                            Error error);

}  // namespace sidedb
