// An operator's decision to continue without log nodes that may hold the only copy of acknowledged commits.
#pragma once

#include <optional>

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

struct AcceptedLoss {
  std::optional<Lsn> end_lsn;  // from which the log continues; nullopt if the log was not changed
  // The log lacked the commits from here up to end_lsn, which only page servers had.
  std::optional<Lsn> previous_end_lsn;
  std::vector<NodeName> rewound_servers;
  // If set, this or an earlier command has kept shards that held the rows of other positions than this one.
  Lsn forced_lsn;
};

// Lets the responding log nodes finish their recovery with their best log, and rewinds the page servers that have later
// commits. If those cannot restore the log's end, the log moves forward to the latest position that they can restore.
// If there is none, or a shard has no replica that responds, it fails before it changes the log, unless is_forced.
// After any failure it can be repeated.
Task<Result<AcceptedLoss>> accept_data_loss(const ClusterConfig& cluster, bool is_forced = false);

}  // namespace sidedb
