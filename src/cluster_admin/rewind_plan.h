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
  CatalogPointer catalog;              // at position
  Lsn log_start_lsn;                   // the log has the records from here up to position
  std::vector<Term> later_terms;       // of the log after position
  std::vector<LogPosition> term_ends;  // of the log; empty if it lacks position
};

// The replicas that have exactly the rows at target.position, or get them from the log. Fails with
// kObjectNotInPrerequisiteState if a shard has none, unless all its replicas are incomplete anyway. With
// ignores_absent_servers, a server that does not respond counts as incomplete.
Result<KeptShards> select_exact_replicas(const RewindTarget& target, const StoredDataSummaries& servers,
                                         bool ignores_absent_servers);

// As select_exact_replicas(), but a shard without such a replica gets the complete one that has flushed the most.
KeptShards select_closest_replicas(const RewindTarget& target, const StoredDataSummaries& servers);

// Fails if only absent servers may have a shard. They would give it up if the log started anew at target.position.
Status check_no_shard_is_absent(const RewindTarget& target, const StoredDataSummaries& servers);

// A shard of which every replica responds and lacks rows at some position.
struct LostShard {
  std::string table_name;
  std::vector<NodeName> replica_names;
  Lsn last_complete_lsn;  // the latest earlier position at which a server has all its rows, or zero
  // Some server has rows of it for the present, which a rewind to that position would discard.
  bool has_later_replica = false;
};

std::vector<LostShard> list_lost_shards(const RewindTarget& target, const StoredDataSummaries& servers);

// The position at which the history of server leaves the log, if it does and the log has a later term. Without a term
// in common, it is the latest possible one, and no replica of server is exact there.
std::optional<LogPosition> find_divergence(const StoredLogSummary& log, const StoredDataSummary& server);

// The last position of one term that both a page server and the log have.
LogPosition compute_common_end(LogPosition server_end, LogPosition log_end);

// Null if term_ends lacks term.
const LogPosition* find_term_end(const std::vector<LogPosition>& term_ends, Term term);

// Adds to each server the earlier terms that another one knows. Histories that share a term are equal before it.
void share_term_ends(StoredDataSummaries& servers);

// Fails if some servers have applied the term of log_end, and others are in a later term that may not have followed it,
// as after a restore that they missed. absent_names count as servers of the former kind.
Status check_single_history(const StoredDataSummaries& servers, LogPosition log_end,
                            std::vector<NodeName> absent_names);

}  // namespace sidedb
