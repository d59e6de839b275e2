// A session's wait for the publish of its large write. The transactions that block the publish block the session, so
// the wait is in the WaitGraph, and has the session's timeouts.
#pragma once

#include "primary/engine_state.h"
#include "runtime/future.h"
#include "sql/offload/offload_service.h"

namespace sidedb {

// Belongs to the loop of owner.
class PublishWait {
 public:
  PublishWait(SharedState& shared, LockOwner& owner, MapId table, std::string label, PublishTimeouts timeouts);

  // Returns outcome. A timeout, a deadlock or an interrupt sets wait_status to its error, after which outcome must
  // soon be ready.
  Task<Status> wait_for_outcome(Future<Status> outcome, Status& wait_status);

 private:
  // Empty between two attempts to publish.
  Blockers list_blockers() const;
  Status check_deadlines() const;
  // Returns when blocker no longer blocks the current attempt.
  Task<Status> wait_for_blocker(TransactionId blocker);

  SharedState& shared_;
  LockOwner& owner_;
  const MapId table_;
  const std::string label_;
  const PublishTimeouts timeouts_;
  const TimePoint statement_deadline_;
  // A lock wait continues over several attempts.
  TransactionId last_blocker_;
  TimePoint lock_deadline_ = TimePoint::max();
};

}  // namespace sidedb
