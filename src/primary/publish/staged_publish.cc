#include "primary/publish/staged_publish.h"

namespace sidedb {

bool StagedPublish::try_add_holder(const LockOwnerPointer& owner, MapId table, std::string_view key) {
  const TransactionId transaction = owner->get_transaction();
  const std::scoped_lock lock(mutex_);
  if (phase_ == PublishPhase::kFinished) {
    owner->notify();
    return false;
  }
  if (holders_.contains(transaction)) return true;
  Holder holder{transaction, table, std::string(key)};
  if (phase_ == PublishPhase::kTracking) {
    holders_.emplace(transaction, std::move(holder));
    return true;
  }
  if (waiters_.emplace(transaction, Waiter{std::move(holder), owner}).second) ++delayed_transaction_count_;
  return false;
}

void StagedPublish::remove_transaction(TransactionId transaction) {
  if (phase_ == PublishPhase::kWarming) return;
  const std::scoped_lock lock(mutex_);
  waiters_.erase(transaction);
  if (holders_.erase(transaction) > 0 && holders_.empty() && phase_ == PublishPhase::kHolding) holders_ended_.notify();
}

void StagedPublish::cancel(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (phase_ >= PublishPhase::kClosed) return;
  cancellation_ = error;
  phase_ = PublishPhase::kFinished;
  notify_waiters();
}

void StagedPublish::add_holder(Holder holder) {
  const std::scoped_lock lock(mutex_);
  const TransactionId transaction = holder.transaction;
  holders_.emplace(transaction, std::move(holder));
}

std::vector<StagedPublish::Holder> StagedPublish::list_holders() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Holder> holders;
  holders.reserve(holders_.size());
  for (const auto& [transaction, holder] : holders_) holders.push_back(holder);
  return holders;
}

void StagedPublish::admit_waiters(const std::set<TransactionId>& transactions) {
  const std::scoped_lock lock(mutex_);
  for (const TransactionId transaction : transactions) {
    auto waiter = waiters_.extract(transaction);
    if (!waiter) continue;
    holders_.emplace(transaction, std::move(waiter.mapped().holder));
    waiter.mapped().owner->notify();
  }
}

Status StagedPublish::set_phase(PublishPhase phase) {
  const std::scoped_lock lock(mutex_);
  SIDEDB_TRY(cancellation_);
  phase_ = phase;
  notify_waiters();
  return Ok{};
}

bool StagedPublish::try_close() {
  const std::scoped_lock lock(mutex_);
  if (phase_ != PublishPhase::kHolding || !holders_.empty()) return false;
  phase_ = PublishPhase::kClosed;
  return true;
}

Status StagedPublish::check_cancellation() const {
  const std::scoped_lock lock(mutex_);
  return cancellation_;
}

uint64_t StagedPublish::get_delayed_transaction_count() const {
  const std::scoped_lock lock(mutex_);
  return delayed_transaction_count_;
}

void StagedPublish::notify_waiters() {
  for (const auto& [transaction, waiter] : waiters_) waiter.owner->notify();
  waiters_.clear();
}

bool may_contain_key(const OpenLoad& load, MapId table, std::string_view key) {
  if (std::ranges::count(load.begin.tables, table) == 0) return false;
  const auto bound = load.seal.key_upper_bounds.find(table);
  return bound == load.seal.key_upper_bounds.end() || key < bound->second;
}

}  // namespace sidedb
