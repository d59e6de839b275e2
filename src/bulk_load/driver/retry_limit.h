// Paces the rounds of a stage whose tasks fail, and ends the stage when they keep failing.
#pragma once

#include "runtime/retry.h"

namespace sidedb {

class RetryLimit {
 public:
  void record_success() { has_success_ = true; }
  void record_failure(const Error& error) { last_error_ = error; }

  // Call it after each round. Returns the last failure once no task has succeeded for the timeout of kPolicy.
  Task<Status> end_round() {
    if (std::exchange(has_success_, false) || !last_error_) {
      backoff_.reset();
      co_return Ok{};
    }
    if (!backoff_) backoff_.emplace(kPolicy);
    if (backoff_->has_expired()) co_return *last_error_;
    co_await backoff_->wait_for_retry();
    co_return Ok{};
  }

 private:
  static constexpr RetryPolicy kPolicy{50ms, 200ms, 60s};

  bool has_success_ = false;
  std::optional<Error> last_error_;
  std::optional<Backoff> backoff_;
};

}  // namespace sidedb
