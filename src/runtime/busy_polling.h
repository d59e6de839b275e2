// Lets an event loop poll briefly instead of sleeping, when its next event is probably microseconds away. Waking a
// thread costs about 25 us of the waker's time and 35 us of delay. See journal/busy-polling.md.
#pragma once

#include <algorithm>

#include "runtime/environment.h"

namespace sidedb {

inline constinit thread_local bool is_event_expected = false;

// A hint for the next time that the current loop is idle. Only real loops of Priority::kInteractive use it.
inline void expect_event_soon() { is_event_expected = true; }

// Gives that hint while some kind of event is frequent.
class FrequentEventHint {
 public:
  void record_event(TimePoint now) {
    const Duration interval = std::min(now - std::exchange(last_event_time_, now), kMaximumCountedInterval);
    mean_interval_ += (interval - mean_interval_) / kSmoothingSampleCount;
    expect_event_if_frequent(now);
  }
  void expect_event_if_frequent(TimePoint now) const {
    if (mean_interval_ < kFrequentInterval && now - last_event_time_ < kMaximumCountedInterval) expect_event_soon();
  }

 private:
  static constexpr Duration kFrequentInterval = 300us;
  static constexpr Duration kMaximumCountedInterval = 2ms;
  static constexpr int kSmoothingSampleCount = 32;

  TimePoint last_event_time_;
  Duration mean_interval_ = kMaximumCountedInterval;
};

// Decides how long one loop polls. It backs off if polls find nothing, or if other threads need the core.
class PollingPolicy {
 public:
  static constexpr Duration kPollingTime = 100us;

  // For a loop that becomes idle. It should poll until the result, which may have passed.
  TimePoint compute_deadline(TimePoint now, bool has_hint) {
    if (has_hint && now >= resumption_time_ &&
        (success_percent_ >= kMinimumSuccessPercent || ++skipped_hint_count_ % kHintsPerProbe == 0)) {
      deadline_ = now + kPollingTime;
    }
    return deadline_;
  }

  // For a poll that has ended with an event or at the deadline.
  void record_outcome(bool has_event) {
    success_percent_ += ((has_event ? 100.0 : 0.0) - success_percent_) / kSmoothingSampleCount;
  }

  // step is the duration of one iteration of a poll, which ended at now.
  void record_step(Duration step, TimePoint now) {
    if (step < kMinimumPreemptionTime) return;
    deadline_ = now;
    resumption_time_ = now + std::min(step * kPausePerPreemptionTime, kMaximumPause);
  }

 private:
  static constexpr double kMinimumSuccessPercent = 25;
  static constexpr int kSmoothingSampleCount = 16;
  static constexpr uint64_t kHintsPerProbe = 16;
  static constexpr Duration kMinimumPreemptionTime = 200us;
  static constexpr int kPausePerPreemptionTime = 20;
  static constexpr Duration kMaximumPause = 100ms;

  TimePoint deadline_;
  TimePoint resumption_time_;
  double success_percent_ = 100;
  uint64_t skipped_hint_count_ = 0;
};

}  // namespace sidedb
