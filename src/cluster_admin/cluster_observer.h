// Collects the state of a cluster from its nodes, for the command line and the benchmark. It needs no particular node.
#pragma once

#include <optional>

#include "common/cluster_config.h"
#include "log_client/log_reader.h"
#include "placement/dropped_shards.h"
#include "runtime/node.h"
#include "runtime/task.h"

namespace sidedb {

using NodeStatuses = std::map<NodeName, Result<NodeStatus>>;

// Has an entry for each of nodes. A node that does not answer within a second has an error.
Task<NodeStatuses> poll_node_statuses(const std::vector<NodeConfig>& nodes);

// Omits the nodes that do not answer.
Task<std::map<NodeName, ProcessUsage>> poll_process_usage(const std::vector<NodeConfig>& nodes);

// Omits the page servers that do not answer or have not applied minimum_lsn.
Task<DroppedReplicasByServer> poll_dropped_replicas(const std::vector<NodeConfig>& servers, Lsn minimum_lsn);

struct ClusterSummary {
  std::vector<NodeConfig> nodes;  // the current members; those of the cluster file if no log node answers
  NodeStatuses statuses;
  std::vector<NodeName> joining_nodes;
  NodeName primary;  // the winner of the newest term; empty if no log node answers
  Lsn commit_lsn;
  Lsn end_lsn;
  uint64_t stored_bytes = 0;  // over the page servers that answer, as is staged_bytes
  uint64_t staged_bytes = 0;
  std::optional<size_t> shard_count;  // nullopt if no log node answers
  // Those with too few complete replicas on page servers that answer, and dropped ones that a snapshot needs.
  size_t under_replicated_shard_count = 0;
  std::string backup_error;
  ReplicaCounts replica_counts;
};

Task<ClusterSummary> summarize_cluster(const ClusterConfig& cluster, LogReader& log_reader);

}  // namespace sidedb
