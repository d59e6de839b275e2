// Lock waits and deadlock detection. Only a wait that lasts several milliseconds enters the graph, so its mutex is off
// the path of ordinary contention.
#pragma once

#include <set>

#include "primary/locks/lock_owner.h"

namespace sidedb {

using Blockers = absl::InlinedVector<TransactionId, 2>;

// Thread-safe. Edges may be out of date, but locks are held until their transaction ends and ids are not reused, so an
// outdated edge leads to a transaction without edges and never closes a cycle.
class WaitGraph {
 public:
  // Waits until try_acquire() returns no blockers; it is called again after owner.notify(). Fails with owner's
  // interrupt, with kDeadlockDetected if this wait closes a cycle, or with kLockNotAvailable at deadline.
  Task<Status> wait_for_lock(LockOwner& owner, absl::FunctionRef<Blockers()> try_acquire,
                             TimePoint deadline = TimePoint::max());

  // The transactions that any of waiters waits for, directly or not.
  std::set<TransactionId> list_transitive_blockers(std::vector<TransactionId> waiters) const;

 private:
  // Replaces waiter's edges. If they would close a cycle, it removes them instead and returns false.
  bool set_edges(TransactionId waiter, const Blockers& blockers);
  void remove_edges(TransactionId waiter);
  std::set<TransactionId> find_reachable(std::vector<TransactionId> pending) const;

  mutable std::mutex mutex_;
  std::map<TransactionId, Blockers> edges_;
};

}  // namespace sidedb
