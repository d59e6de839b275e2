#include "log_client/membership_follower.h"

#include "log_client/cluster_identity.h"

namespace sidedb {
namespace {

constexpr uint32_t kChangeTimeoutMilliseconds = 5000;
constexpr Duration kResponseTimeout = kChangeTimeoutMilliseconds * 1ms + 2s;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kStateTimeout = 500ms;
constexpr Duration kIdentityCheckInterval = 1s;

Task<> follow_log_node(const ClusterConfig& cluster, Address address, std::shared_ptr<bool> has_failed) {
  RpcChannel channel(std::move(address));
  for (;;) {
    const WaitForMembers request{cluster.members.get_version(), kChangeTimeoutMilliseconds};
    if (const Result<Members> members = co_await channel.call(request, kResponseTimeout)) {
      cluster.members.update_members(*members);
    } else {
      *has_failed = true;
      co_await sleep_for(kRetryInterval);
    }
  }
}

Task<> follow_log_nodes(const ClusterConfig& cluster) {
  LogNodeChannels state_channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  while (!co_await learn_cluster_id(state_channels, kStateTimeout)) co_await sleep_for(kRetryInterval);
  const auto has_failed = std::make_shared<bool>();
  for (const NodeConfig* node : cluster.list_nodes(Role::kLogNode)) {
    spawn(follow_log_node(cluster, node->get_bulk_address(), has_failed));
  }
  Term first_term;
  for (Term checked_term;; co_await sleep_for(kIdentityCheckInterval)) {
    const Term term = get_environment().log_identity.get_identity().term;
    if (!first_term) first_term = checked_term = term;
    const bool has_new_term = std::exchange(checked_term, term) != term;
    if (std::exchange(*has_failed, false) || has_new_term) {
      co_await restart_if_cluster_was_replaced(state_channels, first_term, kStateTimeout);
    }
  }
}

}  // namespace

void start_following_membership(const ClusterConfig& cluster) { spawn(follow_log_nodes(cluster)); }

}  // namespace sidedb
