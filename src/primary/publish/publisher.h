// Publishes sealed loads while transactions run. journal/publish-protocol.md explains the protocol.
#pragma once

#include <deque>

#include "primary/publish/conflict_checker.h"
#include "primary/publish/load_key_filters.h"
#include "primary/publish/publish_queue.h"
#include "primary/publish/starvation_detector.h"
#include "runtime/rpc.h"

namespace sidedb {

class CacheProber;
class CorrectionWriter;
class HolderDrain;

// Belongs to the maintenance loop. Publishes that write or check a common table run one at a time.
class Publisher {
 public:
  Publisher(SharedState& shared, LoopState& loop, ConflictCheckers& checkers)
      : shared_(shared), loop_(loop), checkers_(checkers) {}

  // Returns the LSN of the load's publish record, which may not be durable yet. Errors: see ProposeChange.
  // Once is_disconnected() returns true, the request ends without a publish.
  Task<Result<Lsn>> publish_load(PublishLoad request, DisconnectCheck is_disconnected);

 private:
  struct Attempt {
    PublishLoad request;
    const DisconnectCheck& is_disconnected;
    const Catalog& catalog;
    const OpenLoad& load;
    ConflictChecker& checker;
    const LoadConstraints& constraints;
    std::set<MapId> tables;                  // those that the load writes or checks
    std::shared_ptr<const StagedRows> rows;  // see PublishedRows
    const PublishQueue::Ticket* ticket = nullptr;
  };
  struct LockConflict {
    MapId table;
    Blockers blockers;
  };

  Task<Result<Lsn>> try_to_publish(PublishLoad request, const Catalog& catalog, const DisconnectCheck& is_disconnected);
  Task<Result<Lsn>> stage_and_publish(const Attempt& attempt);
  // Those after kWarming.
  Task<Result<Lsn>> run_phases(const Attempt& attempt, StagedPublish& publish, CacheProber& prober, LockOwner& owner,
                               Duration warmup_time, CorrectionWriter* corrections);
  // Takes all table locks of attempt, or none. Until should_stop(), it waits for one of them while it holds no other.
  Task<std::optional<LockConflict>> lock_tables(const Attempt& attempt, LockOwner& owner,
                                                absl::FunctionRef<bool(const Blockers&)> should_stop);
  Error make_blocked_error(const Attempt& attempt, const StagedPublish& publish, const HolderDrain& drain,
                           const std::optional<LockConflict>& conflict);
  // Returns nullopt if publish has left kClosed. The caller holds the table locks.
  Result<std::optional<Lsn>> append_publish(const Attempt& attempt, StagedPublish& publish,
                                            CorrectionWriter* corrections);
  Status check_preconditions(const PublishLoad& request) const;
  Status check_definitions(const Attempt& attempt) const;
  void retain_key_filters(LoadKeyFiltersPointer filters);
  // Tells the other sealed loads.
  void record_publish(const Attempt& attempt, const Catalog& previous_catalog, Lsn lsn);

  SharedState& shared_;
  LoopState& loop_;
  ConflictCheckers& checkers_;
  PublishQueue queue_;
  std::map<LoadId, StarvationDetector> starvation_detectors_;
  std::deque<LoadKeyFiltersPointer>
      key_filters_;  // of the last publishes, for the entries that have not been used since
  uint64_t key_filter_bytes_ = 0;
};

}  // namespace sidedb
