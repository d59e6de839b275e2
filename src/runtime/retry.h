// The retry policy of requests between nodes: exponential backoff with jitter, a deadline, and the errors to retry.
#pragma once

#include "common/result.h"
#include "runtime/task.h"

namespace sidedb {

struct RetryPolicy {
  Duration initial_delay;
  Duration maximum_delay;
  std::optional<Duration> timeout;  // no retry starts later than this after the Backoff's creation; nullopt: no limit
  bool (*is_retried)(const Error& error) = [](const Error& error) { return is_retryable(error.code); };
};

// For RetryPolicy::is_retried.
inline bool is_any_error(const Error& /*error*/) { return true; }

// The delays between the attempts of one operation. Belongs to the event loop that created it.
class Backoff {
 public:
  explicit Backoff(const RetryPolicy& policy);

  bool has_expired() const { return deadline_ && get_monotonic_time() >= *deadline_; }
  // True if result is an error that the policy retries, and the timeout has not passed.
  template <typename T>
  bool should_retry(const Result<T>& result) const {
    return !result && policy_.is_retried(result.get_error()) && !has_expired();
  }
  // Sleeps for a random time between half of the current delay and all of it, and doubles that delay.
  Task<> wait_for_retry();

 private:
  RetryPolicy policy_;
  Duration delay_;
  std::optional<TimePoint> deadline_;
};

// Awaits make_attempt(), which returns a Task of a Result, until policy allows no retry. Returns the last result.
template <typename Function>
std::invoke_result_t<Function> retry_with_backoff(RetryPolicy policy, Function make_attempt) {
  for (Backoff backoff(policy);; co_await backoff.wait_for_retry()) {
    auto result = co_await make_attempt();
    if (!backoff.should_retry(result)) co_return result;
  }
}

}  // namespace sidedb
