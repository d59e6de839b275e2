// Calls whichever of several nodes currently holds a role, such as the primary or the active controller.
#pragma once

#include "runtime/rpc.h"

namespace sidedb {

// Belongs to the event loop that makes its calls.
class FailoverChannel {
 public:
  explicit FailoverChannel(std::vector<const NodeConfig*> candidates) : candidates_(std::move(candidates)) {}

  // Moves to the next candidate after kNotPrimary, kUnavailable or kTimeout, until total_timeout has passed. The
  // request may therefore execute more than once.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Request request, Duration attempt_timeout, Duration total_timeout) {
    if (candidates_.empty()) co_return make_error(ErrorCode::kUnavailable, "no node serves {}", Request::kMethod);
    const TimePoint deadline = get_monotonic_time() + total_timeout;
    for (size_t attempt = 1;; ++attempt) {
      const size_t index = current_index_;
      auto result =
          co_await channels_.get_channel(candidates_[index]->get_rpc_address()).call(request, attempt_timeout);
      if (!result.has_error(ErrorCode::kNotPrimary) && !result.has_error(ErrorCode::kUnavailable) &&
          !result.has_error(ErrorCode::kTimeout)) {
        co_return result;
      }
      current_index_ = (index + 1) % candidates_.size();
      if (get_monotonic_time() >= deadline) co_return result;
      if (attempt % candidates_.size() == 0) co_await sleep_for(50ms);
    }
  }

 private:
  std::vector<const NodeConfig*> candidates_;
  size_t current_index_ = 0;
  RpcChannelPool channels_;
};

}  // namespace sidedb
