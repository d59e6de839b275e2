// Measures how much of the time one thread is runnable: on a core, or waiting for one.
#pragma once

#include <fstream>

#include "runtime/environment.h"

namespace sidedb {

// Belongs to the measured thread.
class ThreadLoad {
 public:
  // From 0 to 1, between the last two calls that were at least kMinimumInterval apart.
  double measure_runnable_share() {
    const TimePoint now = get_monotonic_time();
    if (now - sample_time_ < kMinimumInterval) return share_;
    Duration::rep running_nanoseconds = 0;
    Duration::rep waiting_nanoseconds = 0;
    std::ifstream("/proc/thread-self/schedstat") >> running_nanoseconds >> waiting_nanoseconds;
    const Duration runnable_time(running_nanoseconds + waiting_nanoseconds);
    const std::chrono::duration<double> interval = now - std::exchange(sample_time_, now);
    share_ = std::clamp((runnable_time - std::exchange(runnable_time_, runnable_time)) / interval, 0.0, 1.0);
    return share_;
  }

 private:
  static constexpr Duration kMinimumInterval = 250ms;

  TimePoint sample_time_;
  Duration runnable_time_{};
  double share_ = 0;
};

}  // namespace sidedb
