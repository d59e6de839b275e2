// Runs a write that is too large for the primary as a load, which the transaction's commit publishes.
#pragma once

#include "sql/executor/plan.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

// Satisfies is_offload_refusal() if a load is not possible. The transaction is then as it was.
Task<Result<ExecutionResult>> run_as_load(const ParseNode& statement, const Plan& plan, ExecutionContext& context);
// Call it before an INSERT ... SELECT writes a row, so that retry_as_load() can undo its writes.
void record_insert_start(const Plan& plan, ExecutionContext& context);
// statement has failed with error. Unless that is a limit on its size and a load is possible, the result is an error.
Task<Result<ExecutionResult>> retry_as_load(const ParseNode& statement, const Plan& plan, ExecutionContext& context,
                                            Error error);

}  // namespace sidedb
