// Queues a statement until it has a permit, which it keeps until its end or until the permit's timeout.
#pragma once

#include "runtime/admission_ticket.h"
#include "sql/executor/execution_context.h"

namespace sidedb {

// Each running scan has a batch in flight and spare capacity in its buffers, which no account includes.
inline constexpr AdmissionLimits kLargeReadLimits{.permits_per_loop = 8, .permit_timeout = 1s};

// Whether admit_statement() may wait. A statement enters the queue of limits at most once.
bool needs_admission(const ExecutionContext& context, const AdmissionLimits& limits);
// Fails if the statement is interrupted.
Task<Status> admit_statement(ExecutionContext& context, const AdmissionLimits& limits);
// For a statement that may now wait for a client or a lock. It does not enter the queue again.
void release_permit(ExecutionContext& context, const AdmissionLimits& limits);

}  // namespace sidedb
