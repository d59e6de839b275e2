#include "runtime/health_check.h"

#include <absl/base/no_destructor.h>

#include "common/weak_cache.h"
#include "runtime/crash_reporting.h"

namespace sidedb {
namespace {

constexpr Duration kHealthCheckInterval = 1s;
constexpr Duration kHealthCheckTimeout = 5s;
static_assert(2 * kHealthCheckInterval < kCrashReportDuration);

absl::NoDestructor<WeakCache<std::pair<const EventLoop*, Address>, HealthCheck>> health_checks;

}  // namespace

std::shared_ptr<HealthCheck> HealthCheck::acquire_instance(const NodeConfig& node) {
  return health_checks->find_or_create_value({&get_current_loop(), node.get_rpc_address()},
                                             [&] { return std::make_shared<HealthCheck>(node); });
}

HealthCheck::HealthCheck(const NodeConfig& node)
    : node_name_(node.name),
      channel_(node.get_rpc_address()),
      next_request_time_(get_monotonic_time() + kHealthCheckInterval) {}

Task<std::optional<HealthCheck::Failure>> HealthCheck::poll_failure() {
  if (failure_ || get_monotonic_time() < next_request_time_) co_return failure_;
  if (!response_) response_ = start_task(channel_.call(GetNodeStatus{}, kHealthCheckTimeout));
  if (!response_->is_ready()) co_return std::nullopt;
  const Result<NodeStatus> status = co_await *response_;
  response_.reset();
  next_request_time_ = get_monotonic_time() + kHealthCheckInterval;
  if (!status) {
    failure_ = Failure{status.get_error()};
  } else if (const std::optional<TimePoint> crash_time = find_crash_time(*status)) {
    failure_ = Failure{make_error(ErrorCode::kUnavailable, "{} has crashed", node_name_), crash_time};
  }
  if (failure_) health_checks->remove_value({&get_current_loop(), channel_.get_address()}, this);
  co_return failure_;
}

}  // namespace sidedb
