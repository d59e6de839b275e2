#include "primary/backlog_detector.h"

#include <utility>

#include "primary/latency_target.h"

namespace sidedb {
namespace {

// A client needs some time to pass a connection to the next transaction.
constexpr double kSaturatedIdleFraction = 0.1;
// Fewer sessions are often all busy by chance.
constexpr double kMinimumBusySessionCount = 4;
// The weights of a tick in the means.
constexpr double kUnloadedTickWeight = 0.2;
constexpr double kArrivalTickWeight = 0.1;

}  // namespace

void BacklogDetector::run_tick(const SessionOccupancy& total, bool is_unloaded) {
  const SessionOccupancy previous = std::exchange(previous_total_, total);
  const double transaction_count = total.transaction_count - previous.transaction_count;
  const double busy_microseconds = total.busy_microseconds - previous.busy_microseconds;
  const double idle_microseconds = total.idle_microseconds - previous.idle_microseconds;
  const double gap_microseconds =
      idle_microseconds + (total.round_trip_microseconds - previous.round_trip_microseconds);
  const bool has_enough_sessions = busy_microseconds >= kMinimumBusySessionCount * (LatencyTarget::kTickInterval / 1us);
  idle_fraction_ = has_enough_sessions ? idle_microseconds / (busy_microseconds + gap_microseconds) : 1;
  const double gap_fraction = has_enough_sessions ? gap_microseconds / (busy_microseconds + gap_microseconds) : 1;
  // A client that pauses for a constant time seems to have a long round trip, so the gaps must also have shrunk.
  const bool is_saturated =
      idle_fraction_ < kSaturatedIdleFraction && gap_fraction < unloaded_gap_fraction_ - kSaturatedIdleFraction;
  if (!is_saturated && !has_backlog()) {
    arrivals_per_tick_ += kArrivalTickWeight * (transaction_count - arrivals_per_tick_);
    if (is_unloaded) unloaded_gap_fraction_ += kUnloadedTickWeight * (gap_fraction - unloaded_gap_fraction_);
    return;
  }

  ++backlog_.tick_count;
  backlog_.transaction_count = std::max(backlog_.transaction_count + arrivals_per_tick_ - transaction_count, 0.0);
  if (backlog_.transaction_count == 0) ++backlog_.unexplained_tick_count;
  backlog_.unsaturated_tick_count = is_saturated ? 0 : backlog_.unsaturated_tick_count + 1;
  // Ticks in which no transaction ends are a stall, until the primary counts as idle.
  if (backlog_.unsaturated_tick_count >= (transaction_count > 0 ? kDrainedTicks : LatencyTarget::kIdleTicks)) {
    backlog_ = {};
  } else if (backlog_.unexplained_tick_count > kMaximumUnexplainedTicks || backlog_.tick_count > kMaximumBacklogTicks) {
    unloaded_gap_fraction_ = gap_fraction;
    backlog_ = {};
  }
}

}  // namespace sidedb
