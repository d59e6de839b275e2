#include "log_client/log_search.h"

#include <set>

#include "log_client/log_reader.h"

namespace sidedb {
namespace {

constexpr Duration kSearchTimeout = 1s;
constexpr Duration kLoggedMembersTimeout = 2s;

}  // namespace

std::vector<Address> list_member_addresses(const LogConfiguration& configuration) {
  std::vector<Address> addresses;
  for (const size_t index : configuration.list_member_indexes()) {
    addresses.push_back(configuration.nodes[index]->get_rpc_address());
  }
  return addresses;
}

Task<LogNodeStates> query_possible_log_nodes(const ClusterConfig& cluster, std::vector<Address> hints) {
  std::set<Address> addresses;
  for (const NodeConfig* node : cluster.list_nodes(Role::kLogNode)) addresses.insert(node->get_rpc_address());
  for (const Address& hint : hints) {
    const auto node = std::ranges::find(cluster.nodes, hint.node_name, &NodeConfig::name);
    addresses.insert(node == cluster.nodes.end() ? hint : node->get_rpc_address());
  }
  RpcChannelPool channels;
  ConcurrentCalls<LogNodeState> calls;
  for (const Address& address : addresses) {
    calls.add_call(0, channels.get_channel(address).call(GetLogNodeState{}, kSearchTimeout));
  }
  LogNodeStates states;
  while (const auto response = co_await calls.wait_for_response()) {
    if (response->result) states.emplace_back(*response->result);
  }
  co_return states;
}

Task<> learn_active_configuration(const ClusterConfig& cluster, ClusterId cluster_id, std::vector<Address> hints) {
  const LogNodeStates states = co_await query_possible_log_nodes(cluster, std::move(hints));
  if (!check_cluster_id(get_environment().log_identity.get_identity().cluster_id, cluster_id)) co_return;
  for (const std::optional<LogNodeState>& state : states) {
    if (!state || state->is_recovering || state->cluster_id != cluster_id) continue;
    cluster.members.update_quorum_members(state->quorum_members);
  }
}

Task<Ok> read_logged_members(const ClusterConfig& cluster) {
  LogNodeChannels channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  if (!co_await learn_cluster_id(channels, kLoggedMembersTimeout)) co_return Ok{};
  const std::unique_ptr<LogReader> reader = LogReader::create(cluster);
  // Without a majority, it takes the members that any active log node has.
  const Result<Lsn> lsn = co_await reader->read_latest_lsn(kLoggedMembersTimeout);
  std::ignore = co_await reader->refresh_members(lsn ? *lsn : Lsn(), kLoggedMembersTimeout);
  co_return Ok{};
}

}  // namespace sidedb
