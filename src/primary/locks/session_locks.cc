#include "primary/locks/session_locks.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumAdvisoryLocks = size_t{1} << 16;
// A session reserves memory for this many locks at a time, and nothing for the first of these steps.
constexpr size_t kLocksPerMemoryStep = 64;
// The entries in SessionLocks and TableLocks.
constexpr uint64_t kLockBytes = 160;

}  // namespace

Task<Result<bool>> SessionLocks::acquire_lock(LockTarget target, TableLockMode mode, LockScope scope,
                                              LockWaitPolicy policy, TimePoint deadline) {
  const bool is_session_lock = scope == LockScope::kSession;
  StrongLocks& locks = is_session_lock ? session_locks_ : transaction_locks_;
  if (const auto held = locks.find({target, mode}); held != locks.end()) {
    if (is_session_lock) ++held->second;
    co_return true;
  }
  if (std::holds_alternative<AdvisoryKey>(target) && locks.size() >= kMaximumAdvisoryLocks) {
    co_return make_error(ErrorCode::kOutOfMemory, "the session holds the limit of {} advisory locks",
                         kMaximumAdvisoryLocks);
  }
  if (std::holds_alternative<AdvisoryKey>(target) && memory_.size() < count_memory_steps()) {
    auto step = memory_quota_.try_reserve_bytes(owner_.get_session_number(), kLocksPerMemoryStep * kLockBytes);
    if (!step) {
      co_return make_error(
          ErrorCode::kOutOfMemory,
          "locks and open transactions exceed memory_bytes of the primary; this session holds {} locks",
          transaction_locks_.size() + session_locks_.size());
    }
    memory_.push_back(std::move(step));
  }
  if (!table_locks_.try_acquire(owner_, target, mode)) {
    if (policy == LockWaitPolicy::kFail) co_return false;
    SIDEDB_CO_TRY(co_await table_locks_.acquire(owner_, target, mode, deadline));
  }
  if (!is_weak_mode(mode)) locks.emplace(std::pair(target, mode), is_session_lock ? 1 : locks.size());
  co_return true;
}

bool SessionLocks::has_strong_table_lock() const {
  return std::ranges::any_of(transaction_locks_,
                             [](const auto& lock) { return std::holds_alternative<MapId>(lock.first.first); });
}

void SessionLocks::release_transaction_locks(const Mark& mark) {
  table_locks_.release_weak_locks(owner_, mark.weak_count);
  if (transaction_locks_.size() == mark.strong_count) return;
  absl::erase_if(transaction_locks_, [&](const auto& held) {
    const auto& [lock, index] = held;
    if (index >= mark.strong_count) table_locks_.release_strong_lock(owner_, lock.first, lock.second);
    return index >= mark.strong_count;
  });
  release_unused_memory();
}

bool SessionLocks::has_transaction_lock(MapId table, TableLockMode mode) const {
  return is_weak_mode(mode) ? std::ranges::count(owner_.get_weak_locks(), WeakTableLock{table, mode}) > 0
                            : transaction_locks_.contains({table, mode});
}

void SessionLocks::release_transaction_lock(MapId table, TableLockMode mode) {
  if (!has_transaction_lock(table, mode)) return;
  if (is_weak_mode(mode)) {
    table_locks_.release_weak_lock(owner_, {table, mode});
  } else {
    const auto released = transaction_locks_.extract({table, mode});
    for (auto& [lock, index] : transaction_locks_) {
      if (index > released.mapped()) --index;
    }
    table_locks_.release_strong_lock(owner_, table, mode);
  }
  wait_graph_.remove_edges_to(owner_.get_transaction());
}

bool SessionLocks::release_session_lock(const LockTarget& target, TableLockMode mode) {
  const auto held = session_locks_.find({target, mode});
  if (held == session_locks_.end()) return false;
  if (--held->second > 0) return true;
  session_locks_.erase(held);
  release_unused_memory();
  table_locks_.release_strong_lock(owner_, target, mode);
  wait_graph_.remove_edges_to(owner_.get_transaction());
  return true;
}

void SessionLocks::release_session_locks() {
  if (session_locks_.empty()) return;
  for (const auto& [lock, count] : session_locks_) table_locks_.release_strong_lock(owner_, lock.first, lock.second);
  session_locks_.clear();
  release_unused_memory();
  wait_graph_.remove_edges_to(owner_.get_transaction());
}

size_t SessionLocks::count_memory_steps() const {
  return (transaction_locks_.size() + session_locks_.size()) / kLocksPerMemoryStep;
}

void SessionLocks::release_unused_memory() { memory_.resize(std::min(memory_.size(), count_memory_steps())); }

}  // namespace sidedb
