#include "runtime/retry.h"

#include <algorithm>

namespace sidedb {

Backoff::Backoff(const RetryPolicy& policy) : policy_(policy), delay_(policy.initial_delay) {
  if (policy.timeout) deadline_ = get_monotonic_time() + *policy.timeout;
}

Task<> Backoff::wait_for_retry() {
  const Duration delay = std::exchange(delay_, std::min(2 * delay_, policy_.maximum_delay));
  return sleep_for(delay - Duration(get_environment().draw_random() % (delay.count() / 2 + 1)));
}

}  // namespace sidedb
