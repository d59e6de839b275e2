// Decides which replicas can provide each shard at a log position, after the log has lost commits. Pure functions.
#pragma once

#include "protocol/recovery_messages.h"

namespace sidedb {

// Of the cluster's page servers that respond.
using StoredDataSummaries = std::map<NodeName, StoredDataSummary>;
// See DiscardLostCommits::kept_shards.
using KeptShards = std::map<NodeName, std::vector<ShardId>>;

struct RewindTarget {
  LogPosition position;
  CatalogPointer catalog;                // at position
  Lsn log_start_lsn;                     // the log has the records from here up to position
  Term next_term = Term::get_maximum();  // that follows position in the log
};

// The replicas that have exactly the rows at target.position, or get them from the log. Fails with
// kObjectNotInPrerequisiteState if a shard has none, unless all its replicas are incomplete anyway. With
// ignores_absent_servers, a server that does not respond counts as incomplete.
Result<KeptShards> select_exact_replicas(const RewindTarget& target, const StoredDataSummaries& servers,
                                         bool ignores_absent_servers);

// As select_exact_replicas(), but a shard without such a replica gets the complete one that has flushed the most.
KeptShards select_closest_replicas(const RewindTarget& target, const StoredDataSummaries& servers);

// The position at which the history of server leaves the log, if it does and the log has a later term.
std::optional<LogPosition> find_divergence(const StoredLogSummary& log, const StoredDataSummary& server);

}  // namespace sidedb
