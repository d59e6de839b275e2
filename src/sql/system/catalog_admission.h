// Queues the statements that read the system relations. Each buffers rows for all objects of the catalog, so a burst
// of them that ran interleaved would exhaust the session memory before any had finished.
#pragma once

#include "sql/executor/execution_context.h"

namespace sidedb {

// Waits until the statement is among the few of its event loop that are admitted. It fails only after an interrupt.
Task<Status> admit_catalog_statement(ExecutionContext& context);

}  // namespace sidedb
