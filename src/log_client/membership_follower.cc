#include "log_client/membership_follower.h"

#include "log_node/messages.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr uint32_t kChangeTimeoutMilliseconds = 5000;
constexpr Duration kResponseTimeout = kChangeTimeoutMilliseconds * 1ms + 2s;
constexpr Duration kRetryInterval = 250ms;

Task<> follow_log_node(const ClusterConfig& cluster, Address address) {
  RpcChannel channel(std::move(address));
  for (;;) {
    const WaitForMembers request{cluster.members.get_version(), kChangeTimeoutMilliseconds};
    if (const Result<Members> members = co_await channel.call(request, kResponseTimeout)) {
      cluster.members.update_members(*members);
    } else {
      co_await sleep_for(kRetryInterval);
    }
  }
}

}  // namespace

void start_following_membership(const ClusterConfig& cluster) {
  for (const NodeConfig* node : cluster.list_nodes(Role::kLogNode)) {
    spawn(follow_log_node(cluster, node->get_bulk_address()));
  }
}

}  // namespace sidedb
