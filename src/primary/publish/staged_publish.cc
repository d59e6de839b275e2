#include "primary/publish/staged_publish.h"

namespace sidedb {
namespace {

// An older holder is unlikely to end within a hold.
constexpr Duration kMaximumRecentHolderAge = 4 * StagedPublish::kMaximumHold;
// Bounds the probes for one transaction in one round.
constexpr size_t kMaximumUniqueValues = 1024;

void add_claim(StagedPublish::Holder& holder, const Claim& claim) {
  if (holder.is_definite) return;
  holder.is_definite = claim.kind == ClaimKind::kDefinite;
  holder.has_referenced_value |= claim.kind == ClaimKind::kReferencedValue;
  if (holder.claim_count++ == 0 || holder.is_definite) {
    holder.map = claim.map;
    holder.key = claim.key;
  }
  if (claim.kind == ClaimKind::kUniqueValue || claim.kind == ClaimKind::kReferencedValue) {
    holder.unique_values.emplace_back(claim.map, claim.key);
  }
  if (holder.is_definite) holder.unique_values.clear();
}

StagedPublish::Holder make_holder(TransactionId transaction, TimePoint now, const Claim& claim) {
  StagedPublish::Holder holder{transaction, now};
  add_claim(holder, claim);
  return holder;
}

StagedPublish::Holder copy_without_values(const StagedPublish::Holder& holder) {
  return {holder.transaction, holder.start_time,           holder.map,        holder.key,
          holder.is_definite, holder.has_referenced_value, holder.claim_count};
}

}  // namespace

bool StagedPublish::try_add_holder(const LockOwnerPointer& owner, const Claim& claim) {
  const TransactionId transaction = owner->get_transaction();
  const TimePoint now = get_monotonic_time();
  const std::scoped_lock lock(mutex_);
  if (phase_ == PublishPhase::kFinished) {
    owner->notify();
    return false;
  }
  end_hold_if_expired(now);
  if (const auto waiter = waiters_.find(transaction); waiter != waiters_.end()) {
    if (!waiter->second.is_in_long_hold || now < waiter->second.long_hold_deadline) return false;
    admit_waiter(waiter, now);
  }
  if (const auto holder = holders_.find(transaction); holder != holders_.end()) {
    add_claim(holder->second, claim);
    return true;
  }
  const bool is_in_long_hold = needs_long_hold(transaction, now);
  if (!is_in_long_hold && !is_in_hold()) {
    insert_holder(make_holder(transaction, now, claim));
    return true;
  }
  if (!is_in_long_hold && !hold_deadline_) hold_deadline_ = now + kMaximumHold;
  if (is_in_long_hold && now >= long_hold_deadline_) long_hold_deadline_ = now + long_hold_;
  waiters_.emplace(transaction,
                   Waiter{make_holder(transaction, now, claim), owner, is_in_long_hold, long_hold_deadline_});
  ++delayed_transaction_count_;
  return false;
}

void StagedPublish::add_holder(TransactionId transaction, const Claim& claim) {
  const std::scoped_lock lock(mutex_);
  if (phase_ == PublishPhase::kFinished) return;
  waiters_.erase(transaction);
  if (const auto holder = holders_.find(transaction); holder != holders_.end()) return add_claim(holder->second, claim);
  insert_holder(make_holder(transaction, get_monotonic_time(), claim));
}

void StagedPublish::add_parent_locker(TransactionId transaction) {
  const std::scoped_lock lock(mutex_);
  parent_lockers_.insert(transaction);
}

void StagedPublish::remove_transaction(TransactionId transaction) {
  if (phase_ == PublishPhase::kWarming) return;
  const std::scoped_lock lock(mutex_);
  waiters_.erase(transaction);
  parent_lockers_.erase(transaction);
  const auto holder = holders_.find(transaction);
  if (holder == holders_.end()) return;
  if (long_hold_ > kMaximumHold && get_monotonic_time() - holder->second.start_time > kMaximumHold) {
    slow_sessions_.insert(get_session_number(transaction));
  } else {
    slow_sessions_.erase(get_session_number(transaction));
  }
  erase_holder(holder);
}

void StagedPublish::cancel(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (phase_ == PublishPhase::kFinished) return;
  cancellation_ = error;
  release_waiters();
}

Blockers StagedPublish::list_blockers() const {
  std::unique_lock lock(mutex_);
  if (phase_ == PublishPhase::kFinished) return {};
  Blockers blockers = table_lock_blockers_;
  lock.unlock();
  const TimePoint latest_start_time = get_monotonic_time() - kMaximumHold;
  for (const Holder& holder : list_holders()) {
    if (holder.is_definite && holder.start_time < latest_start_time) blockers.push_back(holder.transaction);
  }
  return blockers;
}

void StagedPublish::set_table_lock_blockers(Blockers blockers) {
  const std::scoped_lock lock(mutex_);
  table_lock_blockers_ = std::move(blockers);
}

Status StagedPublish::start_tracking() {
  const std::scoped_lock lock(mutex_);
  SIDEDB_TRY(cancellation_);
  phase_ = PublishPhase::kTracking;
  return Ok{};
}

void StagedPublish::request_hold() {
  const std::scoped_lock lock(mutex_);
  if (phase_ != PublishPhase::kTracking) return;
  if (const Holder* oldest = find_oldest_holder()) {
    awaited_holder_ = oldest->transaction;
  } else {
    phase_ = PublishPhase::kClosed;
  }
}

bool StagedPublish::is_hold_pending() {
  const std::scoped_lock lock(mutex_);
  end_hold_if_expired(get_monotonic_time());
  return phase_ == PublishPhase::kTracking ? bool(awaited_holder_) : is_in_hold();
}

bool StagedPublish::is_closed_without_waiters() const {
  const std::scoped_lock lock(mutex_);
  return phase_ == PublishPhase::kClosed && waiters_.empty();
}

bool StagedPublish::finish_if_closed(absl::FunctionRef<void()> append) {
  const std::scoped_lock lock(mutex_);
  if (phase_ != PublishPhase::kClosed) return false;
  append();
  release_waiters();
  return true;
}

void StagedPublish::finish() {
  const std::scoped_lock lock(mutex_);
  release_waiters();
}

std::vector<StagedPublish::Holder> StagedPublish::list_holders() const {
  std::vector<Holder> holders;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [transaction, holder] : holders_) holders.push_back(copy_without_values(holder));
  }
  std::ranges::stable_sort(holders, {}, &Holder::start_time);
  return holders;
}

