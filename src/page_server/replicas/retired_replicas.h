// After a restore of volume snapshots, the new holder of a shard may have no copy, although the old holder has applied
// the move. So a replica that has moved away is kept like that of a dropped map, until the history horizon passes the
// move, under ids that no read, mutation or copy uses. Only `sidedb log accept-data-loss` reads it. See
// journal/bug-snapshots-across-load.md and journal/bug-snapshots-across-move.md.
#pragma once

#include "page_server/replicas/replica_placement.h"

namespace sidedb {

// Stored. The ids of object maps and staging maps are below it.
constexpr uint32_t kRetiredMapFlag = uint32_t{1} << 31;

inline MapId get_retired_map(MapId map) { return MapId(map.value | kRetiredMapFlag); }
inline MapId get_original_map(MapId map) { return MapId(map.value & ~kRetiredMapFlag); }
inline bool is_retired_map(MapId map) { return map != get_original_map(map); }

// replicas is the result of reconcile_replicas() for view. Removes the retired replicas whose range the server has
// again, and adds those that the transition has moved away. Unless is_replaying, they expire after a few seconds, if
// the server keeps running.
void update_retired_replicas(std::vector<ReplicaPointer>& replicas, const ServerView& view,
                             const CatalogTransition& transition, bool is_replaying);

}  // namespace sidedb
