#include "primary/locks/lock_owner.h"

#include <absl/algorithm/container.h>

namespace sidedb {

void LockOwner::end_transaction() {
  commit_lsn_.store(Lsn(), std::memory_order_release);
  snapshot_.store(Lsn(), std::memory_order_release);
  release_history();
  if (!other_snapshots_.empty()) replace_history_by({});
  transaction_count_.store(transaction_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

void LockOwner::replace_history_by(std::vector<Lsn> snapshots) {
  std::erase(snapshots, Lsn());
  const std::scoped_lock lock(mutex_);
  other_snapshots_.swap(snapshots);
  history_begin_.store(Lsn(), std::memory_order_release);
}

void LockOwner::append_other_snapshots(std::vector<Lsn>& snapshots) const {
  const std::scoped_lock lock(mutex_);
  snapshots.insert(snapshots.end(), other_snapshots_.begin(), other_snapshots_.end());
}

bool LockOwner::add_weak_lock_if(WeakTableLock weak_lock, absl::FunctionRef<bool()> is_allowed) {
  const std::scoped_lock lock(mutex_);
  if (!is_allowed()) return false;
  weak_locks_.push_back(weak_lock);
  return true;
}

LockOwner::WeakLockList LockOwner::take_weak_locks(size_t kept_count) {
  WeakLockList taken_locks(weak_locks_.begin() + kept_count, weak_locks_.end());
  const std::scoped_lock lock(mutex_);
  weak_locks_.resize(kept_count);
  return taken_locks;
}

void LockOwner::remove_weak_lock(WeakTableLock weak_lock) {
  const std::scoped_lock lock(mutex_);
  weak_locks_.erase(std::find(weak_locks_.rbegin(), weak_locks_.rend(), weak_lock).base() - 1);
}

TransactionId LockOwner::find_weak_lock_holder(absl::FunctionRef<bool(const WeakTableLock&)> is_conflicting) const {
  const std::scoped_lock lock(mutex_);
  return absl::c_any_of(weak_locks_, is_conflicting) ? get_transaction() : TransactionId();
}

void LockOwner::interrupt(Error error) {
  {
    const std::scoped_lock lock(mutex_);
    interrupt_error_ = std::move(error);
    is_interrupted_ = true;
  }
  notify();
}

void LockOwner::clear_interrupt() { is_interrupted_ = false; }

Status LockOwner::check_interrupt() const {
  if (!is_interrupted_) return Ok{};
  const std::scoped_lock lock(mutex_);
  return interrupt_error_;
}

Task<Status> LockOwner::wait_until(absl::FunctionRef<bool()> is_ready) {
  while (!is_ready()) {
    SIDEDB_CO_TRY(check_interrupt());
    co_await notifier_.wait_without_timeout();
  }
  co_return Ok{};
}

LockOwnerPointer LockOwnerRegistry::create_owner() {
  const std::scoped_lock lock(mutex_);
  do {
    ++last_session_number_;
  } while (last_session_number_ == 0 || owners_.contains(last_session_number_));
  LockOwnerPointer owner(new LockOwner(last_session_number_), [this](const LockOwner* unreferenced) {
    const std::scoped_lock deleter_lock(mutex_);
    owners_.erase(unreferenced->get_session_number());
    delete unreferenced;
  });
  owners_.emplace(last_session_number_, owner.get());
  return owner;
}

uint32_t LockOwnerRegistry::find_process_id(uint32_t session_number) const {
  const std::scoped_lock lock(mutex_);
  const auto owner = owners_.find(session_number);
  return owner == owners_.end() ? 0 : owner->second->get_process_id();
}

void LockOwnerRegistry::visit_owners(absl::FunctionRef<void(const LockOwner&)> visitor) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [session_number, owner] : owners_) visitor(*owner);
}

}  // namespace sidedb
