// Waits for a request whose duration has no useful bound.
#pragma once

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/rpc.h"

namespace sidedb {

// Returns response's value, or an error once node fails to answer a status request within probe_interval.
template <typename T>
Task<Result<T>> wait_while_node_responds(const NodeConfig& node, Future<Result<T>> response, Duration probe_interval) {
  for (RpcChannel channel(node.get_rpc_address());;) {
    if (auto result = co_await response.wait_for(probe_interval)) co_return *std::move(result);
    SIDEDB_CO_TRY(co_await channel.call(GetNodeStatus{}, probe_interval));
  }
}

}  // namespace sidedb
