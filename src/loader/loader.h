// The loader role: runs the map and build tasks of bulk loads (loader/messages.h). It has no durable state, and no
// timer or outgoing connection while it takes part in no load.
#pragma once

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/task.h"

namespace sidedb {

Task<Result<std::unique_ptr<Node>>> start_loader(const ClusterConfig& cluster, const NodeConfig& config);

class RpcServer;

// Adds handlers to a loader's bulk server. They may run jobs on its task threads, pool.
using LoaderExtension = void (*)(const ClusterConfig&, const NodeConfig&, RpcServer& server, Executor& pool);

// cluster was read from cluster_path, unless that is empty.
Task<Result<std::unique_ptr<Node>>> start_extended_loader(const ClusterConfig& cluster, const NodeConfig& config,
                                                          std::string cluster_path, LoaderExtension extension);

}  // namespace sidedb
