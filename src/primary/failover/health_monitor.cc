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

class PeerProbe {
 public:
  explicit PeerProbe(const NodeConfig& node) : node_(node) {}

  template <typename Request>
  Task<Result<typename Request::Response>> send_probe() {
    if (!channel_) channel_.emplace(node_.get_rpc_address());
    const TimePoint start_time = get_monotonic_time();
    auto response = co_await channel_->call(Request{}, kProbeTimeout);
    previous_round_trip_ = std::exchange(round_trip_, get_monotonic_time() - start_time);
    // The TCP connection may have backed off for seconds.
    if (!response) channel_.reset();
    co_return response;
  }

  // One late response may be due to this process.
  uint64_t get_round_trip_us() const { return std::min(round_trip_, previous_round_trip_) / 1us; }

 private:
  const NodeConfig& node_;
  std::optional<RpcChannel> channel_;
  Duration round_trip_{};
  Duration previous_round_trip_{};
};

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
  const LogConfiguration configuration = get_log_configuration(cluster_);
  const TimePoint period_begin = get_monotonic_time() - observation_period_;
  const std::scoped_lock lock(mutex_);
  CandidateHealth health = health_;
  const size_t reached_count = std::ranges::count_if(configuration.list_member_indexes(), [&](size_t index) {
    return configuration.is_voter(index) && health.log_node_round_trips_us.contains(configuration.nodes[index]->name);
  });
  health.reaches_log_majority = reached_count >= configuration.get_majority();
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
    const uint64_t configuration_number = cluster_.members.get_configuration_number();
    for (const NodeConfig* node : cluster_.list_nodes()) {
      if (!probed_nodes.insert(node->name).second) continue;
      if (node->role == Role::kPageServer) spawn(probe_page_server(*node));
      if (node->role == Role::kLogNode) spawn(probe_log_node(*node));
    }
    while (cluster_.members.get_version() == version &&
           cluster_.members.get_configuration_number() == configuration_number) {
      co_await sleep_for(kProbeInterval);
    }
  }
}

Task<> HealthMonitor::probe_page_server(const NodeConfig& server) {
  for (PeerProbe probe(server);; co_await sleep_for(kProbeInterval)) {
    const auto response = co_await probe.send_probe<Echo>();
    const std::scoped_lock lock(mutex_);
    health_.page_server_round_trips_us.erase(server.name);
    health_.unreachable_page_servers.erase(server.name);
    if (cluster_.get_state(server.name) == MemberState::kRemoved) co_return;
    if (response) {
      health_.page_server_round_trips_us[server.name] = probe.get_round_trip_us();
    } else {
      health_.unreachable_page_servers.insert(server.name);
    }
  }
}

Task<> HealthMonitor::probe_log_node(const NodeConfig& node) {
  for (PeerProbe probe(node);; co_await sleep_for(kProbeInterval)) {
    const auto state = co_await probe.send_probe<GetLogNodeState>();
    const std::scoped_lock lock(mutex_);
    health_.log_node_round_trips_us.erase(node.name);
    if (cluster_.get_state(node.name) == MemberState::kRemoved) co_return;
    if (state && !state->is_recovering) health_.log_node_round_trips_us[node.name] = probe.get_round_trip_us();
  }
}

}  // namespace sidedb
