// One scan worker's connection to another, and its opinion on whether that one is alive.
#pragma once

#include "common/cluster_config.h"
#include "runtime/crash_reporting.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to the event loop that created it and lives as long as its node.
class WorkerLink {
 public:
  WorkerLink(const ClusterConfig& cluster, const NodeConfig& worker)
      : cluster_(cluster),
        worker_(worker),
        channel_(worker.get_bulk_address()),
        probe_channel_(worker.get_rpc_address()) {}

  const NodeName& get_name() const { return worker_.name; }
  RpcChannel& get_channel() { return channel_; }

  // A suspected worker gets no fragments. It stays suspected until it answers a probe.
  bool is_suspected() const { return suspicion_time_.has_value(); }
  // True at once if the worker has refused a connection or has crashed, and otherwise once it has been suspected for
  // grace_period. A congested network also delays probes.
  bool has_failed(Duration grace_period) const {
    return suspicion_time_ && *suspicion_time_ <= get_monotonic_time() - grace_period;
  }
  void suspect_worker();
  // Suspects the worker soon unless it answers. Frequent calls share their probes.
  void probe_worker();
  // Like probe_worker(), but only a reported crash makes the worker suspected, not a late answer.
  void probe_for_crash();
  bool has_crashed_since(TimePoint time) const { return crash_time_ && *crash_time_ >= time; }

  // For a request that a live worker answers quickly. It fails with kUnavailable once has_failed(grace_period).
  template <typename Request>
  Task<Result<typename Request::Response>> call_while_alive(const Request& request, Duration grace_period) {
    const auto response = start_task(channel_.call(request, kCallTimeout));
    for (Duration timeout = kProbeDelay;; timeout = kCheckInterval) {
      if (auto result = co_await response.wait_for(timeout)) co_return *std::move(result);
      if (has_failed(grace_period)) co_return make_error(ErrorCode::kUnavailable, "{} does not answer", worker_.name);
      probe_worker();
    }
  }

  // How long a response may be outstanding before its worker should be probed, and how often to check the outcome.
  static constexpr Duration kProbeDelay = 250ms;
  static constexpr Duration kCheckInterval = 100ms;

 private:
  static constexpr Duration kCallTimeout = 30s;

  Task<> probe_until_answer();
  Task<> run_crash_probe();
  void record_crash(const NodeStatus& status);

  const ClusterConfig& cluster_;
  const NodeConfig& worker_;
  RpcChannel channel_;
  RpcChannel probe_channel_;                 // to a foreground thread, which answers even if bulk work gets no CPU
  std::optional<TimePoint> suspicion_time_;  // TimePoint::min() if the failure is certain
  bool is_probing_ = false;
  bool is_probing_for_crash_ = false;
  std::optional<TimePoint> crash_time_;  // of the latest crash
};

}  // namespace sidedb
