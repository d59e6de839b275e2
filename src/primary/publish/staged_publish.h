// One attempt to publish a sealed load, as transactions see it: a lock request of the lowest priority on what the load
// changes. A holder is a transaction with a lock that conflicts with it (see LoadFootprint). The publish record is
// appended only while there is none, so no transaction can overwrite a loaded row with a value derived from its
// predecessor.
//
// To reach such a moment the publisher starts a hold, in which transactions wait instead of becoming holders. The
// waiters themselves end a hold after kMaximumHold, so nothing that delays the publisher delays them.
#pragma once

#include <set>

#include "primary/locks/lock_owner.h"
#include "primary/locks/spinning_mutex.h"
#include "primary/locks/wait_graph.h"
#include "primary/publish/load_footprint.h"

namespace sidedb {

enum class PublishPhase : uint8_t {
  kWarming,   // cache misses also look their key up in the load
  kTracking,  // in addition, a row lock needs that lookup and registers its holder
  kHolding,   // in addition, a transaction that is not yet a holder waits
  kClosed,    // as kHolding, and there is no holder
  kFinished,  // published or abandoned
};

struct Claim {
  ClaimKind kind = ClaimKind::kDefinite;
  MapId map;
  std::string_view key;
};

// Thread-safe.
class StagedPublish {
 public:
  // From the arrival of a hold's first waiter. With kRetryInterval, a transaction waits less than 10 ms.
  static constexpr Duration kMaximumHold = 8ms;
  // A transaction for which try_add_holder() has failed calls it again after this time, or when it is notified.
  static constexpr Duration kRetryInterval = 1ms;

  struct Holder {
    TransactionId transaction;
    TimePoint start_time;
    MapId map;
    std::string key;  // of its first definite claim, or else of its first claim
    bool is_definite = false;
    bool has_referenced_value = false;
    uint64_t claim_count = 0;
    std::vector<std::pair<MapId, std::string>> unique_values;  // those that have not been probed yet
  };

  // long_hold is Settings::publish_long_hold_ms.
  StagedPublish(LoadFootprint footprint, Duration long_hold)
      : footprint_(std::move(footprint)), long_hold_(long_hold) {}

  const LoadFootprint& get_footprint() const { return footprint_; }
  const OpenLoad& get_load() const { return footprint_.get_load(); }
  PublishPhase get_phase() const { return phase_.load(); }

  // ---- For transactions ----

  // Makes owner's transaction a holder, unless it must wait.
  bool try_add_holder(const LockOwnerPointer& owner, const Claim& claim);
  // For a transaction that cannot wait, or that made claim before kTracking. It ends kClosed.
  void add_holder(TransactionId transaction, const Claim& claim);
  // For a lock for which LoadFootprint::rewrites_referenced_row() is true. It precedes the claims of that row's values.
  void add_parent_locker(TransactionId transaction);
  // Called after the transaction has released its row locks.
  void remove_transaction(TransactionId transaction);
  // Abandons the publish with error, unless it has finished.
  void cancel(const Error& error);

  // The transactions whose end the publisher awaits: those with a conflicting table lock, and then the holders with a
  // definite claim that are older than a hold, oldest first.
  Blockers list_blockers() const;

  // ---- For the publisher ----

  // Leaves kWarming. Returns the error of cancel(), if there was one.
  Status start_tracking();
  // In kTracking, once all holders are registered. The hold starts when the oldest holder has ended and all others are
  // recent, because it would otherwise delay transactions in vain.
  void request_hold();
  // Returns false once the requested hold has expired.
  bool is_hold_pending();
  // Returns early when the phase becomes kClosed.
  Task<bool> wait_for_closure(Duration timeout) { return closed_.wait_for(timeout); }
  // Whether the phase is kClosed and no transaction waits for the hold to end.
  bool is_closed_without_waiters() const;
  // In kClosed: calls append, which must not suspend, and finishes. Returns false in any other phase.
  bool finish_if_closed(absl::FunctionRef<void()> append);
  void finish();
  void set_table_lock_blockers(Blockers blockers);

  // Oldest first, without their unique_values.
  std::vector<Holder> list_holders() const;
  // Those that have only provisional claims, and are older than minimum_age. Moves a bounded batch of each one's
  // unique_values into the result, so the caller must probe them or abandon the publish.
  std::vector<Holder> take_provisional_claims(Duration minimum_age);
  // holder is from take_provisional_claims(). It is kept if it has further values, or has made another claim since.
  void dismiss_holder(const Holder& holder);
  void confirm_holder(TransactionId transaction, const Claim& claim);
  // Lets the waiters among list_blockers(holders) become holders.
  void admit_waiters(absl::FunctionRef<std::set<TransactionId>(std::vector<TransactionId>)> list_blockers);
  Status check_cancellation() const;
  uint64_t get_delayed_transaction_count() const;

 private:
  struct Waiter {
    Holder holder;  // its start_time is that of the wait
    LockOwnerPointer owner;
    bool is_in_long_hold = false;
    TimePoint long_hold_deadline;
  };
  using Holders = std::map<TransactionId, Holder>;
  using Waiters = std::map<TransactionId, Waiter>;

  // These need mutex_.
  bool is_in_hold() const { return phase_ == PublishPhase::kHolding || phase_ == PublishPhase::kClosed; }
  bool needs_long_hold(TransactionId transaction, TimePoint now) const;
  // Null if there is no holder.
  const Holder* find_oldest_holder() const;
  void insert_holder(Holder holder);
  void erase_holder(Holders::iterator holder);
  void admit_waiter(Waiters::iterator waiter, TimePoint now);
  void end_hold_if_expired(TimePoint now);
  void end_hold(TimePoint now);
  void release_waiters();

  const LoadFootprint footprint_;
  const Duration long_hold_;
  std::atomic<PublishPhase> phase_ = PublishPhase::kWarming;
  Notifier closed_;

  mutable SpinningMutex mutex_;
  Status cancellation_ = Ok{};
  Holders holders_;
  Waiters waiters_;
  std::set<TransactionId> parent_lockers_;
  Blockers table_lock_blockers_;
  TransactionId awaited_holder_;  // the oldest one, while a hold is requested and has not started
  std::optional<TimePoint> hold_deadline_;
  // The waiters of a long hold continue together. With a deadline for each, some of many would always be holders.
  TimePoint long_hold_deadline_;
  std::set<uint32_t> slow_sessions_;  // for a long hold: those whose last holder lasted longer than kMaximumHold
  uint64_t delayed_transaction_count_ = 0;
};

}  // namespace sidedb
