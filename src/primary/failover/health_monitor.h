// Measures whether a primary or standby could serve: whether its process runs, and which nodes it reaches.
#pragma once

#include <deque>
#include <mutex>

#include "protocol/failover_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// It has an otherwise idle event loop, so the node's own load does not affect the results. It lives as long as its
// node.
class HealthMonitor {
 public:
  HealthMonitor(const ClusterConfig& cluster, const Settings& settings);

  // Thread-safe.
  CandidateHealth get_health() const;
  // A problem must last this long before the role moves.
  Duration get_observation_period() const { return observation_period_; }

 private:
  Task<> measure_stalls();
  Task<> probe_members();
  Task<> probe_page_server(const NodeConfig& server);
  Task<> probe_log_node(const NodeConfig& node);

  const ClusterConfig& cluster_;
  const Duration observation_period_;
  mutable std::mutex mutex_;
  CandidateHealth health_;
  std::deque<std::pair<TimePoint, TimePoint>> stalls_;  // the begin and end of each
};

}  // namespace sidedb
