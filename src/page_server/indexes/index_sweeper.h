// Removes the stale entries that loads leave in this server's index replicas. See journal/index-sweep.md.
//
// A sweep compares the index with its table at one leased LSN, and adds a run of tombstones with that LSN as their
// stamp. Earlier reads do not see them, every later write of an entry supersedes them, and compaction removes the
// hidden versions once the history horizon has passed them. A tombstone is thus valid in any replica of its key,
// whatever splits, copies and compactions happen meanwhile, and losing one only leaves a stale entry.
#pragma once

#include "page_server/indexes/sweep_coordinator.h"
#include "page_server/indexes/sweep_participant.h"

namespace sidedb {

class IndexSweeper {
 public:
  IndexSweeper(const ClusterConfig& cluster, ReplicaStore& store, SweepParticipant& participant)
      : cluster_(cluster), store_(store), participant_(participant) {}

  // Starts a sweep whenever one is due for the replicas of participant. Never returns. Call it on a foreground loop,
  // because it renews a lease.
  Task<> sweep_indexes();

 private:
  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  SweepParticipant& participant_;
  std::unique_ptr<PageClient> page_client_;
  ReadLease lease_;
  SweepCoordinator coordinator_{store_, lease_};
};

}  // namespace sidedb
