// The lock of one key, with PostgreSQL's four modes. As there, a request that conflicts with no holder is granted even
// if others wait; waiters are served in the order of their requests.
#pragma once

#include "primary/locks/wait_graph.h"
#include "sql/engine.h"

namespace sidedb {

// Guarded by the mutex of its cache entry.
class RowLock {
 public:
  struct Holder {
    LockOwnerPointer owner;
    RowLockMode mode = RowLockMode::kUpdate;
    bool has_read = false;  // it has been given the key's version, so a publish that changes the row must wait for it
    // That version was in its snapshot, and its mode has kept the row unchanged since.
    bool has_snapshot_row = false;
    bool has_removed_row = false;  // it has deleted the row or changed its key
  };

  bool is_held() const { return writer_.owner || (others_ && !others_->sharers.empty()); }
  // The holder that may write the key, or null.
  const LockOwner* get_writer() const { return writer_.owner.get(); }
  // Null if owner does not hold the lock. Valid until the next change.
  Holder* find_holder(const LockOwner& owner) {
    if (writer_.owner.get() == &owner) return &writer_;
    return others_ ? find_sharer(owner) : nullptr;
  }
  // Calls visitor for each holder.
  void visit_holders(absl::FunctionRef<void(const Holder&)> visitor) const;
  // Whether a holder has has_read.
  bool has_reader() const;
  // The holders other than owner whose modes conflict with mode.
  Blockers list_blockers(const LockOwner& owner, RowLockMode mode) const;

  // mode is stronger than any that owner holds. Returns false if it conflicts with another holder.
  bool try_acquire(const LockOwnerPointer& owner, RowLockMode mode) {
    if (is_held() || mode < RowLockMode::kNoKeyUpdate) return try_acquire_beside_holders(owner, mode);
    writer_ = {owner, mode};
    return true;
  }
  // After try_acquire() has failed. owner is notified when it holds mode.
  void add_waiter(const LockOwnerPointer& owner, RowLockMode mode);
  // Withdraws owner's waiting request, if it has one.
  void remove_waiter(const LockOwner& owner);
  // Lowers owner's mode to kept_mode, or ends its hold, and grants the requests that no longer conflict.
  void release(const LockOwner& owner, std::optional<RowLockMode> kept_mode = std::nullopt);

 private:
  struct Others {
    std::vector<Holder> sharers;  // in kKeyShare or kShare
    std::vector<Holder> waiters;
  };

  Others& get_others();
  std::span<const Holder> get_sharers() const;
  Holder* find_sharer(const LockOwner& owner);
  bool try_acquire_beside_holders(const LockOwnerPointer& owner, RowLockMode mode);
  // The result's owner is null if owner is no holder.
  Holder remove_holder(const LockOwner& owner);
  void add_holder(Holder holder);
  void grant_waiting_requests();

  Holder writer_;                   // in kNoKeyUpdate or kUpdate
  std::unique_ptr<Others> others_;  // null until the first sharer or waiter
};

}  // namespace sidedb
