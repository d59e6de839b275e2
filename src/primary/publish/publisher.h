// Publishes sealed loads while transactions run. journal/publish-protocol.md explains the protocol.
#pragma once

#include "primary/publish/conflict_checker.h"

namespace sidedb {

// Belongs to the maintenance loop. Publishes that share a table run one at a time.
class Publisher {
 public:
  Publisher(SharedState& shared, LoopState& loop, ConflictCheckers& checkers)
      : shared_(shared), loop_(loop), checkers_(checkers) {}

  // Returns the LSN of the load's publish record, which may not be durable yet. Errors: see ProposeChange.
  Task<Result<Lsn>> publish_load(PublishLoad request);

 private:
  bool is_any_table_busy(const std::vector<MapId>& tables) const;
  Task<Result<Lsn>> stage_and_publish(const PublishLoad& request, const Catalog& catalog);
  Task<Result<Lsn>> run_phases(const PublishLoad& request, const Catalog& catalog, StagedPublish& publish,
                               const std::vector<MapStatePointer>& tables, const LockOwnerPointer& owner);
  Task<Status> check_conflicts(const OpenLoad& load);

  SharedState& shared_;
  LoopState& loop_;
  ConflictCheckers& checkers_;
  std::set<MapId> busy_tables_;
};

}  // namespace sidedb
