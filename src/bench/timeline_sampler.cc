#include "bench/timeline_sampler.h"

#include "runtime/system_environment.h"

namespace sidedb {

TimelineSampler::TimelineSampler(const NightState& night, const ClusterConfig& cluster, EventLoop& loop) {
  std::vector<NodeConfig> primaries;
  for (const NodeConfig* node : cluster.list_primary_candidates()) primaries.push_back(*node);
  std::vector<NodeConfig> nodes = primaries;
  for (const Role role : {Role::kLogNode, Role::kPageServer}) {
    for (const NodeConfig* node : cluster.list_nodes(role)) nodes.push_back(*node);
  }
  thread_ = std::jthread([this, &night, &loop, primaries, nodes](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      samples_.push_back({night.get_time(), run_synchronously(loop, [&] { return poll_node_statuses(primaries); }),
                          run_synchronously(loop, [&] { return poll_process_usage(nodes); })});
      std::this_thread::sleep_for(std::chrono::duration<double>(samples_.back().time + 1 - night.get_time()));
    }
  });
}

std::vector<ClusterSample> TimelineSampler::stop() {
  thread_ = {};
  return std::move(samples_);
}

}  // namespace sidedb
