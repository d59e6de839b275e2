#include "primary/locks/row_lock.h"

namespace sidedb {
namespace {

// In the order of RowLockMode, each mode conflicts with one more, starting from kUpdate.
bool is_blocking(const RowLock::Holder& holder, const LockOwner& requester, RowLockMode mode) {
  return holder.owner && holder.owner.get() != &requester &&
         static_cast<int>(holder.mode) + static_cast<int>(mode) >= static_cast<int>(RowLockMode::kUpdate);
}

auto find_owner(std::vector<RowLock::Holder>& holders, const LockOwner& owner) {
  return std::ranges::find(holders, &owner, [](const RowLock::Holder& holder) { return holder.owner.get(); });
}

}  // namespace

void RowLock::visit_holders(absl::FunctionRef<void(const Holder&)> visitor) const {
  if (writer_.owner) visitor(writer_);
  std::ranges::for_each(get_sharers(), visitor);
}

bool RowLock::has_reader() const { return writer_.has_read || std::ranges::any_of(get_sharers(), &Holder::has_read); }

Blockers RowLock::list_blockers(const LockOwner& owner, RowLockMode mode) const {
  Blockers blockers;
  if (is_blocking(writer_, owner, mode)) blockers.push_back(writer_.owner->get_transaction());
  for (const Holder& sharer : get_sharers()) {
    if (is_blocking(sharer, owner, mode)) blockers.push_back(sharer.owner->get_transaction());
  }
  return blockers;
}

void RowLock::add_waiter(const LockOwnerPointer& owner, RowLockMode mode) {
  get_others().waiters.push_back({owner, mode});
}

void RowLock::remove_waiter(const LockOwner& owner) {
  std::vector<Holder>& waiters = get_others().waiters;
  if (const auto waiter = find_owner(waiters, owner); waiter != waiters.end()) waiters.erase(waiter);
}

void RowLock::release(const LockOwner& owner, std::optional<RowLockMode> kept_mode) {
  Holder holder = remove_holder(owner);
  if (kept_mode) {
    const bool has_snapshot_row = holder.has_snapshot_row && *kept_mode != RowLockMode::kKeyShare;
    add_holder({std::move(holder.owner), *kept_mode, holder.has_read, has_snapshot_row});
  }
  if (others_) grant_waiting_requests();
}

RowLock::Others& RowLock::get_others() {
  if (!others_) others_ = std::make_unique<Others>();
  return *others_;
}

std::span<const RowLock::Holder> RowLock::get_sharers() const {
  return others_ ? std::span(others_->sharers) : std::span<const Holder>();
}

RowLock::Holder* RowLock::find_sharer(const LockOwner& owner) {
  const auto sharer = find_owner(others_->sharers, owner);
  return sharer == others_->sharers.end() ? nullptr : &*sharer;
}

bool RowLock::try_acquire_beside_holders(const LockOwnerPointer& owner, RowLockMode mode) {
  const auto blocks_request = [&](const Holder& holder) { return is_blocking(holder, *owner, mode); };
  if (blocks_request(writer_) || std::ranges::any_of(get_sharers(), blocks_request)) return false;
  const Holder previous = remove_holder(*owner);
  add_holder({owner, mode, previous.has_read, previous.has_snapshot_row});
  return true;
}

RowLock::Holder RowLock::remove_holder(const LockOwner& owner) {
  Holder* const found = find_holder(owner);
  if (found == nullptr) return {};
  Holder holder = std::exchange(*found, {});
  if (found != &writer_) {
    std::swap(*found, others_->sharers.back());
    others_->sharers.pop_back();
  }
  return holder;
}

void RowLock::add_holder(Holder holder) {
  if (holder.mode >= RowLockMode::kNoKeyUpdate) {
    writer_ = std::move(holder);
  } else {
    get_others().sharers.push_back(std::move(holder));
  }
}

void RowLock::grant_waiting_requests() {
  std::vector<Holder>& waiters = others_->waiters;
  for (auto waiter = waiters.begin(); waiter != waiters.end();) {
    if (is_blocking(writer_, *waiter->owner, waiter->mode) || !try_acquire(waiter->owner, waiter->mode)) {
      ++waiter;
      continue;
    }
    waiter->owner->notify();
    waiter = waiters.erase(waiter);
  }
}

}  // namespace sidedb
