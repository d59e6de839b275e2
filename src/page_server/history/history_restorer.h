// A server that was cut off lets its read leases expire, and collects their history. Once they are renewed, its
// replicas are no copies for those snapshots, so they count as damaged and are copied from a peer that has the history.
#pragma once

#include "page_server/transfer/peer_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// True if a replica that has collected peer_history has all leased positions that replica has, and another one.
bool has_more_leased_history(const RetentionHorizons& peer_history, const Replica& replica,
                             const HistoryRetention& retention);

// Belongs to the apply loop.
class HistoryRestorer {
 public:
  HistoryRestorer(const ClusterConfig& cluster, ReplicaStore& store) : cluster_(cluster), store_(store) {}

  // Marks those replicas as damaged, for ReplicaCopier. Never returns.
  Task<> watch_leases();
  Task<Result<GetCollectedHistory::Response>> get_collected_history(GetCollectedHistory request);

 private:
  // In ascending order.
  std::vector<ShardId> list_shards_without_leased_history() const;
  void mark_replicas(const NodeName& peer, const GetCollectedHistory::Response& peer_histories);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  RpcChannelPool channels_;
};

}  // namespace sidedb
