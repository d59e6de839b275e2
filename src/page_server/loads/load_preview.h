// The effect of a load on one replica, for its publish and for PreviewLoad.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/replicas/replica_store.h"
#include "protocol/load_preview_messages.h"

namespace sidedb {

// The runs that a publish of load at publish_lsn adds to a replica of map, oldest first. staged has its segments.
std::vector<SortedRun> list_published_runs(const OpenLoad& load, MapId map, SortedRun staged, Lsn publish_lsn);

// The contents of a replica of map, as if the staged load were published at get_preview_lsn(lsn).
Result<ShardView> add_previewed_runs(ShardView contents, const Catalog& catalog, const PreparedLoads& prepared_loads,
                                     LoadId load, MapId map, Lsn lsn);
// The position of an assumed publish after lsn. No record has it, because records are longer.
inline Lsn get_preview_lsn(Lsn lsn) { return Lsn(lsn.value + 1); }

// Reads on pool.
Task<Result<PreviewBatch>> serve_preview(ReplicaStore& store, const PreparedLoads& prepared_loads, Executor& pool,
                                         const PreviewLoad& request);

}  // namespace sidedb
