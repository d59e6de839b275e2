// Runs a READ COMMITTED statement again, at a new snapshot, when a lock node cannot recheck a changed row.
#pragma once

#include "sql/executor/plan_node.h"

namespace sidedb {

// Of make_restart_error().
constexpr ErrorReason kRestartNeeded{"recheck_locked_row"};

// Requests the restart. It reaches the client, as kSerializationFailure, unless ExecutionContext::can_restart.
Error make_restart_error();

// input is a whole statement, and output_layout its result columns. A restart undoes the statement's writes and keeps
// its locks. It is impossible once the consumer has a row, so the node buffers the rows of the first fetch.
// is_repeatable: no subquery or WITH query of input writes, is volatile or is recursive, so its parts can run with new
// node states.
PlanNodePointer make_restart_node(PlanNodePointer input, FrameLayout output_layout, bool writes_rows,
                                  bool is_repeatable);
// Whether the running statement has a restart node with is_repeatable.
bool is_statement_repeatable(const ExecutionContext& context);

}  // namespace sidedb
