// Adds, drains and removes nodes, for the command line. Each step is one log record.
#pragma once

#include "log_client/log_reader.h"
#include "runtime/failover_channel.h"

namespace sidedb {

// Another member whose data directory is that of node, contains it or is inside it; null if there is none.
const NodeConfig* find_node_sharing_directory(const ClusterConfig& cluster, const NodeConfig& node);

// Belongs to the event loop that created it, and lives as long as its process. Every call may be repeated.
class MembershipEditor {
 public:
  explicit MembershipEditor(const ClusterConfig& cluster)
      : cluster_(cluster), log_reader_(LogReader::create(cluster)), primary_(cluster, Role::kPrimary) {}

  // Brings the cluster's membership up to date.
  Task<Status> refresh_catalog();

  // Also makes a draining node active again. A log node or standby needs activate_node() afterwards.
  Task<Status> add_node(NodeConfig node);
  // Returns what the node still lacks, as a phrase that follows its name; empty once it is active.
  Task<Result<std::string>> activate_node(NodeName name);
  // Starts the drain. kObjectNotInPrerequisiteState if the other nodes cannot take the node's shards or work.
  Task<Status> drain_node(NodeName name);
  // What the node still holds or runs, as a phrase that follows its name; empty if it is drained.
  Task<Result<std::string>> describe_remaining_work(NodeName name);
  // Refuses what drain_node() refuses, and a node with remaining work. With interrupts_work, only replicas count.
  Task<Status> remove_node(NodeName name, bool interrupts_work);

 private:
  // These fail with kPreconditionFailed if another command has changed the members since their checks.
  Task<Status> try_add_node(NodeConfig node);
  Task<Status> try_drain_node(NodeName name);
  Task<Status> try_remove_node(NodeName name, bool interrupts_work);

  Task<Result<const NodeConfig*>> read_node(NodeName name);
  Status check_address_is_unused(const NodeConfig& node) const;
  Status check_node_is_dispensable(const NodeConfig& node) const;
  std::string describe_replicas(const NodeConfig& node) const;
  Task<std::string> describe_running_work(const NodeConfig& node);
  Task<Result<NodeStatus>> read_node_status(const NodeConfig& node);
  // Another active page server that lacks catalogs which a hold or a snapshot needs. Empty if there is none.
  Task<NodeName> find_server_copying_catalogs(const NodeConfig& node);
  // Counts the node's replicas of dropped maps that have all their copies on other active servers.
  Task<size_t> count_redundant_replicas(const NodeConfig& node);
  Task<Status> propose_state(const NodeConfig& node, MemberState state);

  const ClusterConfig& cluster_;
  std::unique_ptr<LogReader> log_reader_;
  FailoverChannel primary_;
  RpcChannelPool channels_;
  CatalogPointer catalog_;
};

}  // namespace sidedb