std::vector<StagedPublish::Holder> StagedPublish::take_provisional_claims(Duration minimum_age) {
  const TimePoint latest_start_time = get_monotonic_time() - minimum_age;
  const std::scoped_lock lock(mutex_);
  std::vector<Holder> holders;
  for (auto& [transaction, holder] : holders_) {
    holder.is_definite |= holder.has_referenced_value && parent_lockers_.contains(transaction);
    if (holder.is_definite || holder.start_time > latest_start_time) continue;
    auto& values = holder.unique_values;
    const auto batch_begin = values.end() - static_cast<ptrdiff_t>(std::min(values.size(), kMaximumUniqueValues));
    holders.push_back(copy_without_values(holder));
    holders.back().unique_values.assign(std::make_move_iterator(batch_begin), std::make_move_iterator(values.end()));
    values.erase(batch_begin, values.end());
  }
  return holders;
}

void StagedPublish::dismiss_holder(const Holder& holder) {
  const std::scoped_lock lock(mutex_);
  const auto current = holders_.find(holder.transaction);
  if (current != holders_.end() && current->second.claim_count == holder.claim_count &&
      current->second.unique_values.empty()) {
    erase_holder(current);
  }
}

void StagedPublish::confirm_holder(TransactionId transaction, const Claim& claim) {
  const std::scoped_lock lock(mutex_);
  if (const auto holder = holders_.find(transaction); holder != holders_.end()) add_claim(holder->second, claim);
}

void StagedPublish::admit_waiters(
    absl::FunctionRef<std::set<TransactionId>(std::vector<TransactionId>)> list_blockers) {
  const std::scoped_lock lock(mutex_);
  if (waiters_.empty() || holders_.empty()) return;
  std::vector<TransactionId> holders;
  holders.reserve(holders_.size());
  for (const auto& [transaction, holder] : holders_) holders.push_back(transaction);
  for (const TransactionId blocker : list_blockers(std::move(holders))) {
    if (const auto waiter = waiters_.find(blocker); waiter != waiters_.end())
      admit_waiter(waiter, get_monotonic_time());
  }
}

Status StagedPublish::check_cancellation() const {
  const std::scoped_lock lock(mutex_);
  return cancellation_;
}

uint64_t StagedPublish::get_delayed_transaction_count() const {
  const std::scoped_lock lock(mutex_);
  return delayed_transaction_count_;
}

bool StagedPublish::needs_long_hold(TransactionId transaction, TimePoint now) const {
  if (!slow_sessions_.contains(get_session_number(transaction))) return false;
  const Holder* oldest = find_oldest_holder();
  return oldest == nullptr || now - oldest->start_time < long_hold_;
}

const StagedPublish::Holder* StagedPublish::find_oldest_holder() const {
  const auto oldest = std::ranges::min_element(holders_, {}, [](const auto& entry) { return entry.second.start_time; });
  return oldest == holders_.end() ? nullptr : &oldest->second;
}

void StagedPublish::insert_holder(Holder holder) {
  const TransactionId transaction = holder.transaction;
  const TimePoint start_time = holder.start_time;
  holders_.emplace(transaction, std::move(holder));
  // The publisher's last check would miss the commit of this holder.
  if (phase_ == PublishPhase::kClosed) end_hold(start_time);
}

void StagedPublish::erase_holder(Holders::iterator holder) {
  const bool is_awaited = holder->first == awaited_holder_;
  holders_.erase(holder);
  if (is_awaited && phase_ == PublishPhase::kTracking) {
    const Holder* oldest = find_oldest_holder();
    const bool is_old = oldest != nullptr && get_monotonic_time() - oldest->start_time > kMaximumRecentHolderAge;
    awaited_holder_ = is_old ? oldest->transaction : TransactionId();
    if (!is_old) phase_ = PublishPhase::kHolding;
  }
  if (phase_ != PublishPhase::kHolding || !holders_.empty()) return;
  phase_ = PublishPhase::kClosed;
  closed_.notify();
}

void StagedPublish::admit_waiter(Waiters::iterator waiter, TimePoint now) {
  Waiter admitted = std::move(waiters_.extract(waiter).mapped());
  admitted.holder.start_time = now;
  admitted.owner->notify();
  insert_holder(std::move(admitted.holder));
}

void StagedPublish::end_hold_if_expired(TimePoint now) {
  if (is_in_hold() && hold_deadline_ && now >= *hold_deadline_) end_hold(now);
}

void StagedPublish::end_hold(TimePoint now) {
  phase_ = PublishPhase::kTracking;
  hold_deadline_.reset();
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    if (!waiter->second.is_in_long_hold) admit_waiter(waiter, now);
  }
}

void StagedPublish::release_waiters() {
  phase_ = PublishPhase::kFinished;
  for (const auto& [transaction, waiter] : waiters_) waiter.owner->notify();
  waiters_.clear();
}

}  // namespace sidedb
