// Publishes sealed loads while transactions run. journal/publish-protocol.md explains the protocol.
#pragma once

#include "primary/publish/conflict_checker.h"

namespace sidedb {

// Belongs to the maintenance loop. Publishes that write or check a common table run one at a time.
class Publisher {
 public:
  Publisher(SharedState& shared, LoopState& loop, ConflictCheckers& checkers)
      : shared_(shared), loop_(loop), checkers_(checkers) {}

  // Returns the LSN of the load's publish record, which may not be durable yet. Errors: see ProposeChange.
  Task<Result<Lsn>> publish_load(PublishLoad request);

 private:
  struct Attempt {
    const PublishLoad& request;
    const Catalog& catalog;
    const OpenLoad& load;
    std::shared_ptr<ConflictChecker> checker;
    const LoadConstraints& constraints;
    std::set<MapId> tables;  // those that the load writes or checks
  };

  Task<Result<Lsn>> stage_and_publish(const Attempt& attempt);
  // publish is staged in maps.
  Task<Result<Lsn>> run_phases(const Attempt& attempt, StagedPublish& publish, const std::vector<MapStatePointer>& maps,
                               const LockOwnerPointer& owner);
  Status check_seal_is_current(const Attempt& attempt) const;

  SharedState& shared_;
  LoopState& loop_;
  ConflictCheckers& checkers_;
  std::set<MapId> busy_tables_;
};

}  // namespace sidedb
