// The shards of dropped maps, which open snapshots may still read. The catalog no longer has them, so their placement
// is what the page servers report. See journal/dropped-shards.md.
#pragma once

#include "placement/placement_input.h"

namespace sidedb {

using DroppedReplicasByServer = std::map<NodeName, std::vector<DroppedReplica>>;

// Counts the shards that were dropped up to catalog_lsn, that a read lease needs, and that have too few complete
// copies.
size_t count_under_replicated_dropped_shards(const DroppedReplicasByServer& replicas, Lsn catalog_lsn);

// Counts those of replicas whose shards have all their copies in other_replicas.
size_t count_redundant_dropped_replicas(std::span<const DroppedReplica> replicas,
                                        const DroppedReplicasByServer& other_replicas);

// The replicas that each server must copy, so that every dropped shard that a read lease needs has all its copies on
// servers that are neither dead nor draining.
DroppedReplicasByServer plan_dropped_shard_copies(const PageServerViews& servers, Lsn catalog_lsn);

}  // namespace sidedb
