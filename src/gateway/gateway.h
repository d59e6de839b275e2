// The gateway: a proxy in front of the scan workers and the primary. It ends a client's TLS and connects to the server
// as a node. The server checks the client's password.
//
// Its SQL address hands each connection to the least busy live scan worker. Its bulk address hands each connection to
// the active primary, and moves the session when another node takes over.
#pragma once

#include <memory>

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/task.h"

namespace sidedb {

Task<Result<std::unique_ptr<Node>>> start_gateway(const ClusterConfig& cluster, const NodeConfig& config);

}  // namespace sidedb
