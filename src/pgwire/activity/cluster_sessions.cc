#include "pgwire/activity/cluster_sessions.h"

#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr Duration kListTimeout = 1500ms;
constexpr Duration kSignalTimeout = 5s;

Task<Result<ListSessions::Response>> list_node_sessions(const NodeConfig& node) {
  RpcChannel channel(node.get_rpc_address());
  co_return co_await channel.call(ListSessions{}, kListTimeout);
}

}  // namespace

Task<ClusterSessions> list_cluster_sessions(const ClusterConfig& cluster) {
  std::vector<const NodeConfig*> nodes = cluster.list_primary_candidates();
  std::ranges::copy(cluster.list_nodes(Role::kScanWorker), std::back_inserter(nodes));
  std::vector<Task<Result<ListSessions::Response>>> calls;
  calls.reserve(nodes.size());
  for (const NodeConfig* node : nodes) calls.push_back(list_node_sessions(*node));
  auto responses = co_await wait_for_all(std::move(calls));
  ClusterSessions result;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (responses[index].has_error(ErrorCode::kTimeout)) result.silent_nodes.push_back(nodes[index]->name);
    if (!responses[index]) continue;
    for (SessionActivity& session : *responses[index])
      result.sessions.emplace_back(std::move(session)).node = nodes[index]->name;
  }
  co_return result;
}

Task<Result<bool>> signal_session(const ClusterConfig& cluster, const SessionActivity& session, bool terminates) {
  RpcChannel channel(cluster.find_node(session.node)->get_rpc_address());
  co_return co_await channel.call(SignalSession{session.process_id, session.session_start, terminates}, kSignalTimeout);
}

}  // namespace sidedb
