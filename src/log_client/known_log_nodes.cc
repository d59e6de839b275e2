#include "log_client/known_log_nodes.h"

#include "log_client/log_search.h"
#include "runtime/file_system.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr uint32_t kKnownLogNodesFormatVersion = 1;
constexpr Duration kKnownLogNodesInterval = 250ms;

std::string get_known_log_nodes_path(const NodeConfig& node) { return node.data_directory + "/known-log-nodes"; }

ClusterId get_learned_cluster_id() { return get_environment().log_identity.get_identity().cluster_id; }

Task<Status> write_known_log_nodes(const NodeConfig& node, LogConfiguration configuration) {
  KnownLogNodes known{node.get_rpc_address(), get_learned_cluster_id(), list_member_addresses(configuration)};
  for (const NodeConfig* log_node : configuration.nodes) known.all_addresses.push_back(log_node->get_rpc_address());
  static Executor& pool = get_environment().create_thread_pool("log-nodes", 1, Priority::kForeground);
  co_return co_await run_blocking(pool, [&] {
    return write_metadata_file(get_system_file_system(), get_known_log_nodes_path(node), kKnownLogNodesFormatVersion,
                               serialize(known));
  });
}

}  // namespace

KnownLogNodes read_known_log_nodes(const ClusterConfig& cluster, const NodeConfig& node) {
  const Result<std::string> payload =
      read_metadata_file(get_system_file_system(), get_known_log_nodes_path(node), kKnownLogNodesFormatVersion);
  if (!payload) return {};
  const Result<KnownLogNodes> known = deserialize<KnownLogNodes>(*payload);
  if (!known || known->own_address != node.get_rpc_address()) return {};
  const auto is_known = [&](const NodeConfig& entry) {
    return std::ranges::count(known->all_addresses, entry.get_rpc_address()) > 0;
  };
  return std::ranges::any_of(cluster.nodes, is_known) ? *known : KnownLogNodes();
}

Task<> maintain_known_log_nodes(const ClusterConfig& cluster, const NodeConfig& node, KnownLogNodes stored) {
  for (uint64_t written_number = 0;;) {
    co_await sleep_for(kKnownLogNodesInterval);
    if (!get_learned_cluster_id()) {
      if (stored.cluster_id) co_await learn_active_configuration(cluster, stored.cluster_id, stored.member_addresses);
    } else if (cluster.members.get_configuration_number() > written_number) {
      const LogConfiguration configuration = get_log_configuration(cluster);
      if (co_await write_known_log_nodes(node, configuration)) written_number = configuration.number;
    }
  }
}

}  // namespace sidedb
