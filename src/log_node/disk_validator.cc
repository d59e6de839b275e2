#include "log_node/disk_validator.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr Duration kRetryInterval = 20ms;
constexpr Duration kPeerTimeout = 500ms;
// After it, the target position is determined again: the peer that had it may be gone.
constexpr Duration kCatchUpTimeout = 2s;
constexpr Duration kReportInterval = 10s;

class DiskValidator {
 public:
  DiskValidator(const ClusterConfig& cluster, const NodeConfig& config, size_t node_index, Acceptor& acceptor)
      : node_index_(node_index),
        acceptor_(acceptor),
        initial_state_(acceptor.get_state()),
        grace_deadline_(get_monotonic_time() + config.settings.log_recovery_grace_ms * 1ms),
        channels_(create_log_node_channels(cluster, &NodeConfig::get_rpc_address)) {}

  Task<Status> try_validation() {
    SIDEDB_CO_ASSIGN(LogNodeStates states, co_await query_peers(GetLogNodeState{}));

    // From the announcement on, a peer's responses invalidate this node's earlier votes and acknowledgments that are
    // still in flight. Whatever the peer confirmed before it is part of the state that it returns.
    const AnnounceIncarnation announcement{static_cast<uint32_t>(node_index_), choose_incarnation(states)};
    own_incarnations_.push_back(announcement.incarnation);
    SIDEDB_CO_TRY(co_await acceptor_.handle_announcement(announcement));
    SIDEDB_CO_ASSIGN(states, co_await query_peers(announcement));

    LogPosition target;
    for (const std::optional<LogNodeState>& state : states) {
      if (!state) continue;
      if (state->get_incarnation(node_index_) != announcement.incarnation) {
        co_return make_error(ErrorCode::kUnavailable, "a peer knows a later incarnation of this node");
      }
      acceptor_.merge_peer_state(*state);
      target = std::max(target, state->flushed);
    }
    for (const TimePoint deadline = get_monotonic_time() + kCatchUpTimeout; acceptor_.get_state().flushed < target;) {
      if (get_monotonic_time() >= deadline) {
        co_return make_error(ErrorCode::kUnavailable, "the log has not reached LSN {} yet", target.lsn);
      }
      co_await sleep_for(kRetryInterval);
    }
    co_return co_await acceptor_.finish_recovery();
  }

 private:
  // Fails unless the responses satisfy may_finish_recovery().
  template <typename Request>
  Task<Result<LogNodeStates>> query_peers(Request request) {
    ConcurrentCalls<LogNodeState> calls;
    for (size_t index = 0; index < channels_.size(); ++index) {
      if (index != node_index_) calls.add_call(index, channels_[index].call(request, kPeerTimeout));
    }
    LogNodeStates states(channels_.size());
    while (auto response = co_await calls.wait_for_response()) {
      if (response->result) states[response->node_index] = *std::move(response->result);
    }
    states[node_index_] = acceptor_.get_state();
    if (!is_rolled_back_ && std::ranges::any_of(states, [this](const auto& state) { return shows_rollback(state); })) {
      if (initial_state_.is_intact) spdlog::warn("the log's disk is older than peers remember; it will be rebuilt");
      SIDEDB_CO_TRY(co_await acceptor_.mark_state_lost());
      is_rolled_back_ = true;
      states[node_index_] = acceptor_.get_state();
    }
    if (may_finish_recovery(states, node_index_, get_monotonic_time() >= grace_deadline_)) co_return states;
    co_return make_error(ErrorCode::kUnavailable, "too few intact log nodes respond to validate this node's {} disk",
                         states[node_index_]->is_intact ? "intact" : "empty, damaged or rolled-back");
  }

  bool shows_rollback(std::optional<LogNodeState> observer) const {
    if (!observer) return false;
    if (std::ranges::count(own_incarnations_, observer->get_incarnation(node_index_)) > 0) {
      observer->incarnations.clear();
    }
    return has_rollback_evidence(initial_state_, node_index_, *observer);
  }

  // The random low half distinguishes it from an incarnation that only an unreachable peer remembers.
  uint64_t choose_incarnation(const LogNodeStates& states) const {
    uint64_t latest = 0;
    for (const std::optional<LogNodeState>& state : states) {
      if (state) latest = std::max(latest, state->get_incarnation(node_index_));
    }
    if (!own_incarnations_.empty() && latest == own_incarnations_.back()) return latest;
    return ((latest >> 32) + 1) << 32 | get_environment().draw_random() >> 32;
  }

  const size_t node_index_;
  Acceptor& acceptor_;
  const LogNodeState initial_state_;
  const TimePoint grace_deadline_;
  LogNodeChannels channels_;
  std::vector<uint64_t> own_incarnations_;
  bool is_rolled_back_ = false;
};

}  // namespace

bool may_finish_recovery(const LogNodeStates& states, size_t node_index, bool has_grace_period_elapsed) {
  size_t response_count = 0;
  size_t active_peer_count = 0;
  size_t intact_peer_count = 0;
  bool has_term = false;
  for (size_t index = 0; index < states.size(); ++index) {
    if (!states[index]) continue;
    ++response_count;
    has_term = has_term || states[index]->term;
    if (index == node_index) continue;
    active_peer_count += states[index]->is_recovering ? 0 : 1;
    intact_peer_count += states[index]->is_intact ? 1 : 0;
  }
  const size_t majority = get_majority(states.size());
  const size_t intersecting_count = states.size() - majority + 1;
  const bool is_intact = states[node_index]->is_intact;
  if (active_peer_count >= intersecting_count) return true;
  if (response_count == states.size()) return is_intact || !has_term || intact_peer_count >= intersecting_count;
  return is_intact && has_grace_period_elapsed && intact_peer_count + 1 >= majority;
}

bool has_rollback_evidence(const LogNodeState& initial_state, size_t node_index, const LogNodeState& observer) {
  if (observer.get_incarnation(node_index) > initial_state.get_incarnation(node_index)) return true;
  // A node that has seen a later term may rightly have truncated what it acknowledged.
  const auto& [term, flush_lsns] = observer.acknowledgments;
  return initial_state.is_intact && node_index < flush_lsns.size() && flush_lsns[node_index] &&
         initial_state.term <= term && initial_state.flushed < LogPosition{term, flush_lsns[node_index]};
}

Task<> validate_disk(const ClusterConfig& cluster, const NodeConfig& config, size_t node_index, Acceptor& acceptor) {
  DiskValidator validator(cluster, config, node_index, acceptor);
  for (TimePoint report_time = get_monotonic_time() + kReportInterval;; co_await sleep_for(kRetryInterval)) {
    const Status status = co_await validator.try_validation();
    if (status) break;
    if (get_monotonic_time() >= report_time) {
      spdlog::warn("the log node is still recovering: {}", status.get_error());
      report_time = get_monotonic_time() + kReportInterval;
    }
  }
  const LogNodeState state = acceptor.get_state();
  spdlog::info("the log node is active in term {} with its log at LSN {}", state.term, state.flushed.lsn);
}

}  // namespace sidedb
