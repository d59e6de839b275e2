// Records the nodes that fail during a night. The benchmark causes no failure itself.
#pragma once

#include "bench/night_state.h"
#include "common/cluster_config.h"
#include "runtime/environment.h"

namespace sidedb {

// Nodes of one role that stopped answering at about the same time.
struct FaultRecord {
  Role role = Role::kPrimary;
  std::vector<NodeName> nodes;
  double begin_time = 0;  // of the first node's last answer
  // Page servers: when every shard had all its replicas again. Others: when the first node was up again.
  std::optional<double> recovery_time;
};

// Polls the nodes on loop, from construction to destruction. Not thread-safe.
class FaultMonitor {
 public:
  // cluster must live as long as loop.
  FaultMonitor(const NightState& night, const ClusterConfig& cluster, EventLoop& loop);
  FaultMonitor(const FaultMonitor&) = delete;
  ~FaultMonitor();

  std::vector<FaultRecord> list_faults() const;

 private:
  struct State;

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

}  // namespace sidedb
