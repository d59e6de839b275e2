#include "log_client/membership_follower.h"

#include <set>

#include "log_client/log_search.h"
#include "protocol/recovery_messages.h"
#include "runtime/log_contact.h"
#include "runtime/log_locations.h"

namespace sidedb {
namespace {

constexpr uint32_t kChangeTimeoutMilliseconds = 5000;
constexpr Duration kResponseTimeout = kChangeTimeoutMilliseconds * 1ms + 2s;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kStateTimeout = 500ms;
constexpr Duration kIdentityCheckInterval = 1s;
constexpr Duration kLogScanTimeout = 30s;
constexpr Duration kLogContactTimeout = 3s;

struct LogConnections {
  bool has_failed = false;  // since the last check of the cluster's identity
  std::set<const NodeConfig*> connected_nodes;
};

// Returns false if the log node does not respond.
Task<bool> learn_location(const NodeConfig& node) {
  RpcChannel channel(node.get_rpc_address());
  const Result<LogNodeState> state = co_await channel.call(GetLogNodeState{}, kResponseTimeout);
  if (state) record_log_location(state->node_index, state->location_hash);
  co_return state.is_ok();
}

Task<> follow_log_node(const ClusterConfig& cluster, const NodeConfig& node,
                       std::shared_ptr<LogConnections> connections) {
  RpcChannel channel(node.get_bulk_address());
  for (; cluster.get_state(node.name) != MemberState::kRemoved; co_await sleep_for(kRetryInterval)) {
    for (bool is_reachable = co_await learn_location(node); is_reachable;) {
      connections->connected_nodes.insert(&node);
      const WaitForMembers request{cluster.members.get_version(), kChangeTimeoutMilliseconds};
      const Result<Members> members = co_await channel.call(request, kResponseTimeout);
      if (members) cluster.members.update_quorum_members(*members);
      if (members) cluster.members.update_members(*members);
      is_reachable = members.is_ok();
    }
    connections->connected_nodes.erase(&node);
    connections->has_failed = true;
  }
}

Task<> maintain_log_contact(const ClusterConfig& cluster, std::shared_ptr<const LogConnections> connections) {
  LogContact contact(cluster);
  for (TimePoint contact_time = get_monotonic_time();; co_await sleep_for(kRetryInterval)) {
    const LogConfiguration configuration = get_log_configuration(cluster);
    const auto voter_count = std::ranges::count_if(configuration.list_member_indexes(), [&](size_t index) {
      return configuration.is_voter(index) && connections->connected_nodes.contains(configuration.nodes[index]);
    });
    if (std::cmp_greater_equal(voter_count, configuration.get_majority())) contact_time = get_monotonic_time();
    contact.set_log_reachable(get_monotonic_time() < contact_time + kLogContactTimeout);
    // A process that has never reached the log cannot tell its cluster from another one, or from a copy.
    std::vector<Address> hints = contact.take_announced_addresses();
    const ClusterId cluster_id = get_environment().log_identity.get_identity().cluster_id;
    if (cluster_id && !hints.empty()) co_await learn_active_configuration(cluster, cluster_id, std::move(hints));
  }
}

Task<> follow_log_nodes(const ClusterConfig& cluster) {
  LogNodeChannels state_channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  const auto connections = std::make_shared<LogConnections>();
  spawn(maintain_log_contact(cluster, connections));
  while (!co_await learn_cluster_id(state_channels, kStateTimeout)) {
    co_await sleep_for(kRetryInterval);
    state_channels.refresh_configuration();
  }
  std::set<const NodeConfig*> followed_nodes;
  for (;; co_await sleep_for(kIdentityCheckInterval)) {
    state_channels.refresh_configuration();
    for (const NodeConfig* node : state_channels.get_configuration().nodes) {
      if (followed_nodes.insert(node).second) spawn(follow_log_node(cluster, *node, connections));
    }
    if (std::exchange(connections->has_failed, false) || has_unchecked_term())
      co_await restart_if_history_was_lost(state_channels, kStateTimeout);
  }
}

}  // namespace

void start_following_membership(const ClusterConfig& cluster) { spawn(follow_log_nodes(cluster)); }

Task<bool> read_stored_definition(const ClusterConfig& cluster, NodeName name) {
  LogNodeChannels state_channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  std::ignore = co_await discover_log_nodes(state_channels, StoredIdentity(), kStateTimeout);
  if (cluster.find_node(name) != nullptr) co_return true;
  LogNodeChannels channels = create_log_node_channels(cluster, &NodeConfig::get_bulk_address);
  ConcurrentCalls<Members> calls(channels, ReadStoredMembers{}, kLogScanTimeout);
  while (const auto response = co_await calls.wait_for_response()) {
    if (!response->result || !response->result->contains(name)) continue;
    const auto member = std::make_shared<Member>(*response->result->at(name));
    if (is_quorum_role(member->role)) continue;
    member->version = Lsn(1);  // any committed change replaces it
    cluster.members.update_members({{name, member}});
    co_return true;
  }
  co_return false;
}

}  // namespace sidedb
