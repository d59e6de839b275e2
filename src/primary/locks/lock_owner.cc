#include "primary/locks/lock_owner.h"

#include <absl/algorithm/container.h>

namespace sidedb {

void LockOwner::end_transaction() {
  commit_lsn_.store(Lsn(), std::memory_order_release);
  snapshot_.store(Lsn(), std::memory_order_release);
  transaction_count_.store(transaction_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

bool LockOwner::add_shared_lock_if(MapId table, absl::FunctionRef<bool()> is_allowed) {
  const std::scoped_lock lock(mutex_);
  if (!is_allowed()) return false;
  shared_tables_.push_back(table);
  return true;
}

LockOwner::TableList LockOwner::take_shared_locks() {
  const std::scoped_lock lock(mutex_);
  TableList tables = shared_tables_;
  shared_tables_.clear();
  return tables;
}

TransactionId LockOwner::find_shared_lock_holder(MapId table) const {
  const std::scoped_lock lock(mutex_);
  return absl::c_linear_search(shared_tables_, table) ? get_transaction() : TransactionId();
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

void LockOwnerRegistry::visit_owners(absl::FunctionRef<void(const LockOwner&)> visitor) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [session_number, owner] : owners_) visitor(*owner);
}

}  // namespace sidedb
