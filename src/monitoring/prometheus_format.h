// A node's metrics in the text format of Prometheus.
#pragma once

#include "protocol/failover_messages.h"
#include "runtime/node.h"

namespace sidedb {

struct NodeMetrics {
  std::string_view name;
  std::string_view role;
  NodeStatus status;
  ProcessUsage usage;
  std::optional<CandidateHealth> health;  // of a primary or standby
};

// Metrics named NAME_us_le_BOUND, which count the values in one bucket, become the histogram NAME_seconds.
std::string format_prometheus_text(const NodeMetrics& metrics);

}  // namespace sidedb
