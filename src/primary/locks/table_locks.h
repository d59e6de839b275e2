// Shared and exclusive table locks, granted in the order of their requests. While no exclusive request exists, a shared
// lock is recorded only in its LockOwner and writes no shared memory; an exclusive request searches all owners.
#pragma once

#include <array>
#include <list>

#include "primary/locks/wait_graph.h"
#include "sql/engine.h"

namespace sidedb {

// The pseudo-table whose exclusive lock serializes DDL.
constexpr MapId kSchemaLockTable(0);

// Thread-safe. Each call is made on its owner's loop.
class TableLocks {
 public:
  TableLocks(const LockOwnerRegistry& owners, WaitGraph& wait_graph) : owners_(owners), wait_graph_(wait_graph) {}

  // Returns false if acquire() is needed.
  bool try_acquire_shared(LockOwner& owner, MapId table);
  // Fails as WaitGraph::wait_for_lock() does.
  Task<Status> acquire(LockOwner& owner, MapId table, TableLockMode mode, TimePoint deadline = TimePoint::max());
  // has_exclusive_locks may be false only if owner has not acquired an exclusive lock since the last release.
  void release_all(LockOwner& owner, bool has_exclusive_locks);

 private:
  // A waiting request, or a granted exclusive one.
  struct Request {
    LockOwner* owner = nullptr;
    MapId table;
    TableLockMode mode = TableLockMode::kShared;
    bool is_granted = false;
  };
  using RequestIterator = std::list<Request>::iterator;

  std::atomic<uint32_t>& get_exclusive_count(MapId table) {
    return exclusive_counts_[table.value % exclusive_counts_.size()];
  }
  // These three need mutex_.
  Blockers list_blockers(RequestIterator request) const;
  void remove_request(RequestIterator request);
  void notify_waiters(MapId table) const;

  const LockOwnerRegistry& owners_;
  WaitGraph& wait_graph_;
  std::array<std::atomic<uint32_t>, 256> exclusive_counts_{};  // of the exclusive requests_, by a hash of the table
  std::mutex mutex_;
  std::list<Request> requests_;
};

}  // namespace sidedb
