#include "pgwire/activity/cluster_sessions.h"

#include <absl/base/no_destructor.h>

#include "common/weak_cache.h"
#include "runtime/shared_channel.h"
#include "runtime/synchronization.h"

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

Task<ClusterSessions> fetch_cluster_sessions(const ClusterConfig& cluster) {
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

// The callers of one event loop share the first fetch that starts after their call.
struct SharedListing {
  Semaphore mutex{1};
  uint64_t fetch_count = 0;
  std::shared_ptr<const ClusterSessions> result;
};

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

Task<std::shared_ptr<const ClusterSessions>> list_cluster_sessions(const ClusterConfig& cluster) {
  static absl::NoDestructor<WeakCache<const EventLoop*, SharedListing>> listings;
  const auto listing =
      listings->find_or_create_value(&get_current_loop(), [] { return std::make_shared<SharedListing>(); });
  const uint64_t earlier_fetch_count = listing->fetch_count;
  const Semaphore::Permit permit = co_await listing->mutex.acquire();
  if (listing->fetch_count == earlier_fetch_count) {
    ++listing->fetch_count;
    listing->result = std::make_shared<const ClusterSessions>(co_await fetch_cluster_sessions(cluster));
  }
  co_return listing->result;
}

Task<Result<bool>> signal_session(const ClusterConfig& cluster, const SessionActivity& session, bool terminates) {
  return call_endpoint_node(*cluster.find_node(session.node),
                            SignalSession{session.process_id, session.session_start, terminates}, kSignalTimeout);
}

}  // namespace sidedb
