#include "page_client/replica_selector.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr Duration kAvoidanceAfterFailure = 500ms;
constexpr int kHedgeLatencyMultiple = 6;
constexpr int kLatencySmoothingSamples = 64;
constexpr double kHedgesPerRequest = 0.03;
constexpr double kMaximumHedgeBurst = 48;
constexpr Duration kUnconditionalHedgeDelay = 500ms;

}  // namespace

std::vector<NodeName> ReplicaSelector::order_servers(std::vector<NodeName> servers, uint64_t affinity, TimePoint now) {
  std::ranges::rotate(servers, servers.begin() + affinity % servers.size());
  std::ranges::stable_partition(servers, [&](const NodeName& server) { return is_responsive(server, now); });
  return servers;
}

const NodeName& ReplicaSelector::choose_server(const std::vector<NodeName>& servers, uint64_t affinity, TimePoint now) {
  for (size_t i = 0; i < servers.size(); ++i) {
    const NodeName& server = servers[(affinity + i) % servers.size()];
    if (is_responsive(server, now)) return server;
  }
  return servers[affinity % servers.size()];
}

bool ReplicaSelector::is_responsive(const NodeName& server, TimePoint now) {
  const ServerState& state = servers_[server];
  return now >= state.avoided_until && (state.pending_count == 0 || now - state.waiting_since < get_hedge_delay());
}

Duration ReplicaSelector::get_hedge_delay() const {
  return std::clamp(kHedgeLatencyMultiple * mean_latency_, minimum_hedge_delay_, maximum_hedge_delay_);
}

bool ReplicaSelector::try_start_hedge(size_t request_count, Duration waited_time) {
  if (hedge_debt_ >= kMaximumHedgeBurst) return waited_time >= kUnconditionalHedgeDelay;
  hedge_debt_ += request_count;
  return true;
}

void ReplicaSelector::record_start(const NodeName& server, TimePoint now) {
  hedge_debt_ = std::max(0.0, hedge_debt_ - kHedgesPerRequest);
  ServerState& state = servers_[server];
  if (state.pending_count++ == 0) state.waiting_since = now;
}

void ReplicaSelector::record_end(const NodeName& server, TimePoint start, TimePoint now, bool has_failed) {
  ServerState& state = servers_[server];
  --state.pending_count;
  if (has_failed) {
    state.avoided_until = now + kAvoidanceAfterFailure;
  } else {
    state.waiting_since = now;
    mean_latency_ += (std::min(now - start, maximum_hedge_delay_) - mean_latency_) / kLatencySmoothingSamples;
  }
}

}  // namespace sidedb
