#include "primary/write_throttle.h"

#include <cmath>

namespace sidedb {
namespace {

using Seconds = std::chrono::duration<double>;

// Scans wait until the backlog is applied, so a primary with more memory does not allow a larger one.
constexpr uint64_t kMaximumBacklogBytes = uint64_t{256} << 20;
constexpr double kUnlimitedBacklogFraction = 0.25;
// Bytes per second. The minimum is above what a session of an ordinary application writes.
constexpr double kMaximumRateLimit = 256 << 20;
constexpr double kMinimumRateLimit = 1 << 20;
constexpr Duration kBurstDuration = 20ms;
// Of one commit, which may be very large, or follow a failure that does not end.
constexpr Duration kMaximumDelay = 5s;

}  // namespace

WriteThrottle::WriteThrottle(uint64_t memory_bytes)
    : maximum_backlog_bytes_(std::clamp<uint64_t>(memory_bytes / 4, 1, kMaximumBacklogBytes)) {}

void WriteThrottle::set_backlog(CommitBytes backlog) {
  small_backlog_bytes_.store(backlog.small_bytes, std::memory_order_relaxed);
  total_backlog_bytes_.store(backlog.small_bytes + backlog.large_bytes, std::memory_order_relaxed);
}

std::optional<double> WriteThrottle::compute_rate_limit(bool is_large) const {
  const double fraction =
      (is_large ? total_backlog_bytes_ : small_backlog_bytes_).load(std::memory_order_relaxed) / maximum_backlog_bytes_;
  if (fraction <= kUnlimitedBacklogFraction) return std::nullopt;
  // The backlog settles where the writers' limits add up to the page servers' rate, so that rate needs no estimate.
  const double exponent = std::min(1.0, (fraction - kUnlimitedBacklogFraction) / (1 - kUnlimitedBacklogFraction));
  return kMaximumRateLimit * std::pow(kMinimumRateLimit / kMaximumRateLimit, exponent);
}

void WriteDebt::add_commit(const WriteSet& writes) {
  if (!throttle_.compute_rate_limit(is_large_commit(writes))) return;
  is_last_commit_large_ = is_large_commit(writes);
  commit_time_ = get_monotonic_time();
  if (debt_bytes_ == 0) repayment_time_ = commit_time_;
  debt_bytes_ += writes.estimate_memory_bytes();
}

Duration WriteDebt::compute_delay() {
  const TimePoint now = get_monotonic_time();
  const std::optional<double> rate_limit = throttle_.compute_rate_limit(is_last_commit_large_);
  if (!rate_limit || now >= commit_time_ + kMaximumDelay) {
    debt_bytes_ = 0;
    return {};
  }
  debt_bytes_ = std::max(0.0, debt_bytes_ - *rate_limit * Seconds(now - std::exchange(repayment_time_, now)).count());
  return std::max(Duration(),
                  std::chrono::duration_cast<Duration>(Seconds(debt_bytes_ / *rate_limit)) - kBurstDuration);
}

}  // namespace sidedb
