#include "cluster_admin/upgrade_finalization.h"

#include <fmt/ranges.h>

#include "cluster_admin/node_calls.h"
#include "protocol/primary_messages.h"
#include "runtime/failover_channel.h"
#include "runtime/version_marker.h"

namespace sidedb {
namespace {

constexpr Duration kTimeout = 10s;

Task<Status> check_nodes_support_version(const std::vector<NodeConfig>& nodes, ClusterVersion version) {
  const auto versions = co_await call_nodes(nodes, GetSupportedVersion{});
  std::vector<std::string> obstacles;
  for (const auto& [name, supported_version] : versions) {
    if (!supported_version) {
      obstacles.push_back(name + " does not answer");
    } else if (*supported_version < version) {
      obstacles.push_back(fmt::format("{} supports only version {}", name, *supported_version));
    }
  }
  if (obstacles.empty()) co_return Ok{};
  co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "cannot raise the cluster version to {}: {}", version,
                       fmt::join(obstacles, "; "));
}

}  // namespace

Task<Result<VersionChange>> finalize_upgrade(const ClusterConfig& cluster, LogReader& log_reader) {
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await log_reader.read_latest_lsn(kTimeout));
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await log_reader.read_catalog(lsn, kTimeout));
  const VersionChange change{catalog->cluster_version,
                             std::max(catalog->cluster_version, get_supported_cluster_version())};
  if (change.version == change.previous_version) co_return change;
  cluster.members.update_members(*catalog->members);
  std::vector<NodeConfig> nodes;
  for (const NodeConfig* node : cluster.list_nodes()) nodes.push_back(*node);
  SIDEDB_CO_TRY(co_await check_nodes_support_version(nodes, change.version));
  // No node can go back to the older release between that check and the record.
  for (const NodeConfig& node : nodes) {
    RpcChannel channel(node.get_rpc_address());
    SIDEDB_CO_TRY(co_await channel.call(WriteVersionMarker{change.version}, kTimeout));
  }
  FailoverChannel primary(cluster, Role::kPrimary);
  const ProposeChange request{.change = RaiseClusterVersion{change.version}, .checked_members_lsn = catalog->lsn};
  SIDEDB_CO_TRY(co_await primary.call(request, kTimeout, kTimeout));
  co_return change;
}

}  // namespace sidedb
