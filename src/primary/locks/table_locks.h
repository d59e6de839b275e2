// Table locks with PostgreSQL's eight modes, and advisory locks, granted in the order of their requests.
//
// The three weak modes, which ordinary statements take, do not conflict with each other. While a table has no strong
// request, a weak lock is recorded only in its LockOwner and writes no shared memory; a strong request searches all
// owners.
#pragma once

#include <array>
#include <list>

#include "primary/locks/wait_graph.h"

namespace sidedb {

// The pseudo-table whose locks implement SchemaLockMode.
constexpr MapId kSchemaLockTable(0);
// The pseudo-table whose exclusive lock serializes the commits that change the catalog. Its holder waits for no client.
constexpr MapId kCatalogCommitLockTable = MapId::get_maximum();

// An advisory key is locked only in strong modes.
using LockTarget = std::variant<MapId, AdvisoryKey>;

constexpr bool is_weak_mode(TableLockMode mode) { return mode <= TableLockMode::kRowExclusive; }

struct LockRequestState {
  uint32_t process_id = 0;
  LockTarget target;
  TableLockMode mode = TableLockMode::kAccessShare;
  bool is_granted = false;
};

// Thread-safe. Each call is made on its owner's loop.
class TableLocks {
 public:
  TableLocks(const LockOwnerRegistry& owners, WaitGraph& wait_graph) : owners_(owners), wait_graph_(wait_graph) {}

  // Returns false if acquire() or try_acquire() is needed.
  bool try_acquire_weak(LockOwner& owner, MapId table, TableLockMode mode);
  // Fails as WaitGraph::wait_for_lock() does. A wait with a deadline ends by itself, so it is part of no deadlock.
  Task<Status> acquire(LockOwner& owner, LockTarget target, TableLockMode mode, TimePoint deadline = TimePoint::max());
  // Returns false where acquire() would wait.
  bool try_acquire(LockOwner& owner, const LockTarget& target, TableLockMode mode);
  // As acquire() for a weak mode, but later requests pass this one while it is blocked, so it is never part of a
  // deadlock. Returns no blockers if it has got the lock, and otherwise returns them once should_stop is true of them.
  Task<Blockers> acquire_with_low_priority(LockOwner& owner, MapId table, TableLockMode mode,
                                           absl::FunctionRef<bool(const Blockers&)> should_stop);
  // Waits for the end of the other transactions whose weak locks on table conflict with mode now, and delays none.
  // Fails as acquire() does.
  Task<Status> wait_for_holders(LockOwner& owner, MapId table, TableLockMode mode);
  bool may_have_strong_request(MapId table) { return get_strong_count(table) != 0; }
  // Whether owner holds a lock on table, for which another has waited for minimum_age. Callable on any thread.
  bool blocks_old_request(const LockOwner& owner, MapId table, Duration minimum_age);

  // The waiting requests and the granted strong ones. Callable on any thread.
  std::vector<LockRequestState> list_queued_requests();
  // Releases owner's weak locks, except for the first kept_count.
  void release_weak_locks(LockOwner& owner, size_t kept_count = 0);
  // These two undo one acquisition.
  void release_weak_lock(LockOwner& owner, WeakTableLock released);
  void release_strong_lock(const LockOwner& owner, const LockTarget& target, TableLockMode mode);

 private:
  // A waiting request, or a granted strong one.
  struct Request {
    LockOwner* owner = nullptr;
    TableLockMode mode = TableLockMode::kAccessShare;
    uint8_t held_modes = 0;  // a bit for each mode in which owner holds the target already
    bool is_granted = false;
    bool has_low_priority = false;
    TimePoint wait_start_time = TimePoint::max();
  };
  using Queue = std::list<Request>;

  std::atomic<uint32_t>& get_strong_count(MapId table) { return strong_counts_[table.value % strong_counts_.size()]; }
  // The transactions of other owners whose weak locks on table conflict with mode.
  Blockers list_weak_blockers(const LockOwner& owner, MapId table, TableLockMode mode) const;
  // These need mutex_.
  Queue::iterator add_request(LockOwner& owner, const LockTarget& target, TableLockMode mode);
  // Grants request if the result is empty. The result omits waiters that lead to no other holder than the listed
  // transactions do, so a long queue adds few edges to the WaitGraph.
  Blockers try_grant_request(const LockTarget& target, Request& request);
  // Whether no granted or earlier request of queue conflicts with request.
  static bool is_grantable(const Queue& queue, const Request& request);
  void remove_request(const LockTarget& target, Queue::iterator request);
  void notify_waiters(const LockTarget& target) const;

  const LockOwnerRegistry& owners_;
  WaitGraph& wait_graph_;
  std::array<std::atomic<uint32_t>, 256> strong_counts_{};  // of the strong requests, by a hash of the table
  std::mutex mutex_;
  std::map<LockTarget, Queue> queues_;  // none is empty
};

}  // namespace sidedb
