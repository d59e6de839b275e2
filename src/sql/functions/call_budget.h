// Bounds the CPU time of one function call whose cost can be quadratic in the size of its arguments. The same
// checks end a call whose Computation should stop.
#pragma once

#include <chrono>
#include <optional>

#include "common/result.h"

namespace sidedb {

// For one call, on one thread. A short call never reads the clock.
class CallBudget {
 public:
  // byte_count is an upper estimate of the bytes that a step examines. Returns false once the budget is exceeded.
  bool count_bytes(size_t byte_count) {
    untimed_bytes_ += byte_count;
    if (untimed_bytes_ >= kBytesPerClockRead) read_clock();
    return !is_exceeded_;
  }
  // kProgramLimitExceeded, or the error of the Computation, if count_bytes() has returned false.
  Status get_status() const;

 private:
  static constexpr size_t kBytesPerClockRead = size_t{1} << 24;

  void read_clock();

  size_t untimed_bytes_ = 0;
  std::optional<std::chrono::nanoseconds> start_cpu_time_;
  bool is_exceeded_ = false;
};

}  // namespace sidedb
