// The HTTP endpoint from which Prometheus reads a node's metrics.
#pragma once

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

// Empty unless the node has a metrics_port.
std::string format_metrics_url(const NodeConfig& node);

// Serves forever, unless node, which runs in this process, has no metrics_port. It waits for a port that is in use.
Task<> serve_metrics(const NodeConfig& node);

}  // namespace sidedb
