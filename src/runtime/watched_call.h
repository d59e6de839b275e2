// Waits for a request without a timeout, as long as its node answers status requests.
#pragma once

#include "runtime/crash_reporting.h"
#include "runtime/node.h"
#include "runtime/rpc.h"

namespace sidedb {

constexpr Duration kWatchedCallTimeout = 24h * 365;

inline bool is_node_failure(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kOutcomeUnknown;
}

// check_may_wait() returns a Status after each check_interval, and its error ends the wait. If the node crashes
// during the wait, it is added to crashed_workers, whose error is not a node failure.
template <typename Response>
Task<Result<Response>> wait_while_responsive(const NodeConfig& node, Future<Result<Response>> response,
                                             Duration check_interval, auto check_may_wait,
                                             CrashedWorkers* crashed_workers = nullptr) {
  constexpr Duration kHealthCheckInterval = 1s;
  constexpr Duration kHealthCheckTimeout = 5s;
  static_assert(2 * kHealthCheckInterval < kCrashReportDuration);
  const TimePoint start_time = get_monotonic_time();
  RpcChannel status_channel(node.get_rpc_address());
  std::optional<Future<Result<NodeStatus>>> health_check;
  for (TimePoint health_check_time = start_time + kHealthCheckInterval;;) {
    if (std::optional<Result<Response>> result = co_await response.wait_for(check_interval))
      co_return *std::move(result);
    SIDEDB_CO_TRY(check_may_wait());
    if (get_monotonic_time() < health_check_time) continue;
    if (!health_check) health_check = start_task(status_channel.call(GetNodeStatus{}, kHealthCheckTimeout));
    if (!health_check->is_ready()) continue;
    SIDEDB_CO_ASSIGN(const NodeStatus status, co_await *health_check);
    if (const std::optional<TimePoint> crash_time = find_crash_time(status)) {
      if (crashed_workers != nullptr && *crash_time >= start_time)
        SIDEDB_CO_TRY(crashed_workers->add_worker(node.name));
      co_return make_error(ErrorCode::kUnavailable, "{} has crashed", node.name);
    }
    health_check.reset();
    health_check_time = get_monotonic_time() + kHealthCheckInterval;
  }
}

}  // namespace sidedb
