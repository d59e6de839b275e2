#include "pgwire/activity/cluster_sessions.h"

#include "runtime/shared_channel.h"

namespace sidedb {
namespace {

constexpr Duration kListTimeout = 1500ms;
constexpr Duration kSignalTimeout = 5s;
constexpr Duration kCountTimeout = 250ms;

std::vector<const NodeConfig*> list_endpoint_nodes(const ClusterConfig& cluster) {
  std::vector<const NodeConfig*> nodes = cluster.list_primary_candidates();
  std::ranges::copy(cluster.list_nodes(Role::kScanWorker), std::back_inserter(nodes));
  return nodes;
}

template <typename Request>
Task<Result<typename Request::Response>> call_endpoint_node(const NodeConfig& node, Request request, Duration timeout) {
  const std::shared_ptr<RpcChannel> channel = acquire_shared_channel(node.get_rpc_address());
  co_return co_await channel->call(request, timeout);
}

template <typename Request>
auto call_endpoint_nodes(std::span<const NodeConfig* const> nodes, const Request& request, Duration timeout) {
  std::vector<Task<Result<typename Request::Response>>> calls;
  calls.reserve(nodes.size());
  for (const NodeConfig* node : nodes) calls.push_back(call_endpoint_node(*node, request, timeout));
  return wait_for_all(std::move(calls));
}

}  // namespace

Task<SessionCounts> count_cluster_sessions(const ClusterConfig& cluster, CountSessions request) {
  const auto responses = co_await call_endpoint_nodes(list_endpoint_nodes(cluster), request, kCountTimeout);
  SessionCounts counts;
  for (const Result<SessionCounts>& response : responses) {
    if (!response) continue;
    counts.role_count += response->role_count;
    counts.database_count += response->database_count;
  }
  co_return counts;
}

Task<ClusterSessions> list_cluster_sessions(const ClusterConfig& cluster) {
  ClusterSessions result;
  const std::vector<const NodeConfig*> gateways = cluster.list_nodes(Role::kGateway);
  const std::vector<Status> resumptions = co_await call_endpoint_nodes(gateways, ResumeSessions{}, kListTimeout);
  for (size_t index = 0; index < gateways.size(); ++index) {
    if (resumptions[index].has_error(ErrorCode::kTimeout)) result.silent_nodes.push_back(gateways[index]->name);
  }
  const std::vector<const NodeConfig*> nodes = list_endpoint_nodes(cluster);
  auto responses = co_await call_endpoint_nodes(nodes, ListSessions{}, kListTimeout);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (responses[index].has_error(ErrorCode::kTimeout)) result.silent_nodes.push_back(nodes[index]->name);
    if (!responses[index]) continue;
    for (SessionActivity& session : *responses[index])
      result.sessions.emplace_back(std::move(session)).node = nodes[index]->name;
  }
  co_return result;
}

Task<Result<bool>> signal_session(const ClusterConfig& cluster, const SessionActivity& session, bool terminates) {
  return call_endpoint_node(*cluster.find_node(session.node),
                            SignalSession{session.process_id, session.session_start, terminates}, kSignalTimeout);
}

}  // namespace sidedb
