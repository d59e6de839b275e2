#include "primary/locks/session_locks.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumAdvisoryLocks = size_t{1} << 16;

}  // namespace

Task<Result<bool>> SessionLocks::acquire_lock(LockTarget target, TableLockMode mode, LockScope scope,
                                              LockWaitPolicy policy) {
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
  if (!table_locks_.try_acquire(owner_, target, mode)) {
    if (policy == LockWaitPolicy::kFail) co_return false;
    SIDEDB_CO_TRY(co_await table_locks_.acquire(owner_, target, mode));
  }
  if (!is_weak_mode(mode)) locks.emplace(std::pair(target, mode), is_session_lock ? 1 : locks.size());
  co_return true;
}

void SessionLocks::release_transaction_locks(const Mark& mark) {
  table_locks_.release_weak_locks(owner_, mark.weak_count);
  if (transaction_locks_.size() == mark.strong_count) return;
  absl::erase_if(transaction_locks_, [&](const auto& held) {
    const auto& [lock, index] = held;
    if (index >= mark.strong_count) table_locks_.release_strong_lock(owner_, lock.first, lock.second);
    return index >= mark.strong_count;
  });
}

bool SessionLocks::release_session_lock(const LockTarget& target, TableLockMode mode) {
  const auto held = session_locks_.find({target, mode});
  if (held == session_locks_.end()) return false;
  if (--held->second > 0) return true;
  session_locks_.erase(held);
  table_locks_.release_strong_lock(owner_, target, mode);
  wait_graph_.remove_edges_to(owner_.get_transaction());
  return true;
}

void SessionLocks::release_session_locks() {
  if (session_locks_.empty()) return;
  for (const auto& [lock, count] : session_locks_) table_locks_.release_strong_lock(owner_, lock.first, lock.second);
  session_locks_.clear();
  wait_graph_.remove_edges_to(owner_.get_transaction());
}

}  // namespace sidedb
