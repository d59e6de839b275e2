#include "gateway/primary_locator.h"

#include <algorithm>

#include "protocol/failover_messages.h"

namespace sidedb {
namespace {

constexpr Duration kTermProbeTimeout = 1s;
constexpr Duration kTermProbeInterval = 50ms;
constexpr Duration kTermProbeIntervalWithWaiters = 3ms;

}  // namespace

PrimaryLocator::PrimaryLocator(const ClusterConfig& cluster, std::function<void(Term)> handle_new_term)
    : cluster_(cluster), handle_new_term_(std::move(handle_new_term)) {
  spawn(probe_new_candidates());
}

Task<> PrimaryLocator::probe_new_candidates() {
  for (;;) {
    const uint64_t configuration_number = cluster_.members.get_configuration_number();
    for (const NodeConfig* node : cluster_.list_primary_candidates()) {
      const auto is_node = [node](const Candidate& candidate) { return &candidate.config == node; };
      if (std::ranges::none_of(candidates_, is_node)) spawn(probe_candidate(candidates_.emplace_back(*node)));
    }
    while (cluster_.members.get_configuration_number() == configuration_number) co_await sleep_for(kTermProbeInterval);
  }
}

Task<std::optional<PrimaryLocation>> PrimaryLocator::wait_for_primary(TimePoint probe_time, Duration timeout) {
  if (confirmed_probe_time_ >= probe_time) co_return primary_;
  if (waiters_.empty()) {
    for (Candidate& candidate : candidates_) candidate.probe_request.notify();
  }
  const auto waiter = waiters_.emplace(probe_time, Future<>());
  const std::optional<Ok> confirmation = co_await waiter->second.wait_for(timeout);
  waiters_.erase(waiter);
  co_return confirmation ? std::optional(primary_) : std::nullopt;
}

Task<> PrimaryLocator::probe_candidate(Candidate& candidate) {
  for (RpcChannel channel(candidate.config.get_rpc_address());
       cluster_.get_state(candidate.config.name) != MemberState::kRemoved;) {
    const TimePoint probe_time = get_monotonic_time();
    const Result<Term> term = co_await channel.call(GetServedTerm{}, kTermProbeTimeout);
    candidate.term = term ? *term : Term();
    if (term && *term == std::ranges::max_element(candidates_, {}, &Candidate::term)->term) {
      if (std::exchange(primary_, {&candidate.config, *term}).term != *term) handle_new_term_(*term);
      confirmed_probe_time_ = probe_time;
      for (auto waiter = waiters_.begin(); waiter != waiters_.end() && waiter->first <= probe_time; ++waiter) {
        waiter->second.set_value(Ok{});
      }
    }
    const Duration interval = waiters_.empty() ? kTermProbeInterval : kTermProbeIntervalWithWaiters;
    co_await candidate.probe_request.wait_for(interval);
  }
  candidate.term = {};
}

}  // namespace sidedb
