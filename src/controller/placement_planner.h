// Decides shard splits, repairs and moves. Pure functions of the catalog and the page servers' reports: a move in
// progress is only a joining replica in the catalog, so a new controller continues it without any state.
#pragma once

#include <set>

#include "common/settings.h"
#include "controller/messages.h"
#include "page_server/messages.h"

namespace sidedb {

enum class Liveness : uint8_t {
  kResponsive,
  kSilent,  // gets no new replicas, and keeps those that it has
  kDead,    // silent for page_server_timeout_ms: its replicas are replaced
};

struct PageServerView {
  Liveness liveness = Liveness::kSilent;
  Lsn applied_lsn;
  std::map<ShardId, ReplicaReport> replicas;  // as of applied_lsn
  uint64_t unflushed_log_bytes = 0;
};

// A server that is absent counts as dead.
using PageServerViews = std::map<NodeName, PageServerView>;

struct PlacementInput {
  const Catalog& catalog;
  const PageServerViews& servers;
  const Settings& settings;
  // Maps whose load waits in PrepareShards. Other maps with an open load are repaired but not rebalanced, because a
  // move would make the load copy its objects and seal again.
  std::set<MapId> preparing_maps;
};

// The next step for each shard that needs one: at most one change per shard.
std::vector<CatalogChange> plan_placement_changes(const PlacementInput& input);

// The splits after which request's load fills shards of about the target size.
std::vector<CatalogChange> plan_load_splits(const PlacementInput& input, const PrepareShards& request);

}  // namespace sidedb
