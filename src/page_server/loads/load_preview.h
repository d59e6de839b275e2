// The effect of a load on one replica, for its publish and for PreviewLoad.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/replicas/replica_store.h"
#include "protocol/load_preview_messages.h"

namespace sidedb {

// The runs that a publish of load at publish_lsn adds to a replica of map, oldest first. staged has its segments.
std::vector<SortedRun> list_published_runs(const OpenLoad& load, MapId map, SortedRun staged, Lsn publish_lsn);

// Reads on pool.
Task<Result<PreviewBatch>> serve_preview(ReplicaStore& store, const PreparedLoads& prepared_loads, Executor& pool,
                                         const PreviewLoad& request);

}  // namespace sidedb
