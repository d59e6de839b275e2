#include "primary/failover/health_monitor.h"

#include "log_client/quorum.h"
#include "runtime/node.h"

namespace sidedb {
namespace {

constexpr Duration kTickInterval = 20ms;
// The scheduler delays a thread that mostly sleeps by much less, even on a saturated machine.
constexpr Duration kMinimumStall = 60ms;
constexpr Duration kProbeInterval = 250ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kMinimumObservationPeriod = 2s;
constexpr int kObservationPeriodLeases = 2;

// After a failure it replaces channel, whose TCP connection may have backed off for seconds.
template <typename Request>
Task<Result<typename Request::Response>> send_probe(const NodeConfig& node, std::optional<RpcChannel>& channel) {
  if (!channel) channel.emplace(node.get_rpc_address());
  auto response = co_await channel->call(Request{}, kProbeTimeout);
  if (!response) channel.reset();
  co_return response;
}

}  // namespace

HealthMonitor::HealthMonitor(const ClusterConfig& cluster, const Settings& settings)
    : cluster_(cluster),
      observation_period_(
          std::max<Duration>(kMinimumObservationPeriod, kObservationPeriodLeases * settings.primary_lease_ms * 1ms)) {
  EventLoop& loop = get_environment().create_event_loop("health", Priority::kInteractive);
  spawn_on(loop, [this] { return measure_stalls(); });
  spawn_on(loop, [this] { return probe_members(); });
}

CandidateHealth HealthMonitor::get_health() const {
  const size_t majority = get_majority(cluster_.list_nodes(Role::kLogNode).size());
  const TimePoint period_begin = get_monotonic_time() - observation_period_;
  const std::scoped_lock lock(mutex_);
  CandidateHealth health = health_;
  health.reaches_log_majority = active_log_nodes_.size() >= majority;
  Duration stalled_time{};
  for (const auto& [begin, end] : stalls_) {
    if (end <= period_begin) continue;
    stalled_time += end - std::max(begin, period_begin);
    ++health.stall_count;
  }
  health.stalled_percent = 100 * stalled_time / observation_period_;
  return health;
}

Task<> HealthMonitor::measure_stalls() {
  for (TimePoint tick_time = get_monotonic_time();;) {
    co_await sleep_for(kTickInterval);
    const TimePoint previous_time = std::exchange(tick_time, get_monotonic_time());
    if (tick_time - previous_time < kTickInterval + kMinimumStall) continue;
    const std::scoped_lock lock(mutex_);
    stalls_.emplace_back(previous_time + kTickInterval, tick_time);
    while (stalls_.front().second < tick_time - observation_period_) stalls_.pop_front();
  }
}

Task<> HealthMonitor::probe_members() {
  for (std::set<NodeName> probed_nodes;;) {
    const Lsn version = cluster_.members.get_version();
    for (const NodeConfig* node : cluster_.list_nodes()) {
      if (!probed_nodes.insert(node->name).second) continue;
      if (node->role == Role::kPageServer) spawn(probe_page_server(*node));
      if (node->role == Role::kLogNode) spawn(probe_log_node(*node));
    }
    while (cluster_.members.get_version() == version) co_await sleep_for(kProbeInterval);
  }
}

Task<> HealthMonitor::probe_page_server(const NodeConfig& server) {
  std::optional<RpcChannel> channel;
  for (Duration round_trip{};; co_await sleep_for(kProbeInterval)) {
    const TimePoint start_time = get_monotonic_time();
    const auto response = co_await send_probe<Echo>(server, channel);
    const Duration previous_round_trip = std::exchange(round_trip, get_monotonic_time() - start_time);
    const std::scoped_lock lock(mutex_);
    health_.page_server_round_trips_us.erase(server.name);
    health_.unreachable_page_servers.erase(server.name);
    if (cluster_.get_state(server.name) == MemberState::kRemoved) co_return;
    if (response) {
      // One late response may be due to this process.
      health_.page_server_round_trips_us[server.name] = std::min(round_trip, previous_round_trip) / 1us;
    } else {
      health_.unreachable_page_servers.insert(server.name);
    }
  }
}

Task<> HealthMonitor::probe_log_node(const NodeConfig& node) {
  for (std::optional<RpcChannel> channel;; co_await sleep_for(kProbeInterval)) {
    const auto state = co_await send_probe<GetLogNodeState>(node, channel);
    const std::scoped_lock lock(mutex_);
    active_log_nodes_.erase(node.name);
    if (state && !state->is_recovering) active_log_nodes_.insert(node.name);
  }
}

}  // namespace sidedb
