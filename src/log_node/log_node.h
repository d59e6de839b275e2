// The log node role: stores a copy of the log, votes in elections, and serves committed records and the catalog.
#pragma once

#include <memory>

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/task.h"

namespace sidedb {

Task<Result<std::unique_ptr<Node>>> start_log_node(const ClusterConfig& cluster, const NodeConfig& config);

}  // namespace sidedb
