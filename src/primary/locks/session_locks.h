// The table locks and advisory locks that one session holds, and how long each lasts.
#pragma once

#include <absl/container/btree_map.h>

#include "primary/locks/table_locks.h"
#include "runtime/memory_quota.h"

namespace sidedb {

// Belongs to the session's event loop. Destroying it releases the locks of session scope.
class SessionLocks {
 public:
  // The numbers of locks that the transaction holds.
  struct Mark {
    size_t weak_count = 0;
    size_t strong_count = 0;
  };

  // Advisory locks count toward memory_quota.
  SessionLocks(TableLocks& table_locks, WaitGraph& wait_graph, MemoryQuota& memory_quota, LockOwner& owner)
      : table_locks_(table_locks), wait_graph_(wait_graph), memory_quota_(memory_quota), owner_(owner) {}
  SessionLocks(const SessionLocks&) = delete;
  ~SessionLocks() { release_session_locks(); }

  // Returns false if policy is kFail and the lock is not available. A wait fails as TableLocks::acquire() does.
  Task<Result<bool>> acquire_lock(LockTarget target, TableLockMode mode, LockScope scope, LockWaitPolicy policy,
                                  TimePoint deadline = TimePoint::max());

  bool has_strong_table_lock() const;
  Mark get_mark() const { return {owner_.get_weak_locks().size(), transaction_locks_.size()}; }
  // Releases the locks of transaction scope that were acquired after mark.
  void release_transaction_locks(const Mark& mark);
  bool has_transaction_lock(MapId table, TableLockMode mode) const;
  // Releases one lock of that scope, if it is held. No Mark since its acquisition is in use.
  void release_transaction_lock(MapId table, TableLockMode mode);
  // Undoes one acquisition in session scope. Returns false if there was none.
  bool release_session_lock(const LockTarget& target, TableLockMode mode);
  void release_session_locks();
  bool has_session_locks() const { return !session_locks_.empty(); }

 private:
  using StrongLocks = absl::btree_map<std::pair<LockTarget, TableLockMode>, uint64_t>;

  // The number of elements of memory_ that the locks need.
  size_t count_memory_steps() const;
  void release_unused_memory();

  TableLocks& table_locks_;
  WaitGraph& wait_graph_;
  MemoryQuota& memory_quota_;
  LockOwner& owner_;
  StrongLocks transaction_locks_;  // with the index in the order of acquisition
  StrongLocks session_locks_;      // with the number of acquisitions
  std::vector<MemoryQuota::Reservation> memory_;
};

}  // namespace sidedb
