// Calls whichever of several nodes currently holds a role, such as the primary or the active controller.
#pragma once

#include "runtime/retry.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to the event loop that makes its calls.
class FailoverChannel {
 public:
  explicit FailoverChannel(std::vector<const NodeConfig*> candidates) : candidates_(std::move(candidates)) {}
  // Follows the membership of cluster, which must outlive the channel. Role::kPrimary includes the standbys.
  FailoverChannel(const ClusterConfig& cluster, Role role) : cluster_(&cluster), role_(role) { update_candidates(); }

  // Moves to the next candidate after kNotPrimary, kUnavailable or kTimeout, until total_timeout has passed. The
  // request may therefore execute more than once.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Request request, Duration attempt_timeout, Duration total_timeout) {
    if (candidates_.empty()) update_candidates();
    if (candidates_.empty()) co_return make_error(ErrorCode::kUnavailable, "no node serves {}", Request::kMethod);
    Backoff backoff({kInitialRoundDelay, kMaximumRoundDelay, total_timeout, is_failover_error});
    for (size_t attempt = 1;; ++attempt) {
      const size_t index = current_index_;
      auto result =
          co_await channels_.get_channel(candidates_[index]->get_rpc_address()).call(request, attempt_timeout);
      if (!result && is_failover_error(result.get_error())) {
        update_candidates();
        current_index_ = (index + 1) % candidates_.size();
      }
      if (!backoff.should_retry(result)) co_return result;
      if (attempt % candidates_.size() == 0) co_await backoff.wait_for_retry();
    }
  }

 private:
  static constexpr Duration kInitialRoundDelay = 25ms;
  static constexpr Duration kMaximumRoundDelay = 50ms;

  static bool is_failover_error(const Error& error) {
    return error.code == ErrorCode::kNotPrimary || error.code == ErrorCode::kUnavailable ||
           error.code == ErrorCode::kTimeout;
  }

  void update_candidates() {
    if (cluster_ == nullptr) return;
    auto nodes = role_ == Role::kPrimary ? cluster_->list_primary_candidates() : cluster_->list_nodes(role_);
    if (!nodes.empty()) candidates_ = std::move(nodes);
  }

  const ClusterConfig* cluster_ = nullptr;
  Role role_{};
  std::vector<const NodeConfig*> candidates_;
  size_t current_index_ = 0;
  RpcChannelPool channels_;
};

}  // namespace sidedb
