#include "primary/delay_trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace sidedb {
namespace {

constexpr double kTailFraction = 0.01;
// The threshold doubles within 14 slow latencies, and halves within 1,400 fast ones.
constexpr double kThresholdStep = 0.05;
constexpr Duration kSmallestReportedDuration = 100us;
// A typical round trip, over the shortest one.
constexpr double kRoundTripFactor = 1.5;

}  // namespace

Duration TransactionDelays::get_server_time() const {
  return std::accumulate(durations.begin(), durations.end(), -get_duration(DelayCause::kClient));
}

std::string TransactionDelays::format_causes() const {
  std::string text;
  for (size_t i = 0; i < kDelayCauseCount; ++i) {
    if (durations[i] < kSmallestReportedDuration) continue;
    text += fmt::format("{}{} {:.1f} ms", text.empty() ? "" : ", ", kDelayCauseNames[i], durations[i] / 1.0ms);
  }
  return text;
}

void DelayTrace::begin_execution(TimePoint arrival_time, TimePoint now) {
  if (is_started_ && cause_.load(std::memory_order_relaxed) != DelayCause::kClient) {
    return set_cause(DelayCause::kExecution, now);
  }
  // Until now, because arrival_time may be too early.
  minimum_gap_ = std::min(minimum_gap_, now - cause_start_time_);
  set_cause(DelayCause::kExecution, std::max(std::min(arrival_time, now), cause_start_time_));
}

void DelayTrace::set_cause(DelayCause cause, TimePoint now) {
  if (std::exchange(is_started_, true)) {
    delays_.durations[static_cast<size_t>(cause_.load(std::memory_order_relaxed))] += now - cause_start_time_;
  } else {
    const Duration gap = now - cause_start_time_;
    // The gap before the first transaction began when the clock did.
    const auto round_trip = kRoundTripFactor * (cause_start_time_ == TimePoint() ? Duration() : minimum_gap_);
    delays_.preceding_round_trip = round_trip < gap ? std::chrono::duration_cast<Duration>(round_trip) : gap;
    delays_.preceding_idle_time = gap - delays_.preceding_round_trip;
  }
  cause_start_time_ = now;
  cause_.store(cause, std::memory_order_relaxed);
}

TransactionDelays DelayTrace::finish(TimePoint now) {
  set_cause(DelayCause::kExecution, now);
  is_started_ = false;
  return std::exchange(delays_, {});
}

DelayCause DelayTrace::get_waiter_cause() const {
  const DelayCause cause = std::min(cause_.load(std::memory_order_relaxed), DelayCause::kTableLock);
  return static_cast<DelayCause>(static_cast<int>(DelayCause::kLockExecution) + static_cast<int>(cause));
}

bool TailSelector::select_latency(Duration latency) {
  const bool is_slow = latency.count() > threshold_nanoseconds_;
  threshold_nanoseconds_ *= 1 + kThresholdStep * (is_slow ? 1 - kTailFraction : -kTailFraction);
  // The simulator's transactions may take no time, and a threshold near zero would take long to rise again.
  threshold_nanoseconds_ = std::max(threshold_nanoseconds_, 1e3);
  return is_slow;
}

}  // namespace sidedb
