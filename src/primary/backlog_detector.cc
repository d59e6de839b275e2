#include "primary/backlog_detector.h"

#include <utility>

#include "primary/latency_target.h"

namespace sidedb {
namespace {

// A client needs some time to pass a connection to the next transaction.
constexpr double kSaturatedIdleFraction = 0.1;
// Fewer sessions are often all busy by chance.
constexpr double kMinimumBusySessionCount = 4;
// The weight of an unloaded tick in the mean.
constexpr double kUnloadedTickWeight = 0.2;

}  // namespace

void BacklogDetector::run_tick(const SessionOccupancy& total, bool is_unloaded) {
  const SessionOccupancy previous = std::exchange(previous_total_, total);
  const double busy_microseconds = total.busy_microseconds - previous.busy_microseconds;
  const double idle_microseconds = total.idle_microseconds - previous.idle_microseconds;
  const bool has_enough_sessions = busy_microseconds >= kMinimumBusySessionCount * (LatencyTarget::kTickInterval / 1us);
  idle_fraction_ = has_enough_sessions ? idle_microseconds / (busy_microseconds + idle_microseconds) : 1;
  const bool is_saturated =
      idle_fraction_ < std::min(kSaturatedIdleFraction, unloaded_idle_fraction_ - kSaturatedIdleFraction);
  backlog_tick_count_ = is_saturated ? backlog_tick_count_ + 1 : 0;
  if (backlog_tick_count_ > kMaximumBacklogTicks) {
    unloaded_idle_fraction_ = idle_fraction_;
    backlog_tick_count_ = 0;
  } else if (is_unloaded && !is_saturated) {
    unloaded_idle_fraction_ += kUnloadedTickWeight * (idle_fraction_ - unloaded_idle_fraction_);
  }
}

}  // namespace sidedb
