// Paces the rounds of a stage whose tasks fail, and ends the stage when they keep failing.
#pragma once

#include "common/result.h"
#include "runtime/task.h"

namespace sidedb {

class RetryLimit {
 public:
  void record_success() { has_success_ = true; }
  void record_failure(const Error& error) { last_error_ = error; }

  // Call it after each round. Returns the last failure once no task has succeeded for kTimeout.
  Task<Status> end_round() {
    const TimePoint now = get_monotonic_time();
    if (std::exchange(has_success_, false) || !last_error_) {
      deadline_.reset();
      co_return Ok{};
    }
    if (!deadline_) deadline_ = now + kTimeout;
    if (now >= *deadline_) co_return *last_error_;
    co_await sleep_for(kRetryInterval);
    co_return Ok{};
  }

 private:
  static constexpr Duration kTimeout = 60s;
  static constexpr Duration kRetryInterval = 100ms;

  bool has_success_ = false;
  std::optional<Error> last_error_;
  std::optional<TimePoint> deadline_;
};

}  // namespace sidedb
