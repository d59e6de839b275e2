#include "cluster_admin/cluster_observer.h"

#include "cluster_admin/node_calls.h"
#include "protocol/placement_messages.h"

namespace sidedb {
namespace {

constexpr Duration kLogTimeout = 2s;
constexpr size_t kMaximumCountAttempts = 3;

std::vector<NodeConfig> list_responsive_page_servers(const ClusterSummary& summary) {
  std::vector<NodeConfig> servers;
  std::ranges::copy_if(summary.nodes, std::back_inserter(servers), [&](const NodeConfig& node) {
    return node.role == Role::kPageServer && summary.statuses.at(node.name);
  });
  return servers;
}

// Without an active primary, it returns all of servers.
Task<std::vector<NodeConfig>> exclude_lagging_servers(const ClusterSummary& summary, std::vector<NodeConfig> servers) {
  std::vector<NodeConfig> primaries;
  std::ranges::copy_if(summary.nodes, std::back_inserter(primaries), [&](const NodeConfig& node) {
    const Result<NodeStatus>& status = summary.statuses.at(node.name);
    return (node.role == Role::kPrimary || node.role == Role::kStandby) && status && status->is_active;
  });
  const auto answers = co_await collect_answers(primaries, ListLaggingServers{});
  for (const auto& [primary, lagging_servers] : answers) {
    std::erase_if(servers, [&](const NodeConfig& server) { return lagging_servers.contains(server.name); });
  }
  co_return servers;
}

Task<Result<PlacementSummary>> count_shards(const ClusterSummary& summary, LogReader& log_reader) {
  SIDEDB_CO_ASSIGN(PlacementSummary placement,
                   co_await log_reader.summarize_placement(summary.commit_lsn, {}, kLogTimeout));
  const std::vector<NodeConfig> page_servers = list_responsive_page_servers(summary);
  const std::vector<NodeConfig> current_servers = co_await exclude_lagging_servers(summary, page_servers);
  auto servers = co_await collect_answers(current_servers, ListIncompleteReplicas{placement.catalog_lsn});
  Lsn report_lsn = placement.catalog_lsn;
  for (const auto& [name, server] : servers) report_lsn = std::max(report_lsn, server.applied_lsn);
  SIDEDB_CO_ASSIGN(placement, co_await log_reader.summarize_placement(report_lsn, std::move(servers), kLogTimeout));
  const DroppedReplicasByServer dropped_replicas = co_await poll_dropped_replicas(page_servers, placement.catalog_lsn);
  placement.under_replicated_shard_count +=
      count_under_replicated_dropped_shards(dropped_replicas, placement.catalog_lsn);
  co_return placement;
}

// Makes summary.nodes the current members, and polls those that have no status yet.
Task<> poll_members(const ClusterConfig& cluster, ClusterSummary& summary) {
  summary.nodes.clear();
  std::vector<NodeConfig> new_nodes;
  for (const NodeConfig* node : cluster.list_nodes()) {
    summary.nodes.push_back(*node);
    if (!summary.statuses.contains(node->name)) new_nodes.push_back(*node);
  }
  std::erase_if(summary.statuses,
                [&](const auto& entry) { return cluster.get_state(entry.first) == MemberState::kRemoved; });
  summary.statuses.merge(co_await poll_node_statuses(new_nodes));
}

// Polls the members that summary has no status of, and fills in the rest. Returns whether the placement has changed
// since that poll.
Task<bool> complete_summary(const ClusterConfig& cluster, LogReader& log_reader, ClusterSummary& summary) {
  co_await poll_members(cluster, summary);
  for (const auto& [name, status] : summary.statuses) {
    if (status) summary.commit_lsn = std::max(summary.commit_lsn, Lsn(status->get_metric("commit_lsn")));
  }
  const Status log_status = co_await log_reader.refresh_members(summary.commit_lsn, kLogTimeout);
  co_await poll_members(cluster, summary);
  for (const NodeConfig& node : summary.nodes) {
    const Result<NodeStatus>& status = summary.statuses.at(node.name);
    if (!status) continue;
    if (cluster.get_state(node.name) == MemberState::kJoining) summary.joining_nodes.push_back(node.name);
    if (node.role == Role::kLogNode) summary.end_lsn = std::max(summary.end_lsn, Lsn(status->get_metric("flush_lsn")));
    if (node.role == Role::kPageServer) {
      summary.stored_bytes += status->get_metric("stored_bytes");
      summary.staged_bytes += status->get_metric("staged_bytes");
    }
  }
  if (!log_status) co_return false;
  Result<PlacementSummary> placement = co_await count_shards(summary, log_reader);
  if (!placement) co_return false;
  summary.primary = placement->primary;
  summary.shard_count = placement->shard_count;
  summary.backup_error = placement->backup_error;
  summary.under_replicated_shard_count = placement->under_replicated_shard_count;
  summary.replica_counts = std::move(placement->replica_counts);
  co_return placement->catalog_lsn > summary.commit_lsn;
}

}  // namespace

Task<NodeStatuses> poll_node_statuses(const std::vector<NodeConfig>& nodes) {
  return call_nodes(nodes, GetNodeStatus{});
}

Task<std::map<NodeName, ProcessUsage>> poll_process_usage(const std::vector<NodeConfig>& nodes) {
  return collect_answers(nodes, GetProcessUsage{});
}

Task<DroppedReplicasByServer> poll_dropped_replicas(const std::vector<NodeConfig>& servers, Lsn minimum_lsn) {
  return collect_answers(servers, ListDroppedReplicas{minimum_lsn});
}

// A shard that is split or moved after the poll can seem to lack a replica, above all if it moves to a server that has
// just started. It then polls again, except for the nodes that would cost another timeout.
Task<ClusterSummary> summarize_cluster(const ClusterConfig& cluster, LogReader& log_reader) {
  NodeStatuses timed_out_statuses;
  for (size_t attempt = 1;; ++attempt) {
    ClusterSummary summary{.statuses = std::move(timed_out_statuses)};
    const bool has_placement_changed = co_await complete_summary(cluster, log_reader, summary);
    if (!has_placement_changed || summary.under_replicated_shard_count == 0 || attempt == kMaximumCountAttempts) {
      co_return summary;
    }
    timed_out_statuses = std::move(summary.statuses);
    std::erase_if(timed_out_statuses, [](const auto& entry) { return !entry.second.has_error(ErrorCode::kTimeout); });
  }
}

}  // namespace sidedb
