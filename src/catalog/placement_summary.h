// The totals of a catalog's shard maps. A log node computes them, so that `sidedb status` transfers no shard map.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// A page server's replicas at applied_lsn that do not count as copies. All its others do.
struct IncompleteReplicas {
  Lsn applied_lsn;
  std::vector<ShardId> shards;  // ascending
};

// By page server, with the joining replicas. Servers without any are absent.
using ReplicaCounts = std::map<NodeName, uint64_t>;

struct PlacementSummary {
  Lsn catalog_lsn;
  NodeName primary;
  uint64_t shard_count = 0;
  uint64_t under_replicated_shard_count = 0;
  ReplicaCounts replica_counts;
  std::string backup_error;  // see BackupState
};

// A page server that is not in servers has no complete replica.
PlacementSummary summarize_placement(const Catalog& catalog, const std::map<NodeName, IncompleteReplicas>& servers);

// Counts only the maps from first_map on.
ReplicaCounts count_replicas_by_server(const Catalog& catalog, MapId first_map = {});

}  // namespace sidedb
