#include "log_client/cluster_identity.h"

#include <spdlog/spdlog.h>

#include "runtime/log_locations.h"

namespace sidedb {

bool may_belong_to_cluster(StoredIdentity stored, ClusterId cluster_id) {
  if (stored.cluster_id) return stored.cluster_id == cluster_id;
  return !stored.has_data || (cluster_id.value & kUpgradedClusterFlag) != 0;
}

// A node that has lost its id together with its other state is rebuilt by any cluster.
StoredIdentity get_stored_identity(const LogNodeState& state) {
  return {state.cluster_id, state.is_intact && state.term};
}

ClusterId remove_foreign_states(LogNodeStates& states, StoredIdentity own) {
  std::map<ClusterId, size_t> node_counts;
  for (const std::optional<LogNodeState>& state : states) {
    if (state && state->cluster_id && may_belong_to_cluster(own, state->cluster_id)) ++node_counts[state->cluster_id];
  }
  const auto most_frequent = std::ranges::max_element(node_counts, {}, [](const auto& entry) { return entry.second; });
  const ClusterId cluster_id = node_counts.empty() ? ClusterId() : most_frequent->first;
  for (std::optional<LogNodeState>& state : states) {
    if (!state || (!cluster_id && !state->cluster_id)) continue;
    if (!may_belong_to_cluster(get_stored_identity(*state), cluster_id)) state.reset();
  }
  return cluster_id;
}

Task<Result<ClusterId>> learn_cluster_id(LogNodeChannels& state_channels, Duration timeout) {
  LogIdentityHolder& holder = get_environment().log_identity;
  if (!holder.get_identity().cluster_id) {
    ConcurrentCalls<LogNodeState> calls(state_channels, GetLogNodeState{}, timeout);
    while (const auto response = co_await calls.wait_for_response()) {
      if (!response->result || response->result->is_recovering) continue;
      state_channels.learn_configuration(*response->result);
      record_log_location(response->result->node_index, response->result->location_hash);
      holder.adopt_cluster_id(response->result->cluster_id);
      break;
    }
  }
  if (const ClusterId cluster_id = holder.get_identity().cluster_id) co_return cluster_id;
  co_return make_error(ErrorCode::kUnavailable, "none of {} log nodes is available", state_channels.size());
}

Task<LogNodeStates> discover_log_nodes(LogNodeChannels& state_channels, StoredIdentity own, Duration timeout) {
  for (state_channels.refresh_configuration();;) {
    ConcurrentCalls<LogNodeState> calls(state_channels, GetLogNodeState{}, timeout);
    LogNodeStates states(state_channels.size());
    while (auto response = co_await calls.wait_for_response()) {
      if (response->result) states[response->node_index] = *std::move(response->result);
    }
    remove_foreign_states(states, own);
    for (const std::optional<LogNodeState>& state : states) {
      if (state) state_channels.learn_configuration(*state);
    }
    if (!state_channels.refresh_configuration()) co_return states;
  }
}

Task<Term> read_skipped_term(LogNodeChannels& state_channels, Duration timeout) {
  ConcurrentCalls<LogNodeState> calls(state_channels, GetLogNodeState{}, timeout);
  Term skipped_term;
  while (const auto response = co_await calls.wait_for_response()) {
    if (response->result) skipped_term = std::max(skipped_term, response->result->skipped_term);
  }
  co_return skipped_term;
}

Task<> restart_if_cluster_was_replaced(LogNodeChannels& state_channels, Term first_term, Duration timeout) {
  const ClusterId own_id = get_environment().log_identity.get_identity().cluster_id;
  if (!own_id) co_return;
  ConcurrentCalls<LogNodeState> calls(state_channels, GetLogNodeState{}, timeout);
  size_t foreign_count = 0;
  while (const auto response = co_await calls.wait_for_response()) {
    const Result<LogNodeState>& state = response->result;
    if (!state || state->is_recovering) continue;
    if (state->cluster_id == own_id) {
      state_channels.learn_configuration(*state);
      if (!first_term || state->skipped_term <= first_term) continue;
      co_return get_environment().restart_node(
          fmt::format("an operator has accepted a loss of commits since term {}", first_term));
    }
    if (++foreign_count < state_channels.get_configuration().get_majority()) continue;
    co_return get_environment().restart_node(
        fmt::format("the log nodes now belong to cluster {}, not to cluster {}", state->cluster_id, own_id));
  }
}

Task<> restart_if_history_was_lost(LogNodeChannels& state_channels, Duration timeout) {
  LogIdentityHolder& holder = get_environment().log_identity;
  const Term term = holder.get_identity().term;
  if (Term no_term; term && !holder.first_term.load()) {
    // A process that first reads the log between an accepted loss and the next election has cached nothing that is
    // lost.
    const Term skipped_term = co_await read_skipped_term(state_channels, timeout);
    if (holder.first_term.compare_exchange_strong(no_term, std::max(term, skipped_term))) {
      spdlog::info("following the log from term {}", holder.first_term.load());
    }
  }
  co_await restart_if_cluster_was_replaced(state_channels, holder.first_term, timeout);
  holder.checked_term = term;
}

bool has_unchecked_term() {
  const LogIdentityHolder& holder = get_environment().log_identity;
  return holder.checked_term.load() != holder.get_identity().term;
}

}  // namespace sidedb
