// One attempt to publish a sealed load, as transactions see it: a lock request of the lowest priority on the load's
// keys. A holder is a transaction that has locked and read one of those keys; the publish record is appended only while
// there is none, so no transaction can overwrite a loaded row with a value derived from its predecessor.
//
// A transaction with a kUpdate lock in a guarded map is a holder too. With such a lock it adds a unique value or
// removes a referenced row, after a check that has not seen the load.
#pragma once

#include <set>

#include "catalog/catalog.h"
#include "primary/locks/lock_owner.h"
#include "primary/locks/spinning_mutex.h"

namespace sidedb {

enum class PublishPhase : uint8_t {
  kWarming,   // cache misses also look their key up in the load
  kTracking,  // in addition, a row lock needs that lookup and registers its holder
  kHolding,   // in addition, a transaction that is not yet a holder waits
  kClosed,    // there is no holder, and there will be none
  kFinished,  // published or abandoned
};

// Thread-safe.
class StagedPublish {
 public:
  struct Holder {
    TransactionId transaction;
    MapId table;
    std::string key;  // the first of the load's keys that it locked
  };

  explicit StagedPublish(OpenLoad load, std::set<MapId> guarded_maps = {})
      : load_(std::move(load)), guarded_maps_(std::move(guarded_maps)) {}

  const OpenLoad& get_load() const { return load_; }
  bool is_guarded(MapId map) const { return guarded_maps_.contains(map); }
  PublishPhase get_phase() const { return phase_.load(); }

  // ---- For transactions ----

  // Makes owner's transaction a holder. If it returns false, owner is notified when it should try again.
  bool try_add_holder(const LockOwnerPointer& owner, MapId table, std::string_view key);
  // Called after the transaction has released its row locks.
  void remove_transaction(TransactionId transaction);
  // Abandons the publish with error, unless it is closed.
  void cancel(const Error& error);

  // ---- For the publisher ----

  // For a transaction that locked its key before kTracking.
  void add_holder(Holder holder);
  std::vector<Holder> list_holders() const;
  // Lets those of transactions that are waiting become holders.
  void admit_waiters(const std::set<TransactionId>& transactions);
  // Enters kTracking, kHolding or kFinished. Returns the error of cancel(), if there was one.
  Status set_phase(PublishPhase phase);
  // Moves from kHolding to kClosed if there is no holder.
  bool try_close();
  // Returns early when the last holder ends during kHolding.
  Task<bool> wait_for_holders(Duration timeout) { return holders_ended_.wait_for(timeout); }
  Status check_cancellation() const;
  uint64_t get_delayed_transaction_count() const;

 private:
  struct Waiter {
    Holder holder;
    LockOwnerPointer owner;
  };

  void notify_waiters();

  const OpenLoad load_;
  const std::set<MapId> guarded_maps_;
  std::atomic<PublishPhase> phase_ = PublishPhase::kWarming;
  Notifier holders_ended_;

  mutable SpinningMutex mutex_;
  Status cancellation_ = Ok{};
  std::map<TransactionId, Holder> holders_;
  std::map<TransactionId, Waiter> waiters_;
  uint64_t delayed_transaction_count_ = 0;
};

// False if the load does not write table, or its seal proves that it does not have key.
bool may_contain_key(const OpenLoad& load, MapId table, std::string_view key);

}  // namespace sidedb
