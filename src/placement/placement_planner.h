// Decides shard splits, repairs and moves. A pure function of the catalog and the page servers' reports: a move in
// progress is only a joining replica in the catalog, so a new controller continues it without any state.
#pragma once

#include "placement/placement_input.h"

namespace sidedb {

// The next step for shards that need one: at most one change per shard, and a bounded number in all.
std::vector<CatalogChange> plan_placement_changes(const PlacementInput& input);

}  // namespace sidedb
