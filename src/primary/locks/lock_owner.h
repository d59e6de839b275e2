// The part of a session that other threads see: its transaction's identity, snapshot and weak table locks, and the
// means to wake or interrupt it.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "primary/delay_trace.h"
#include "primary/locks/spinning_mutex.h"
#include "runtime/synchronization.h"
#include "sql/lock_modes.h"

namespace sidedb {

// The session number in the high half, and the session's transaction count in the low half.
using TransactionId = StrongInteger<struct TransactionIdTag, uint64_t>;

inline uint32_t get_session_number(TransactionId transaction) { return transaction.value >> 32; }

struct WeakTableLock {
  MapId table;
  TableLockMode mode = TableLockMode::kAccessShare;

  bool operator==(const WeakTableLock&) const = default;
};

// Thread-safe, except where a method is marked as being for the session's own loop.
class LockOwner {
 public:
  using WeakLockList = absl::InlinedVector<WeakTableLock, 8>;

  explicit LockOwner(uint32_t session_number) : session_number_(session_number) {}

  uint32_t get_session_number() const { return session_number_; }
  // Of the SQL session; zero for internal work.
  uint32_t get_process_id() const { return process_id_; }
  void set_process_id(uint32_t process_id) { process_id_ = process_id; }
  TransactionId get_transaction() const {
    return TransactionId(uint64_t{session_number_} << 32 | transaction_count_.load(std::memory_order_relaxed));
  }
  // Own loop, after all locks are released: gives the next transaction a new id.
  void end_transaction();

  // Zero if there is none.
  Lsn get_snapshot() const { return snapshot_.load(); }
  void set_snapshot(Lsn snapshot) { snapshot_.store(snapshot); }
  // The read lease covers the snapshot, and every position from this one on unless it is zero.
  Lsn get_history_begin() const { return history_begin_.load(std::memory_order_acquire); }
  // Own loop. Precedes a read at lsn, a recent position other than the snapshot. Returns lsn.
  Lsn retain_history_from(Lsn lsn) {
    if (!get_history_begin()) history_begin_.store(lsn, std::memory_order_relaxed);
    return lsn;
  }
  void release_history() { history_begin_.store(Lsn(), std::memory_order_relaxed); }
  // Own loop. As release_history(), but the lease covers snapshots until the next call or the transaction's end.
  void replace_history_by(std::vector<Lsn> snapshots);
  // Appends those snapshots. Call it after get_history_begin(), so that one of the two covers each.
  void append_other_snapshots(std::vector<Lsn>& snapshots) const;
  // Nonzero from the append of the commit record until end_transaction().
  Lsn get_commit_lsn() const { return commit_lsn_.load(std::memory_order_acquire); }
  void set_commit_lsn(Lsn lsn) { commit_lsn_.store(lsn, std::memory_order_release); }

  // Own loop. Records weak_lock if is_allowed() holds, atomically for find_weak_lock_holder().
  bool add_weak_lock_if(WeakTableLock weak_lock, absl::FunctionRef<bool()> is_allowed);
  // Own loop. In the order of their acquisition.
  const WeakLockList& get_weak_locks() const { return weak_locks_; }
  // Own loop. Removes and returns all but the first kept_count.
  WeakLockList take_weak_locks(size_t kept_count);
  // Own loop. Removes the last entry that equals weak_lock, which is held.
  void remove_weak_lock(WeakTableLock weak_lock);
  // The id of the current transaction if is_conflicting() holds for one of its weak locks, else zero.
  TransactionId find_weak_lock_holder(absl::FunctionRef<bool(const WeakTableLock&)> is_conflicting) const;

  DelayTrace& get_trace() { return trace_; }
  const DelayTrace& get_trace() const { return trace_; }

  void interrupt(Error error);
  void clear_interrupt();
  Status check_interrupt() const;

  // Makes the pending or next wait evaluate its condition again.
  void notify() { notifier_.notify(); }
  // Own loop. Returns false after timeout.
  Task<bool> wait_for_notification(Duration timeout) { return notifier_.wait_for(timeout); }
  // Own loop. Whoever makes is_ready() true must call notify().
  Task<Status> wait_until(absl::FunctionRef<bool()> is_ready);

 private:
  const uint32_t session_number_;
  std::atomic<uint32_t> process_id_ = 0;
  std::atomic<uint32_t> transaction_count_ = 1;
  std::atomic<Lsn> snapshot_;
  std::atomic<Lsn> history_begin_;
  std::atomic<Lsn> commit_lsn_;
  std::atomic<bool> is_interrupted_ = false;
  Notifier notifier_;
  DelayTrace trace_;

  mutable SpinningMutex mutex_;
  Error interrupt_error_;
  WeakLockList weak_locks_;
  std::vector<Lsn> other_snapshots_;
};

using LockOwnerPointer = std::shared_ptr<LockOwner>;

// Awaits task unless owner is interrupted first. The task then runs on, so it must own its arguments.
template <typename T>
Task<Result<T>> await_interruptibly(LockOwnerPointer owner, Task<Result<T>> task) {
  using ResultSlot = std::shared_ptr<std::optional<Result<T>>>;
  const auto slot = std::make_shared<std::optional<Result<T>>>();
  spawn([](Task<Result<T>> inner, ResultSlot output, LockOwnerPointer waiter) -> Task<> {
    output->emplace(co_await inner);
    waiter->notify();
  }(std::move(task), slot, owner));
  SIDEDB_CO_TRY(co_await owner->wait_until([&] { return slot->has_value(); }));
  co_return std::move(**slot);
}

// All live owners. Thread-safe.
class LockOwnerRegistry {
 public:
  // The owner stays registered until its last reference is dropped, which must precede the registry's destruction.
  LockOwnerPointer create_owner();
  // Zero if the session has ended.
  uint32_t find_process_id(uint32_t session_number) const;
  // visitor must not create or destroy an owner.
  void visit_owners(absl::FunctionRef<void(const LockOwner&)> visitor) const;

 private:
  mutable std::mutex mutex_;
  uint32_t last_session_number_ = 0;
  std::map<uint32_t, const LockOwner*> owners_;
};

}  // namespace sidedb
