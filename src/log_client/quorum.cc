#include "log_client/quorum.h"

namespace sidedb {

LogNodeChannels create_log_node_channels(const ClusterConfig& cluster, Address (NodeConfig::*get_address)() const) {
  return {cluster, get_address};
}

LogNodeChannels::LogNodeChannels(const ClusterConfig& cluster, Address (NodeConfig::*get_address)() const)
    : cluster_(cluster), get_address_(get_address), configuration_(get_log_configuration(cluster)) {}

bool LogNodeChannels::refresh_configuration() {
  if (cluster_.members.get_configuration_number() <= configuration_.number) return false;
  configuration_ = get_log_configuration(cluster_);
  return true;
}

RpcChannel& LogNodeChannels::get_channel(const NodeConfig& node) {
  if (const auto channel = channels_.find(&node); channel != channels_.end()) return channel->second;
  return channels_.try_emplace(&node, (node.*get_address_)()).first->second;
}

Status check_log_node_count(const LogNodeState& state, size_t node_count) {
  if (state.configuration_number > 0 || state.incarnations.size() == node_count) return Ok{};
  return make_error(
      ErrorCode::kConfigFileError,
      "the cluster file has {} log nodes, but a running log node counts {}; their number cannot be changed "
      "while the cluster runs, except with \"sidedb node\"",
      node_count, state.incarnations.size());
}

std::vector<size_t> select_quorum_members(const LogConfiguration& configuration, const LogNodeStates& states) {
  std::vector<size_t> members;
  for (size_t index = 0; index < states.size(); ++index) {
    if (!states[index] || states[index]->is_recovering) continue;
    if (!configuration.is_voter(index) || states[index]->configuration_number > configuration.number) continue;
    const auto knows_later_incarnation = [&](const std::optional<LogNodeState>& other) {
      return other && other->get_incarnation(index) > states[index]->get_incarnation(index);
    };
    if (std::ranges::none_of(states, knows_later_incarnation)) members.push_back(index);
  }
  return members;
}

Lsn compute_commit_lsn(const LogConfiguration& configuration, const LogNodeStates& states, Term term) {
  std::vector<Lsn> flush_lsns(states.size());
  for (const size_t index : select_quorum_members(configuration, states)) {
    const LogNodeState& state = *states[index];
    if (state.term == term && state.flushed.term == term) flush_lsns[index] = state.flushed.lsn;
  }
  std::ranges::sort(flush_lsns, std::greater());
  return flush_lsns[configuration.get_majority() - 1];
}

bool is_configuration_installed(const LogConfiguration& configuration, const LogNodeStates& states, Term term) {
  const auto count = std::ranges::count_if(select_quorum_members(configuration, states), [&](size_t index) {
    return states[index]->term == term && states[index]->configuration_number == configuration.number;
  });
  return std::cmp_greater_equal(count, configuration.get_majority());
}

}  // namespace sidedb
