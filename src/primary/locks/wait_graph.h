// Lock waits and deadlock detection. Only a wait that lasts several milliseconds enters the graph, so its mutex is off
// the path of ordinary contention.
#pragma once

#include <set>

#include "primary/locks/lock_owner.h"

namespace sidedb {

using Blockers = absl::InlinedVector<TransactionId, 2>;

// Thread-safe. Edges may be out of date, but ids are not reused, and a transaction that releases a lock before its end
// calls remove_edges_to(). So an outdated edge leads to a transaction without edges and never closes a cycle.
class WaitGraph {
 public:
  explicit WaitGraph(const LockOwnerRegistry& owners) : owners_(owners) {}

  // Adds the process ids of blockers to error, as pg_blocking_pids() shows them.
  Error add_blockers(Error error, const Blockers& blockers) const;
  // Waits until try_acquire() returns no blockers; it is called again after owner.notify(). Fails with owner's
  // interrupt, with kDeadlockDetected if this wait closes a cycle, or with kLockNotAvailable at deadline. The checks
  // for a cycle are at least minimum_interval apart, and Duration::max() leaves the wait out of the graph.
  Task<Status> wait_for_lock(LockOwner& owner, absl::FunctionRef<Blockers()> try_acquire,
                             TimePoint deadline = TimePoint::max(), Duration minimum_interval = {},
                             bool is_row_lock = false);
  bool has_row_lock_waiter(TransactionId blocker) const;

  // Those that still wait for blocker add their edges again at their next check.
  void remove_edges_to(TransactionId blocker);

  // The transactions that any of waiters waits for, directly or not.
  std::set<TransactionId> list_transitive_blockers(std::vector<TransactionId> waiters) const;
  // The blockers of each waiting transaction.
  std::map<TransactionId, Blockers> copy_edges() const;

 private:
  // Replaces waiter's edges. If they would close a cycle, it removes them instead and returns false. It omits the
  // blockers that have released a lock since release_count, the value of release_count_ before they were listed.
  bool set_edges(TransactionId waiter, Blockers blockers, uint64_t release_count, bool is_row_lock);
  void remove_edges(TransactionId waiter);
  uint64_t& get_last_release(TransactionId blocker) {
    return last_releases_[get_session_number(blocker) % last_releases_.size()];
  }
  std::set<TransactionId> find_reachable(std::vector<TransactionId> pending) const;

  const LockOwnerRegistry& owners_;
  mutable std::mutex mutex_;
  std::map<TransactionId, Blockers> edges_;
  std::set<TransactionId> row_lock_waiters_;    // among the keys of edges_
  std::atomic<uint64_t> release_count_ = 0;     // the calls of remove_edges_to()
  std::array<uint64_t, 1024> last_releases_{};  // release_count_ after the last of them, by a hash of the session
};

}  // namespace sidedb
