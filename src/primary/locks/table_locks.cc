#include "primary/locks/table_locks.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>

namespace sidedb {

bool TableLocks::try_acquire_shared(LockOwner& owner, MapId table) {
  return absl::c_linear_search(owner.get_shared_locks(), table) ||
         owner.add_shared_lock_if(table, [&] { return get_exclusive_count(table) == 0; });
}

Task<Status> TableLocks::acquire(LockOwner& owner, MapId table, TableLockMode mode, TimePoint deadline) {
  RequestIterator request;
  {
    const std::scoped_lock lock(mutex_);
    request = requests_.insert(requests_.end(), {&owner, table, mode});
    if (mode == TableLockMode::kExclusive) ++get_exclusive_count(table);
  }
  const absl::Cleanup leave_queue = [&] {
    const std::scoped_lock lock(mutex_);
    if (!request->is_granted) remove_request(request);
  };
  const auto try_grant = [&] {
    const std::scoped_lock lock(mutex_);
    Blockers blockers = list_blockers(request);
    if (mode == TableLockMode::kExclusive) {
      request->is_granted = blockers.empty();
    } else {
      owner.add_shared_lock_if(table, [&] { return blockers.empty(); });
    }
    return blockers;
  };
  co_return co_await wait_graph_.wait_for_lock(owner, try_grant, deadline);
}

void TableLocks::release_all(LockOwner& owner, bool has_exclusive_locks) {
  for (const MapId table : owner.take_shared_locks()) {
    if (get_exclusive_count(table) == 0) continue;
    const std::scoped_lock lock(mutex_);
    notify_waiters(table);
  }
  if (!has_exclusive_locks) return;
  const std::scoped_lock lock(mutex_);
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    if (request->owner == &owner && request->is_granted) remove_request(request);
  }
}

Blockers TableLocks::list_blockers(RequestIterator request) const {
  const LockOwner& owner = *request->owner;
  const MapId table = request->table;
  const bool is_exclusive = request->mode == TableLockMode::kExclusive;
  // A holder passes the waiting requests, because they wait for it.
  const bool is_holder =
      absl::c_linear_search(owner.get_shared_locks(), table) || absl::c_any_of(requests_, [&](const Request& other) {
        return other.owner == &owner && other.table == table && other.is_granted;
      });
  Blockers blockers;
  bool is_earlier = true;
  for (const Request& other : requests_) {
    is_earlier = is_earlier && &other != &*request;
    if (other.owner == &owner || other.table != table) continue;
    const bool has_conflict = is_exclusive || other.mode == TableLockMode::kExclusive;
    if (other.is_granted || (has_conflict && is_earlier && !is_holder)) {
      blockers.push_back(other.owner->get_transaction());
    }
  }
  if (is_exclusive) {
    owners_.visit_owners([&](const LockOwner& other) {
      const TransactionId holder = other.find_shared_lock_holder(table);
      if (holder && &other != &owner) blockers.push_back(holder);
    });
  }
  return blockers;
}

void TableLocks::remove_request(RequestIterator request) {
  const MapId table = request->table;
  if (request->mode == TableLockMode::kExclusive) --get_exclusive_count(table);
  requests_.erase(request);
  notify_waiters(table);
}

void TableLocks::notify_waiters(MapId table) const {
  // A shared request can only be unblocked if no exclusive one precedes it.
  bool follows_exclusive_request = false;
  for (const Request& request : requests_) {
    if (request.table != table) continue;
    const bool is_exclusive = request.mode == TableLockMode::kExclusive;
    if (!request.is_granted && (is_exclusive || !follows_exclusive_request)) request.owner->notify();
    follows_exclusive_request = follows_exclusive_request || is_exclusive;
  }
}

}  // namespace sidedb
