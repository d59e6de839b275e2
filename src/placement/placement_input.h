// What the controller's planners know: the catalog and the page servers' reports.
#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "common/failure_domain.h"
#include "common/settings.h"
#include "protocol/page_server_messages.h"

namespace sidedb {

enum class Liveness : uint8_t {
  kResponsive,
  kSilent,  // gets no new replicas, and keeps those that it has
  kDead,    // silent for page_server_timeout_ms: its replicas are replaced
};

struct PageServerView {
  Liveness liveness = Liveness::kSilent;
  Lsn applied_lsn;
  absl::btree_map<ShardId, ReplicaReport> replicas;  // as of applied_lsn, if the server is responsive
  bool is_lagging = false;                           // see ListLaggingServers
  Location location;
  bool is_draining = false;
  std::vector<DroppedReplica> dropped_replicas;
  bool is_disk_full = false;  // see ReplicaChanges
  uint64_t spare_bytes = 0;   // too

  // Null unless the server is responsive and its replica of shard is complete.
  const ReplicaReport* find_complete_report(ShardId shard) const;
};

// A server that is absent counts as dead.
using PageServerViews = std::map<NodeName, PageServerView>;
// Requests per second, averaged over hot_shard_window_ms. Idle shards are absent.
using ShardRates = std::map<ShardId, double>;

struct PlacementInput {
  const Catalog& catalog;
  const PageServerViews& servers;
  const ShardRates& shard_rates;
  const Settings& settings;
  // Maps whose load waits in PrepareShards for its empty shards to be spread. Other maps with an open load are not
  // rebalanced, because a move would make the load copy its objects and seal again.
  std::set<MapId> preparing_maps;

  // The size at which the shards of a map of map_bytes are created; they are split at twice this size.
  uint64_t compute_target_shard_bytes(uint64_t map_bytes) const;
};

}  // namespace sidedb
