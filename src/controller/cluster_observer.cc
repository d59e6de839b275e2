#include "controller/cluster_observer.h"

#include "page_server/messages.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr Duration kResponseTimeout = 1s;
constexpr size_t kMaximumCountAttempts = 3;

template <typename Request>
Task<Result<typename Request::Response>> call_node(const NodeConfig& node, Request request) {
  RpcChannel channel(node.get_rpc_address());
  co_return co_await channel.call(request, kResponseTimeout);
}

template <typename Request, typename Response = Result<typename Request::Response>>
Task<std::map<NodeName, Response>> call_nodes(const std::vector<NodeConfig>& nodes, Request request) {
  std::vector<Task<Response>> calls;
  calls.reserve(nodes.size());
  for (const NodeConfig& node : nodes) calls.push_back(call_node(node, request));
  std::vector<Response> responses = co_await wait_for_all(std::move(calls));
  std::map<NodeName, Response> responses_by_node;
  for (size_t i = 0; i < nodes.size(); ++i) responses_by_node.emplace(nodes[i].name, std::move(responses[i]));
  co_return responses_by_node;
}

// Sets the shard counts of summary: a copy counts if it is complete and catalog lists it as a replica. Returns the
// greatest LSN at which a server has described its replicas.
Task<Lsn> count_shards(const ClusterConfig& cluster, const Catalog& catalog, ClusterSummary& summary) {
  std::vector<NodeConfig> servers;
  for (const NodeConfig* node : cluster.list_nodes(Role::kPageServer)) {
    if (summary.statuses.at(node->name)) servers.push_back(*node);
  }
  const auto reports = co_await call_nodes(servers, GetServerReport{catalog.lsn});
  Lsn report_lsn;
  std::map<ShardId, size_t> replica_counts;
  for (const auto& [server, report] : reports) {
    if (!report) continue;
    report_lsn = std::max(report_lsn, report->progress.applied_lsn);
    for (const ReplicaReport& replica : report->replicas) {
      const ShardMap* map = catalog.find_map(replica.map);
      const Shard* shard = map ? map->find_shard(replica.shard) : nullptr;
      replica_counts[replica.shard] += replica.is_complete && shard && shard->has_replica(server);
    }
  }
  summary.shard_count = 0;
  summary.under_replicated_shard_count = 0;
  for (const auto& [id, map] : catalog.maps) {
    *summary.shard_count += map->shards.size();
    for (const Shard& shard : map->shards) {
      summary.under_replicated_shard_count += replica_counts[shard.id] < map->replica_count;
    }
  }
  co_return report_lsn;
}

}  // namespace

Task<NodeStatuses> poll_node_statuses(const std::vector<NodeConfig>& nodes) {
  return call_nodes(nodes, GetNodeStatus{});
}

Task<std::map<NodeName, ProcessUsage>> poll_process_usage(const std::vector<NodeConfig>& nodes) {
  const auto responses = co_await call_nodes(nodes, GetProcessUsage{});
  std::map<NodeName, ProcessUsage> usage;
  for (const auto& [name, response] : responses) {
    if (response) usage.emplace(name, *response);
  }
  co_return usage;
}

Task<ClusterSummary> summarize_cluster(const ClusterConfig& cluster, LogReader& log_reader) {
  ClusterSummary summary{co_await poll_node_statuses(cluster.nodes)};
  for (const NodeConfig& node : cluster.nodes) {
    Result<NodeStatus>& status = summary.statuses.at(node.name);
    if (!status) continue;
    summary.commit_lsn = std::max(summary.commit_lsn, Lsn(status->get_metric("commit_lsn")));
    if (node.role == Role::kLogNode) summary.end_lsn = std::max(summary.end_lsn, Lsn(status->get_metric("flush_lsn")));
    if (node.role == Role::kPageServer) {
      summary.stored_bytes += status->get_metric("stored_bytes");
      summary.staged_bytes += status->get_metric("staged_bytes");
    }
  }

  // A shard that is split or moved between the catalog and the reports seems to lack a replica, so then count again.
  Lsn minimum_lsn = summary.commit_lsn;
  std::optional<Lsn> counted_lsn;
  for (size_t attempt = 0; attempt < kMaximumCountAttempts; ++attempt) {
    const Result<CatalogPointer> catalog = co_await log_reader.read_catalog(minimum_lsn, 2 * kResponseTimeout);
    if (!catalog || std::exchange(counted_lsn, (*catalog)->lsn) == (*catalog)->lsn) break;
    summary.primary = (*catalog)->primary;
    minimum_lsn = co_await count_shards(cluster, **catalog, summary);
    if (summary.under_replicated_shard_count == 0) break;
    minimum_lsn = std::max(minimum_lsn, (*catalog)->lsn);
  }
  co_return summary;
}

}  // namespace sidedb
