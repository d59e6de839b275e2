#include "catalog/placement_summary.h"

#include <algorithm>

namespace sidedb {

PlacementSummary summarize_placement(const Catalog& catalog, const std::map<NodeName, IncompleteReplicas>& servers) {
  PlacementSummary summary{catalog.lsn, catalog.primary};
  summary.backup_error = catalog.backup->error;
  summary.replica_counts = count_replicas_by_server(catalog);
  for (const auto& [id, map] : catalog.maps) {
    summary.shard_count += map->shards.size();
    for (const Shard& shard : map->shards) {
      const auto is_complete = [&](const NodeName& name) {
        const auto server = servers.find(name);
        if (server == servers.end()) return false;
        const auto& [applied_lsn, incomplete_shards] = server->second;
        // A shard that is newer than the report may be a part of an incomplete one.
        if (shard.version > applied_lsn) return incomplete_shards.empty();
        return !std::ranges::binary_search(incomplete_shards, shard.id);
      };
      summary.under_replicated_shard_count += std::ranges::count_if(shard.replicas, is_complete) < map->replica_count;
    }
  }
  return summary;
}

ReplicaCounts count_replicas_by_server(const Catalog& catalog, MapId first_map) {
  ReplicaCounts replica_counts;
  for (const auto& [id, map] : std::ranges::subrange(catalog.maps.lower_bound(first_map), catalog.maps.end())) {
    for (const Shard& shard : map->shards) {
      for (const NodeName& server : shard.replicas) ++replica_counts[server];
      for (const NodeName& server : shard.joining) ++replica_counts[server];
    }
  }
  return replica_counts;
}

}  // namespace sidedb
