#include "cluster_admin/peer_versions.h"

#include "cluster_admin/node_calls.h"
#include "log_client/quorum.h"
#include "runtime/version_marker.h"

namespace sidedb {

Task<Status> check_peers_support_version(const ClusterConfig& cluster, NodeName own_name, ClusterVersion version) {
  std::vector<const NodeConfig*> peers = cluster.list_nodes();
  std::erase_if(peers, [&](const NodeConfig* peer) { return peer->name == own_name || !is_quorum_role(peer->role); });
  ConcurrentCalls<ClusterVersion> calls;
  for (size_t index = 0; index < peers.size(); ++index)
    calls.add_call(index, call_node(*peers[index], GetSupportedVersion{}));
  while (const auto response = co_await calls.wait_for_response()) {
    if (!response->result) continue;
    if (*response->result >= version) break;
    Error error = make_error(ErrorCode::kObjectNotInPrerequisiteState,
                             "{} runs a release that supports only cluster version {}, and this one needs version {}",
                             peers[response->node_index]->name, *response->result, version);
    error.hint = "Stop every node, replace each executable, and then start the nodes.";
    co_return error;
  }
  co_return Ok{};
}

}  // namespace sidedb
