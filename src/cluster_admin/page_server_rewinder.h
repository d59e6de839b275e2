// The part of `sidedb log accept-data-loss` that concerns page servers: it finds a position that all shards can be
// restored to, and rewinds the servers that are beyond it.
#pragma once

#include "cluster_admin/rewind_plan.h"
#include "common/cluster_config.h"
#include "runtime/rpc.h"

namespace sidedb {

// The shards that are lost at the log's end, and the latest position at which they were not.
struct ShardRecovery {
  std::vector<LostShard> lost_shards;
  std::optional<RewindTarget> target;  // nullopt if no earlier position has any of them
  LoadsByLabel later_loads;            // published after target
};

// Belongs to one loop. log_channel leads to the bulk address of the node with the best log, which ends at log_end.
class PageServerRewinder {
 public:
  // With is_forced, no shard makes a function refuse.
  PageServerRewinder(const ClusterConfig& cluster, ClusterId cluster_id, bool is_forced)
      : cluster_(cluster), cluster_id_(cluster_id), is_forced_(is_forced) {}

  // Call it first. The other functions consider only the servers that have responded to it and belong to the cluster.
  Task<Status> read_summaries();
  LogPosition get_latest_position() const;

  // If no server is beyond log_end: fails if a shard has only absent replicas, which may be.
  Task<Status> check_shards_are_available(RpcChannel& log_channel, LogPosition log_end);
  // Otherwise: stops those servers, and chooses the position from which the log continues.
  Task<Result<ContinueLog>> prepare_continuation(RpcChannel& log_channel, LogPosition log_end);
  // Returns the names of the servers that had commits which a later term of the log has replaced.
  Task<Result<std::vector<NodeName>>> rewind_diverged_servers(RpcChannel& log_channel);

  // For an active log, which has latest_catalog. Changes nothing but flushes memtables.
  // Fails if other shards cannot be restored to the position that the lost ones need.
  Task<Result<ShardRecovery>> plan_shard_recovery(CatalogPointer latest_catalog, StoredLogSummary log);

  // The position at which this or an earlier command has kept an inexact replica, or zero.
  Lsn get_forced_lsn() const;
  // False if no function would have refused without is_forced so far.
  bool may_have_needed_force() const;

 private:
  // Repeats request while the server restarts.
  template <typename Request>
  Task<Result<typename Request::Response>> call_server(NodeName name, Request request);
  // Reads the summaries again, and waits for a limited time until they have reached lsn.
  Task<Status> refresh_summaries(Lsn lsn);
  // The latest position before that of lost_shards at which none of them is lost, as far as there is one.
  Task<Result<std::optional<RewindTarget>>> find_earlier_target(std::vector<LostShard> lost_shards);
  // Fails if a log node of members, which the responding log nodes do not know, has a log beyond log_end.
  Task<Status> check_unknown_log_nodes(Members members, LogPosition log_end);
  // The last position that the log shares with the servers, if they can restore it.
  Task<Result<LogPosition>> find_common_position(RpcChannel& log_channel, LogPosition log_end);
  // The latest position after log_end that the servers can restore without the log.
  Task<std::optional<RewindTarget>> find_later_target(LogPosition log_end);
  Task<Result<CatalogPointer>> read_server_catalog(Lsn lsn, LogPosition log_end);
  // The labels of the servers' history from the start of the log up to target. Fails if some may be missing.
  Task<Result<StoredLabels>> read_server_labels(RpcChannel& log_channel, const RewindTarget& target,
                                                LogPosition log_end);
  // Declares the closest replica of each shard to be complete at the latest position of any server.
  Task<Result<RewindTarget>> force_latest_target(LogPosition log_end);
  Task<Status> rewind_server(NodeName name, const RewindTarget& target, std::vector<ShardId> kept_shards,
                             bool is_inexact);

  const ClusterConfig& cluster_;
  const ClusterId cluster_id_;
  const bool is_forced_;
  RpcChannelPool channels_;
  StoredDataSummaries servers_;
  Lsn forced_lsn_;  // of this command
  bool has_lost_labels_ = false;
};

}  // namespace sidedb
