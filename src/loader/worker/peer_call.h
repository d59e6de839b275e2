// Calls from one loader's tasks to another loader.
#pragma once

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/rpc.h"

namespace sidedb {

// A busy loader may be slow, so timeout can be long: health checks tell it from one that is paused or cut off.
template <typename Request>
Task<Result<typename Request::Response>> call_peer(const ClusterConfig& cluster, RpcChannelPool& channels,
                                                   NodeName peer, Request request, Duration timeout) {
  constexpr Duration kHealthCheckInterval = 1s;
  constexpr Duration kHealthCheckTimeout = 3s;
  SIDEDB_CO_ASSIGN(const NodeConfig* node, cluster.get_node(peer));
  const auto response = start_task(channels.get_channel(node->get_bulk_address()).call(request, timeout));
  while (true) {
    if (auto result = co_await response.wait_for(kHealthCheckInterval)) co_return *std::move(result);
    SIDEDB_CO_TRY(co_await channels.get_channel(node->get_rpc_address()).call(GetNodeStatus{}, kHealthCheckTimeout));
  }
}

}  // namespace sidedb
