// An operator's decision to continue without log nodes that may hold the only copy of acknowledged commits, or without
// the commits from a load on whose files no page server has.
#pragma once

#include <optional>

#include "cluster_admin/page_server_rewinder.h"

namespace sidedb {

struct AcceptedLoss {
  std::optional<Lsn> end_lsn;  // from which the log continues; nullopt if the log was not changed
  // The log lacked the commits from here up to end_lsn, which only page servers had.
  std::optional<Lsn> previous_end_lsn;
  std::vector<NodeName> rewound_servers;
  // If set, this or an earlier command has kept shards that held the rows of other positions than this one.
  Lsn forced_lsn;
  // If it has a target, the commits after that and up to discarded_end_lsn are discarded, or would be with is_forced.
  ShardRecovery recovery;
  Lsn discarded_end_lsn;
  // Set if the recovery of lost shards has failed or was refused. The other fields say what has changed nevertheless.
  std::optional<Error> recovery_error;
};

// Lets the responding log nodes finish their recovery with their best log, and rewinds the page servers that have later
// commits. If those cannot restore the log's end, the log moves forward to the latest position that they can restore.
// If there is none, or a shard has no replica that responds, it fails before it changes the log, unless is_forced.
// If a shard then has no complete replica, is_forced returns the cluster to the last position at which it had one,
// unless the same call may have needed is_forced for an earlier step. It never starts an empty log.
// After any failure it can be repeated.
Task<Result<AcceptedLoss>> accept_data_loss(const ClusterConfig& cluster, bool is_forced = false);

}  // namespace sidedb
