// Queues a statement until it has a permit, which it keeps until its end or until the permit's timeout.
#pragma once

#include "runtime/admission_ticket.h"
#include "sql/executor/execution_context.h"

namespace sidedb {

// Whether admit_statement() may wait. A statement enters the queue of limits at most once.
bool needs_admission(const ExecutionContext& context, const AdmissionLimits& limits);
// Fails if the statement is interrupted.
Task<Status> admit_statement(ExecutionContext& context, const AdmissionLimits& limits);

}  // namespace sidedb
