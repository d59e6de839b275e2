#include "page_client/replica_selector.h"

#include <algorithm>
#include <cmath>

namespace sidedb {
namespace {

constexpr Duration kAvoidanceAfterFailure = 500ms;
constexpr int kHedgeLatencyMultiple = 6;
constexpr int kSimilarRequestHedgeMultiple = 2;
constexpr int kLatencySmoothingSamples = 64;
constexpr double kHedgesPerRequest = 0.03;
constexpr double kMaximumHedgeBurst = 48;
constexpr Duration kUnconditionalHedgeDelay = 500ms;
constexpr double kSlowLatencyMultiple = 2;
// A slow server still gets a few requests, which show when it has recovered. They are hedged like any other.
constexpr Duration kMinimumProbeInterval = 30ms;
constexpr Duration kMaximumProbeInterval = 1s;
constexpr uint64_t kDivertedRequestsPerProbe = 200;
// A response after a pause of this length replaces the server's earlier latencies.
constexpr Duration kLatencyLifetime = 250ms;

}  // namespace

std::vector<NodeName> ReplicaSelector::order_servers(std::vector<NodeName> servers, uint64_t affinity, TimePoint now,
                                                     std::string_view tried_server) {
  std::ranges::rotate(servers, std::ranges::find(servers, choose_server(servers, affinity, now)));
  if (const auto tried = std::ranges::find(servers, tried_server); tried != servers.end())
    std::rotate(tried, tried + 1, servers.end());
  std::ranges::stable_partition(servers, [&](const NodeName& server) { return is_responsive(server, now); });
  return servers;
}

const NodeName& ReplicaSelector::choose_server(const std::vector<NodeName>& servers, uint64_t affinity, TimePoint now) {
  for (size_t i = 0; i < servers.size(); ++i) {
    const NodeName& server = servers[(affinity + i) % servers.size()];
    if (!is_responsive(server, now)) continue;
    const NodeName* faster_server = latency_margin_ ? find_faster_server(servers, server, now) : nullptr;
    return faster_server != nullptr ? *faster_server : server;
  }
  return servers[affinity % servers.size()];
}

const NodeName* ReplicaSelector::find_faster_server(const std::vector<NodeName>& servers, const NodeName& preferred,
                                                    TimePoint now) {
  ServerState& state = servers_[preferred];
  const double seconds = std::sqrt(state.mean_squared_seconds);
  const double limit_seconds =
      std::min(seconds / kSlowLatencyMultiple, seconds - static_cast<double>(*latency_margin_ / 1.0s));
  if (limit_seconds <= 0) return nullptr;
  const auto faster = std::ranges::find_if(servers, [&](const NodeName& server) {
    return std::sqrt(servers_[server].mean_squared_seconds) < limit_seconds && is_responsive(server, now);
  });
  if (faster == servers.end()) return nullptr;
  const Duration interval =
      ++state.diverted_count < kDivertedRequestsPerProbe ? kMaximumProbeInterval : kMinimumProbeInterval;
  if (now - state.request_time < interval || state.pending_count > 0) return &*faster;
  state.request_time = now;
  return nullptr;
}

bool ReplicaSelector::is_responsive(const NodeName& server, TimePoint now) {
  const ServerState& state = servers_[server];
  return now >= state.avoided_until && (state.pending_count == 0 || now - state.waiting_since < get_hedge_delay());
}

Duration ReplicaSelector::get_hedge_delay() const {
  const int multiple = latency_margin_ ? kSimilarRequestHedgeMultiple : kHedgeLatencyMultiple;
  return std::clamp(multiple * mean_latency_, minimum_hedge_delay_, maximum_hedge_delay_);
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
  state.request_time = now;
  state.diverted_count = 0;
}

void ReplicaSelector::record_end(const NodeName& server, TimePoint start, TimePoint now, bool has_failed) {
  ServerState& state = servers_[server];
  --state.pending_count;
  if (has_failed) {
    state.avoided_until = now + kAvoidanceAfterFailure;
  } else {
    state.waiting_since = now;
    const Duration latency = std::min(now - start, maximum_hedge_delay_);
    mean_latency_ += (latency - mean_latency_) / kLatencySmoothingSamples;
    const std::chrono::duration<double> pause = now - std::exchange(state.response_time, now);
    const double weight = std::clamp(pause / kLatencyLifetime, 1.0 / kLatencySmoothingSamples, 1.0);
    state.mean_squared_seconds +=
        weight * (std::pow(std::chrono::duration<double>(latency).count(), 2) - state.mean_squared_seconds);
  }
}

}  // namespace sidedb
