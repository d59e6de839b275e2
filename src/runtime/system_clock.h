// The operating system's clock behind Environment::get_monotonic_time(), for threads and loops of the real runtime.
#pragma once

#include <ctime>

#include "runtime/environment.h"

namespace sidedb {

// Unlike CLOCK_MONOTONIC and std::chrono::steady_clock, it counts a suspend, during which leases must expire.
constexpr clockid_t kSystemClockId = CLOCK_BOOTTIME;

inline TimePoint read_system_clock() {
  timespec time{};
  clock_gettime(kSystemClockId, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace sidedb
