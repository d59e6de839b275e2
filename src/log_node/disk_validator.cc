#include "log_node/disk_validator.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "log_client/cluster_identity.h"

namespace sidedb {
namespace {

constexpr Duration kRetryInterval = 20ms;
constexpr Duration kPeerTimeout = 500ms;
// After it, the target position is determined again: the peer that had it may be gone.
constexpr Duration kCatchUpTimeout = 2s;
constexpr Duration kReportInterval = 10s;
// An operator's decision must not apply to a later situation. The command repeats its request.
constexpr Duration kAcceptanceDuration = 5s;

size_t count_responses(const LogConfiguration& configuration, const LogNodeStates& states) {
  return std::ranges::count_if(configuration.list_member_indexes(),
                               [&](size_t index) { return configuration.is_voter(index) && states[index]; });
}

bool has_any_term(const LogNodeStates& states) {
  return std::ranges::any_of(states, [](const auto& state) { return state && state->term; });
}

// Without one, the nodes would create a cluster id, to which no existing directory belongs.
bool has_any_log(const LogNodeStates& states) {
  return std::ranges::any_of(states, [](const auto& state) { return state && (state->cluster_id || state->term); });
}

// Such a node remembers incarnations that upgraded nodes have discarded, which would look like their rollback.
bool is_of_earlier_release(const std::optional<LogNodeState>& state) { return state && state->location_hash == 0; }

std::string_view describe_disk(const LogNodeState& state) {
  if (!state.is_intact) return state.term ? "is damaged or rolled back" : "is empty";
  if (state.has_uncertain_tail) return "may lack its last write";
  return state.is_proven ? "is intact" : "may be an old copy";
}

}  // namespace

bool may_finish_recovery(const LogConfiguration& configuration, const LogNodeStates& states, size_t node_index) {
  size_t active_peer_count = 0;
  size_t intact_peer_count = 0;
  for (size_t index = 0; index < states.size(); ++index) {
    if (!states[index] || index == node_index || !configuration.is_voter(index)) continue;
    active_peer_count += states[index]->is_recovering ? 0 : 1;
    intact_peer_count += states[index]->is_intact ? 1 : 0;
  }
  // Half of an even number would intersect the quorums of this configuration, but not those of an adjacent one.
  const size_t majority = configuration.get_majority();
  const LogNodeState& own = *states[node_index];
  if (active_peer_count >= majority) return true;
  if (count_responses(configuration, states) < configuration.count_voters()) {
    return own.is_proven && intact_peer_count + (configuration.is_voter(node_index) ? 1 : 0) >= majority;
  }
  if (!has_any_term(states) || intact_peer_count >= majority) return true;
  // A committed write is on a majority. If no node has it, it was torn, or more than a minority is damaged.
  return own.is_intact && (states.size() > 1 || !own.has_uncertain_tail);
}

bool has_rollback_evidence(const LogNodeState& initial_state, size_t node_index, const LogNodeState& observer) {
  if (observer.get_incarnation(node_index) > initial_state.get_incarnation(node_index)) return true;
  const auto& [term, flush_lsns, incarnations] = observer.acknowledgments;
  if (node_index < incarnations.size() && incarnations[node_index] < initial_state.rebuilt_incarnation) return false;
  // A node that has seen a later term may rightly have truncated what it acknowledged.
  return initial_state.is_intact && node_index < flush_lsns.size() && flush_lsns[node_index] &&
         initial_state.term <= term && initial_state.flushed < LogPosition{term, flush_lsns[node_index]};
}

DiskValidator::DiskValidator(const ClusterConfig& cluster, Acceptor& acceptor)
    : node_index_(acceptor.get_node_index()),
      acceptor_(acceptor),
      initial_state_(acceptor.get_state()),
      channels_(create_log_node_channels(cluster, &NodeConfig::get_rpc_address)) {}

void DiskValidator::accept_data_loss() { acceptance_deadline_ = get_monotonic_time() + kAcceptanceDuration; }

template <typename Request>
Task<Result<LogNodeStates>> DiskValidator::query_peers(Request request) {
  ConcurrentCalls<LogNodeState> calls;
  for (const size_t index : configuration_.list_member_indexes()) {
    if (index == node_index_) continue;
    calls.add_call(index, channels_.get_channel(*configuration_.nodes[index]).call(request, kPeerTimeout));
  }
  LogNodeStates responses(configuration_.get_index_count());
  while (auto response = co_await calls.wait_for_response()) {
    if (response->result) responses[response->node_index] = *std::move(response->result);
  }
  responses[node_index_] = acceptor_.get_state();
  LogNodeStates states = responses;
  std::ranges::replace_if(states, is_of_earlier_release, std::nullopt);
  remove_foreign_states(states, get_stored_identity(*states[node_index_]));
  uint64_t latest_number = 0;
  for (const std::optional<LogNodeState>& state : states) {
    if (!state) continue;
    acceptor_.learn_configuration(state->quorum_members);
    latest_number = std::max(latest_number, state->configuration_number);
  }
  if (latest_number > configuration_.number) {
    co_return make_error(ErrorCode::kUnavailable, "the log has configuration {}, but this node has {}", latest_number,
                         configuration_.number);
  }
  if (!is_rolled_back_ && std::ranges::any_of(states, [this](const auto& state) { return shows_rollback(state); })) {
    if (initial_state_.is_intact) spdlog::warn("the log's disk is older than peers remember; it will be rebuilt");
    SIDEDB_CO_TRY(co_await acceptor_.mark_state_lost());
    is_rolled_back_ = true;
    states[node_index_] = acceptor_.get_state();
  }
  const bool is_accepted = get_monotonic_time() < acceptance_deadline_ && has_any_log(states) &&
                           count_responses(configuration_, states) >= configuration_.get_majority();
  if (is_accepted || may_finish_recovery(configuration_, states, node_index_)) {
    wait_.reset();
    co_return states;
  }
  wait_ = describe_wait(responses, states);
  co_return make_error(ErrorCode::kUnavailable, "{}; waiting for {}", wait_->reason,
                       fmt::join(wait_->awaited_nodes, ", "));
}

RecoveryWait DiskValidator::describe_wait(const LogNodeStates& responses, const LogNodeStates& states) const {
  RecoveryWait wait{fmt::format("its directory {}", describe_disk(*states[node_index_]))};
  if (acceptor_.has_mixed_files()) {
    wait.reason += " (it has files of different ages; restore a backup only into empty directories)";
  }
  std::vector<std::string> damaged_nodes;
  size_t foreign_count = 0;
  for (const size_t index : configuration_.list_member_indexes()) {
    const NodeName& name = configuration_.nodes[index]->name;
    if (index == node_index_ || (states[index] && states[index]->is_intact)) continue;
    (states[index] ? damaged_nodes : wait.awaited_nodes).push_back(name);
    if (states[index]) {
      wait.reason += fmt::format(", that of {} {}", name, describe_disk(*states[index]));
    } else if (is_of_earlier_release(responses[index])) {
      wait.reason += fmt::format(", {} runs an earlier release", name);
    } else if (responses[index]) {
      wait.reason += fmt::format(", that of {} belongs to another cluster", name);
      ++foreign_count;
    } else {
      wait.reason += fmt::format(", {} does not respond", name);
    }
  }
  if (foreign_count >= configuration_.get_majority()) {
    return {"its directory belongs to another cluster than those of the other log nodes"};
  }
  if (wait.awaited_nodes.empty()) wait.awaited_nodes = std::move(damaged_nodes);
  return wait;
}

// If no node has an id, each proposes a random one and takes over any greater proposal, until all agree.
Task<Status> DiskValidator::agree_on_cluster_id(LogNodeStates states) {
  if (const ClusterId cluster_id = remove_foreign_states(states, get_stored_identity(*states[node_index_]))) {
    co_return co_await acceptor_.adopt_cluster_id(cluster_id);
  }
  std::set<uint64_t> proposals;
  for (const std::optional<LogNodeState>& state : states) {
    if (state) proposals.insert(state->proposed_cluster_id);
  }
  const uint64_t proposal = *proposals.rbegin();
  acceptor_.propose_cluster_id(proposal);
  if (proposals.size() > 1) co_return make_error(ErrorCode::kUnavailable, "the peers propose different cluster ids");
  co_return co_await acceptor_.adopt_cluster_id(
      ClusterId(proposal | (has_any_term(states) ? kUpgradedClusterFlag : 0)));
}

Task<Status> DiskValidator::try_validation() {
  SIDEDB_CO_TRY(co_await acceptor_.store_configuration());
  configuration_ = acceptor_.get_configuration();
  SIDEDB_CO_ASSIGN(LogNodeStates states, co_await query_peers(GetLogNodeState{}));
  if (!acceptor_.get_cluster_id()) SIDEDB_CO_TRY(co_await agree_on_cluster_id(states));

  // From the announcement on, a peer's responses invalidate this node's earlier votes and acknowledgments that are
  // still in flight. Whatever the peer confirmed before it is part of the state that it returns.
  const AnnounceIncarnation announcement{static_cast<uint32_t>(node_index_), choose_incarnation(states),
                                         acceptor_.get_cluster_id()};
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
  if (!may_finish_recovery(configuration_, states, node_index_)) {
    spdlog::warn("an operator has accepted the loss of any commit after LSN {}", target.lsn);
    SIDEDB_CO_TRY(co_await acceptor_.skip_forgotten_terms());
  }
  co_return co_await acceptor_.finish_recovery(announcement.incarnation);
}

bool DiskValidator::shows_rollback(std::optional<LogNodeState> observer) const {
  if (!observer) return false;
  if (std::ranges::count(own_incarnations_, observer->get_incarnation(node_index_)) > 0) observer->incarnations.clear();
  return has_rollback_evidence(initial_state_, node_index_, *observer);
}

// The random low half distinguishes it from an incarnation that only an unreachable peer remembers.
uint64_t DiskValidator::choose_incarnation(const LogNodeStates& states) const {
  uint64_t latest = 0;
  for (const std::optional<LogNodeState>& state : states) {
    if (state) latest = std::max(latest, state->get_incarnation(node_index_));
  }
  if (!own_incarnations_.empty() && latest == own_incarnations_.back()) return latest;
  return ((latest >> 32) + 1) << 32 | get_environment().draw_random() >> 32;
}

Task<> DiskValidator::validate_disk() {
  for (TimePoint report_time = get_monotonic_time() + kReportInterval;; co_await sleep_for(kRetryInterval)) {
    const Status status = co_await try_validation();
    if (status) break;
    if (get_monotonic_time() >= report_time) {
      spdlog::warn("the log node is still recovering: {}", status.get_error());
      report_time = get_monotonic_time() + kReportInterval;
    }
  }
  const LogNodeState state = acceptor_.get_state();
  spdlog::info("the log node is active in term {} with its log at LSN {}", state.term, state.flushed.lsn);
}

}  // namespace sidedb
