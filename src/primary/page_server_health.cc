#include "primary/page_server_health.h"

#include "catalog/placement_summary.h"
#include "common/failure_domain.h"

namespace sidedb {

PageServerHealth::PageServerHealth(const ClusterConfig& cluster, const OnlineSetting& replica_count)
    : cluster_(cluster), replica_count_(replica_count) {
  for (const NodeConfig* server : cluster.list_nodes(Role::kPageServer)) states_.try_emplace(server->name);
}

void PageServerHealth::record_responses(const std::map<NodeName, Result<ServerProgress>>& responses) {
  const std::scoped_lock lock(mutex_);
  for (auto& [server, state] : states_) state.is_responsive = false;
  for (const auto& [server, response] : responses) {
    states_.try_emplace(server);
    if (response) states_[server] = {true, *response};
  }
}

PageServerStates PageServerHealth::get_states() const {
  const std::scoped_lock lock(mutex_);
  return states_;
}

void PageServerHealth::assign_replicas(const Catalog& catalog, PutTable& change, ObjectId target) const {
  const PageServerStates states = get_states();
  // Spreading the newest objects spreads them all, at a cost that does not grow with the catalog.
  constexpr uint32_t kCountedObjectCount = 1024;
  const MapId first_map(catalog.last_object_id - std::min(catalog.last_object_id, kCountedObjectCount));
  ReplicaCounts total_counts = count_replicas_by_server(catalog, first_map);
  ReplicaCounts table_counts;
  if (const ShardMap* map = catalog.find_map(change.table.id)) {
    for (const Shard& shard : map->shards) {
      for (const NodeName& server : shard.replicas) ++table_counts[server];
    }
  }
  std::map<NodeName, int> colocation_costs;
  const auto get_rank = [&](const NodeConfig* server) {
    const NodeName& name = server->name;
    const bool is_responsive = states.contains(name) && states.at(name).is_responsive;
    return std::tuple(colocation_costs[name], !is_responsive, cluster_.get_state(name), table_counts[name],
                      total_counts[name]);
  };
  // The catalog may be ahead of cluster_. If its records never commit, this process restarts.
  cluster_.members.update_members(*catalog.members);
  std::vector<const NodeConfig*> candidates = cluster_.list_nodes(Role::kPageServer);
  const std::shared_ptr<const Table> existing = catalog.find_table(target ? target : change.table.get_object_id());
  change.replica_count =
      existing ? catalog.find_map(existing->id)->replica_count : std::min<size_t>(replica_count_, candidates.size());
  change.initial_replicas.clear();
  while (change.initial_replicas.size() < change.replica_count && !candidates.empty()) {
    const NodeConfig* chosen = *std::ranges::min_element(candidates, {}, get_rank);
    change.initial_replicas.push_back(chosen->name);
    std::erase(candidates, chosen);
    for (const NodeConfig* server : candidates) {
      colocation_costs[server->name] +=
          compute_colocation_cost({server->host, server->zone}, {chosen->host, chosen->zone});
    }
  }
}

void PageServerHealth::replace_removed_servers(const Catalog& catalog, std::vector<CatalogChange>& changes) const {
  const auto is_removed = [&](const NodeName& server) { return is_removed_member(*catalog.members, server); };
  for (CatalogChange& change : changes) {
    auto* put = std::get_if<PutTable>(&change);
    if (put != nullptr && std::ranges::any_of(put->initial_replicas, is_removed)) assign_replicas(catalog, *put);
  }
}

}  // namespace sidedb
