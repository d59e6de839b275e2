// The scan worker: serves read-only analytic SQL from page servers, at positions pinned through the log nodes. It has
// no durable state and never contacts the primary. It needs the operating system's Environment.
#pragma once

#include <memory>

#include "common/cluster_config.h"
#include "runtime/node.h"
#include "runtime/task.h"

namespace sidedb {

Task<Result<std::unique_ptr<Node>>> start_scan_worker(const ClusterConfig& cluster, const NodeConfig& config);

}  // namespace sidedb
