// The gateway: a stateless proxy in front of the scan workers and the primary. It ends a client's TLS and connects to
// the server as a node. The server checks the client's password.
//
// Its SQL address hands each connection to the least busy live scan worker. Its bulk address hands each connection to
// the active primary, and closes it when another node takes over. Cancel requests go to every node of the role: only
// the one that issued the secret key acts on it.
#pragma once

#include <memory>

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/task.h"

namespace sidedb {

Task<Result<std::unique_ptr<Node>>> start_gateway(const ClusterConfig& cluster, const NodeConfig& config);

}  // namespace sidedb
