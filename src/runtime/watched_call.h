// Waits for a request without a timeout, as long as its node answers status requests.
#pragma once

#include "runtime/crash_reporting.h"
#include "runtime/health_check.h"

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
  const TimePoint start_time = get_monotonic_time();
  for (const std::shared_ptr<HealthCheck> health_check = HealthCheck::acquire_instance(node);;) {
    if (std::optional<Result<Response>> result = co_await response.wait_for(check_interval))
      co_return *std::move(result);
    SIDEDB_CO_TRY(check_may_wait());
    const std::optional<HealthCheck::Failure> failure = co_await health_check->poll_failure();
    if (!failure) continue;
    if (crashed_workers != nullptr && failure->crash_time >= start_time)
      SIDEDB_CO_TRY(crashed_workers->add_worker(node.name));
    co_return failure->error;
  }
}

}  // namespace sidedb
