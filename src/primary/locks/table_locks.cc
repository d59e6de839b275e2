#include "primary/locks/table_locks.h"

#include <absl/cleanup/cleanup.h>

namespace sidedb {
namespace {

// By TableLockMode: a bit for each mode that conflicts with it, the lowest for kAccessShare.
constexpr std::array<uint8_t, 8> kConflictingModes = {0b1000'0000, 0b1100'0000, 0b1111'0000, 0b1111'1000,
                                                      0b1110'1100, 0b1111'1100, 0b1111'1110, 0b1111'1111};

// A deadlock check reads the whole queue, so this bounds the rate of all its waiters' checks together.
constexpr Duration kCheckIntervalPerRequest = 1ms;

uint8_t get_mode_bit(TableLockMode mode) { return 1 << static_cast<int>(mode); }
bool has_conflict(TableLockMode mode, uint8_t mode_bits) {
  return (kConflictingModes[static_cast<size_t>(mode)] & mode_bits) != 0;
}

// Whether some mode conflicts with other_mode but not with mode.
bool has_further_conflicts(TableLockMode other_mode, TableLockMode mode) {
  return has_conflict(other_mode, ~kConflictingModes[static_cast<size_t>(mode)]);
}

}  // namespace

bool TableLocks::try_acquire_weak(LockOwner& owner, MapId table, TableLockMode mode) {
  const auto covers_request = [&](const WeakTableLock& lock) { return lock.table == table && lock.mode >= mode; };
  return std::ranges::any_of(owner.get_weak_locks(), covers_request) ||
         owner.add_weak_lock_if({table, mode}, [&] { return get_strong_count(table) == 0; });
}

Task<Status> TableLocks::acquire(LockOwner& owner, LockTarget target, TableLockMode mode, TimePoint deadline) {
  Queue::iterator request;
  Duration check_interval = Duration::max();
  {
    const std::scoped_lock lock(mutex_);
    request = add_request(owner, target, mode);
    request->wait_start_time = get_monotonic_time();
    if (deadline == TimePoint::max()) check_interval = kCheckIntervalPerRequest * std::ssize(queues_.at(target));
  }
  const absl::Cleanup leave_queue = [&] {
    const std::scoped_lock lock(mutex_);
    if (!request->is_granted) remove_request(target, request);
  };
  const auto try_grant = [&] {
    const std::scoped_lock lock(mutex_);
    return try_grant_request(target, *request);
  };
  co_return co_await wait_graph_.wait_for_lock(owner, try_grant, deadline, check_interval);
}

Task<Blockers> TableLocks::acquire_with_low_priority(LockOwner& owner, MapId table, TableLockMode mode,
                                                     absl::FunctionRef<bool(const Blockers&)> should_stop) {
  constexpr Duration kPollInterval = 2ms;
  if (try_acquire_weak(owner, table, mode)) co_return Blockers();
  Queue::iterator request;
  {
    const std::scoped_lock lock(mutex_);
    request = add_request(owner, table, mode);
    request->has_low_priority = true;
  }
  const absl::Cleanup leave_queue = [&] {
    const std::scoped_lock lock(mutex_);
    remove_request(table, request);
  };
  const auto try_grant = [&] {
    const std::scoped_lock lock(mutex_);
    return try_grant_request(table, *request);
  };
  for (;; co_await owner.wait_for_notification(kPollInterval)) {
    if (Blockers blockers = try_grant(); blockers.empty() || should_stop(blockers)) co_return blockers;
  }
}

bool TableLocks::try_acquire(LockOwner& owner, const LockTarget& target, TableLockMode mode) {
  const std::scoped_lock lock(mutex_);
  const auto request = add_request(owner, target, mode);
  const bool is_acquired = try_grant_request(target, *request).empty();
  if (!request->is_granted) remove_request(target, request);
  return is_acquired;
}

Task<Status> TableLocks::wait_for_holders(LockOwner& owner, MapId table, TableLockMode mode) {
  const Blockers holders = list_weak_blockers(owner, table, mode);
  const std::set<TransactionId> earlier_holders(holders.begin(), holders.end());
  co_return co_await wait_graph_.wait_for_lock(owner, [&] {
    Blockers remaining;
    std::ranges::copy_if(list_weak_blockers(owner, table, mode), std::back_inserter(remaining),
                         [&](TransactionId holder) { return earlier_holders.contains(holder); });
    return remaining;
  });
}

bool TableLocks::blocks_old_request(const LockOwner& owner, MapId table, Duration minimum_age) {
  const TimePoint latest_start_time = get_monotonic_time() - minimum_age;
  const std::scoped_lock lock(mutex_);
  const auto queue = queues_.find(table);
  if (queue == queues_.end()) return false;
  uint8_t awaited_modes = 0;
  for (const Request& request : queue->second) {
    if (!request.is_granted && request.owner != &owner && request.wait_start_time <= latest_start_time)
      awaited_modes |= get_mode_bit(request.mode);
  }
  const auto is_blocking_request = [&](const Request& request) {
    return request.is_granted && request.owner == &owner && has_conflict(request.mode, awaited_modes);
  };
  const auto is_blocking_weak_lock = [&](const WeakTableLock& held) {
    return held.table == table && has_conflict(held.mode, awaited_modes);
  };
  return std::ranges::any_of(queue->second, is_blocking_request) || owner.find_weak_lock_holder(is_blocking_weak_lock);
}

std::vector<LockRequestState> TableLocks::list_queued_requests() {
  std::vector<LockRequestState> requests;
  const std::scoped_lock lock(mutex_);
  for (const auto& [target, queue] : queues_) {
    for (const Request& request : queue)
      requests.push_back({request.owner->get_process_id(), target, request.mode, request.is_granted});
  }
  return requests;
}

void TableLocks::release_weak_locks(LockOwner& owner, size_t kept_count) {
  for (const WeakTableLock& released : owner.take_weak_locks(kept_count)) {
    if (get_strong_count(released.table) == 0) continue;
    const std::scoped_lock lock(mutex_);
    notify_waiters(released.table);
  }
}

void TableLocks::release_weak_lock(LockOwner& owner, WeakTableLock released) {
  owner.remove_weak_lock(released);
  const std::scoped_lock lock(mutex_);
  notify_waiters(released.table);
}

void TableLocks::release_strong_lock(const LockOwner& owner, const LockTarget& target, TableLockMode mode) {
  const std::scoped_lock lock(mutex_);
  remove_request(target, std::ranges::find_if(queues_.at(target), [&](const Request& request) {
                   return request.owner == &owner && request.mode == mode;
                 }));
}

Blockers TableLocks::list_weak_blockers(const LockOwner& owner, MapId table, TableLockMode mode) const {
  const auto is_conflicting = [&](const WeakTableLock& held) {
    return held.table == table && has_conflict(mode, get_mode_bit(held.mode));
  };
  Blockers blockers;
  owners_.visit_owners([&](const LockOwner& other) {
    const TransactionId holder = other.find_weak_lock_holder(is_conflicting);
    if (holder && &other != &owner) blockers.push_back(holder);
  });
  return blockers;
}

TableLocks::Queue::iterator TableLocks::add_request(LockOwner& owner, const LockTarget& target, TableLockMode mode) {
  Queue& queue = queues_[target];
  Request request{&owner, mode};
  for (const Request& other : queue) {
    if (other.owner == &owner) request.held_modes |= get_mode_bit(other.mode);
  }
  if (const MapId* table = std::get_if<MapId>(&target)) {
    if (!is_weak_mode(mode)) ++get_strong_count(*table);
    for (const WeakTableLock& held : owner.get_weak_locks()) {
      if (held.table == *table) request.held_modes |= get_mode_bit(held.mode);
    }
  }
  return queue.insert(queue.end(), request);
}

bool TableLocks::is_grantable(const Queue& queue, const Request& request) {
  bool is_ahead = true;
  return std::ranges::none_of(queue, [&](const Request& other) {
    is_ahead &= &other != &request;
    return (other.is_granted || is_ahead) && has_conflict(request.mode, get_mode_bit(other.mode));
  });
}

Blockers TableLocks::try_grant_request(const LockTarget& target, Request& request) {
  Blockers blockers;
  // DDL on temporary objects does not wait for DDL that itself waits for a third transaction's. Nor does it wait for
  // any waiter after its transaction's first such statement, which bounds the number of transactions that a waiter lets
  // pass.
  const bool passes_blocked_waiters = is_weak_mode(request.mode) && target == LockTarget(kSchemaLockTable);
  bool is_ahead = !passes_blocked_waiters || request.held_modes == 0;
  // By mode, the last conflicting waiter ahead, which waits for all that earlier ones of its mode do.
  std::array<const LockOwner*, kConflictingModes.size()> last_waiters{};
  for (const Request& other : queues_.at(target)) {
    // A holder goes ahead of the first request that waits for it.
    if (&other == &request || (!other.is_granted && has_conflict(other.mode, request.held_modes))) is_ahead = false;
    if (other.owner == request.owner || !(other.is_granted || is_ahead) ||
        !has_conflict(request.mode, get_mode_bit(other.mode)) ||
        ((other.has_low_priority || (passes_blocked_waiters && !other.is_granted)) &&
         !is_grantable(queues_.at(target), other))) {
      continue;
    }
    if (other.is_granted && other.mode == TableLockMode::kAccessExclusive) return {other.owner->get_transaction()};
    if (other.is_granted || other.held_modes != 0 || blockers.empty()) {
      blockers.push_back(other.owner->get_transaction());
    } else if (has_further_conflicts(other.mode, request.mode)) {
      last_waiters[static_cast<size_t>(other.mode)] = other.owner;
    }
  }
  for (const LockOwner* waiter : last_waiters) {
    if (waiter != nullptr) blockers.push_back(waiter->get_transaction());
  }
  const MapId* table = std::get_if<MapId>(&target);
  if (is_weak_mode(request.mode)) {
    request.owner->add_weak_lock_if({*table, request.mode}, [&] { return blockers.empty(); });
    return blockers;
  }
  if (table != nullptr) {
    const Blockers holders = list_weak_blockers(*request.owner, *table, request.mode);
    blockers.insert(blockers.end(), holders.begin(), holders.end());
  }
  request.is_granted = blockers.empty();
  return blockers;
}

void TableLocks::remove_request(const LockTarget& target, Queue::iterator request) {
  const MapId* table = std::get_if<MapId>(&target);
  if (table != nullptr && !is_weak_mode(request->mode)) --get_strong_count(*table);
  const auto queue = queues_.find(target);
  queue->second.erase(request);
  if (queue->second.empty()) queues_.erase(queue);
  notify_waiters(target);
}

void TableLocks::notify_waiters(const LockTarget& target) const {
  const auto queue = queues_.find(target);
  if (queue == queues_.end()) return;
  uint8_t earlier_modes = 0;
  for (const Request& request : queue->second) {
    const bool may_be_unblocked = request.held_modes != 0 || !has_conflict(request.mode, earlier_modes);
    if (!request.is_granted && may_be_unblocked) request.owner->notify();
    if (!request.has_low_priority) earlier_modes |= get_mode_bit(request.mode);
  }
}

}  // namespace sidedb
