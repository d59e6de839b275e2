// The part of Catalog::apply() that maintains shards, their replicas, and the members that hold them.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

Status apply_placement_change(Catalog& catalog, const SplitShard& change);
Status apply_placement_change(Catalog& catalog, const ChangeReplicas& change);
Status apply_placement_change(Catalog& catalog, const PutMember& change);

// Replaces an existing map by a copy, which earlier catalogs do not share.
ShardMap& edit_map(Catalog& catalog, MapId id);
inline ShardId allocate_shard_id(Catalog& catalog) { return ShardId(++catalog.last_shard_id.value); }
// For servers that were chosen under an earlier catalog.
Status check_servers_are_not_removed(const Catalog& catalog, const std::vector<NodeName>& servers);

}  // namespace sidedb
