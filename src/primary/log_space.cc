#include "primary/log_space.h"

namespace sidedb {
namespace {

constexpr Duration kTruncationDelay = 5s;  // from a page server's flush until the log nodes report the free space
constexpr Duration kMinimumTimeout = 30s;
constexpr Duration kMaximumTimeout = 60s;
constexpr Duration kPollInterval = 10ms;

}  // namespace

Task<Status> wait_for_log_space(const SharedState& shared, LockOwner& owner, uint64_t size_bytes) {
  const Duration truncation_time = shared.settings.flush_interval_ms * 1ms + kTruncationDelay;
  const TimePoint deadline = get_monotonic_time() + std::clamp(truncation_time, kMinimumTimeout, kMaximumTimeout);
  while (!shared.sequencer.has_log_space(size_bytes)) {
    SIDEDB_CO_TRY(owner.check_interrupt());
    if (get_monotonic_time() >= deadline) co_return shared.sequencer.check_log_space(size_bytes);
    co_await owner.wait_for_notification(kPollInterval);
  }
  co_return Ok{};
}

}  // namespace sidedb
