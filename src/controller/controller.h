// The controller role: splits, places and repairs shards, and aborts loads whose driver is gone. It has no durable
// state; each decision is a log record that is conditional on its epoch.
#pragma once

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/task.h"

namespace sidedb {

Task<Result<std::unique_ptr<Node>>> start_controller(const ClusterConfig& cluster, const NodeConfig& config);

}  // namespace sidedb
