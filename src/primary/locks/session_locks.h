// The table locks and advisory locks that one session holds, and how long each lasts.
#pragma once

#include <absl/container/btree_map.h>

#include "primary/locks/table_locks.h"

namespace sidedb {

// Belongs to the session's event loop. Destroying it releases the locks of session scope.
class SessionLocks {
 public:
  // The numbers of locks that the transaction holds.
  struct Mark {
    size_t weak_count = 0;
    size_t strong_count = 0;
  };

  SessionLocks(TableLocks& table_locks, WaitGraph& wait_graph, LockOwner& owner)
      : table_locks_(table_locks), wait_graph_(wait_graph), owner_(owner) {}
  SessionLocks(const SessionLocks&) = delete;
  ~SessionLocks() { release_session_locks(); }

  // Returns false if policy is kFail and the lock is not available.
  Task<Result<bool>> acquire_lock(LockTarget target, TableLockMode mode, LockScope scope, LockWaitPolicy policy);

  Mark get_mark() const { return {owner_.get_weak_locks().size(), transaction_locks_.size()}; }
  // Releases the locks of transaction scope that were acquired after mark.
  void release_transaction_locks(const Mark& mark);
  // Undoes one acquisition in session scope. Returns false if there was none.
  bool release_session_lock(const LockTarget& target, TableLockMode mode);
  void release_session_locks();

 private:
  using StrongLocks = absl::btree_map<std::pair<LockTarget, TableLockMode>, uint64_t>;

  TableLocks& table_locks_;
  WaitGraph& wait_graph_;
  LockOwner& owner_;
  StrongLocks transaction_locks_;  // with the index in the order of acquisition
  StrongLocks session_locks_;      // with the number of acquisitions
};

}  // namespace sidedb
