#include "log_client/quorum.h"

namespace sidedb {

LogNodeChannels create_log_node_channels(const ClusterConfig& cluster, Address (NodeConfig::*get_address)() const) {
  LogNodeChannels channels;
  for (const NodeConfig* node : cluster.list_nodes(Role::kLogNode)) channels.emplace_back((node->*get_address)());
  return channels;
}

Status check_log_node_count(const LogNodeState& state, size_t node_count) {
  if (state.incarnations.size() == node_count) return Ok{};
  return make_error(
      ErrorCode::kConfigFileError,
      "the cluster file has {} log nodes, but a running log node counts {}; their number cannot be changed "
      "while the cluster runs",
      node_count, state.incarnations.size());
}

std::vector<size_t> select_quorum_members(const LogNodeStates& states) {
  std::vector<size_t> members;
  for (size_t index = 0; index < states.size(); ++index) {
    if (!states[index] || states[index]->is_recovering) continue;
    const auto knows_later_incarnation = [&](const std::optional<LogNodeState>& other) {
      return other && other->get_incarnation(index) > states[index]->get_incarnation(index);
    };
    if (std::ranges::none_of(states, knows_later_incarnation)) members.push_back(index);
  }
  return members;
}

Lsn compute_commit_lsn(const LogNodeStates& states, Term term) {
  std::vector<Lsn> flush_lsns(states.size());
  for (const size_t index : select_quorum_members(states)) {
    const LogNodeState& state = *states[index];
    if (state.term == term && state.flushed.term == term) flush_lsns[index] = state.flushed.lsn;
  }
  std::ranges::sort(flush_lsns, std::greater());
  return flush_lsns[get_majority(states.size()) - 1];
}

}  // namespace sidedb
