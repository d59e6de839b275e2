#include "log_node/configuration_exchange.h"

#include "log_client/log_search.h"
#include "runtime/log_contact.h"

namespace sidedb {
namespace {

constexpr Duration kAnnouncementInterval = 500ms;
constexpr Duration kAnnouncementTimeout = 1s;
constexpr Duration kConfigurationSearchInterval = 250ms;

}  // namespace

Task<> announce_log_nodes(const ClusterConfig& cluster, NodeName own_name) {
  // A log node can lose its configuration with its disk, so it has no entry and is told again and again.
  std::map<const NodeConfig*, uint64_t> confirmed_numbers;
  std::map<const NodeConfig*, RpcChannel> channels;
  for (;; co_await sleep_for(kAnnouncementInterval)) {
    if (cluster.members.get_configuration_number() == 0) continue;
    const LogConfiguration configuration = get_log_configuration(cluster);
    const AnnounceLogNodes request{configuration.number, list_member_addresses(configuration)};
    std::vector<const NodeConfig*> nodes = cluster.list_nodes();
    std::erase_if(nodes, [&](const NodeConfig* node) {
      return node->name == own_name || confirmed_numbers[node] >= configuration.number;
    });
    std::erase_if(channels, [&](const auto& entry) { return std::ranges::count(nodes, entry.first) == 0; });
    ConcurrentCalls<uint64_t> calls;
    for (size_t index = 0; index < nodes.size(); ++index) {
      RpcChannel& channel = channels.try_emplace(nodes[index], nodes[index]->get_rpc_address()).first->second;
      calls.add_call(index, channel.call(request, kAnnouncementTimeout));
    }
    while (const auto response = co_await calls.wait_for_response()) {
      const NodeConfig* node = nodes[response->node_index];
      if (response->result && node->role != Role::kLogNode) confirmed_numbers[node] = *response->result;
    }
  }
}

Task<> search_later_configuration(const ClusterConfig& cluster, const Acceptor& acceptor, std::vector<Address> hints) {
  LogNodeStates states = co_await query_possible_log_nodes(cluster, std::move(hints));
  remove_foreign_states(states, acceptor.get_directory_identity());
  for (const std::optional<LogNodeState>& state : states) {
    if (state) acceptor.learn_configuration(state->quorum_members);
  }
}

Task<> follow_announcements(const ClusterConfig& cluster, const Acceptor& acceptor) {
  LogContact contact(cluster);
  for (;;) {
    co_await sleep_for(kConfigurationSearchInterval);
    std::vector<Address> hints = contact.take_announced_addresses();
    if (!hints.empty()) co_await search_later_configuration(cluster, acceptor, std::move(hints));
  }
}

}  // namespace sidedb
