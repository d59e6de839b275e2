// The effect of a load on one replica, for its publish and for PreviewLoad.
#pragma once

#include "page_server/load_preview_messages.h"
#include "storage/shard_view.h"

namespace sidedb {

// The runs that a publish of load at publish_lsn adds to a replica of map, oldest first. staged has its segments.
std::vector<SortedRun> list_published_runs(const OpenLoad& load, MapId map, SortedRun staged, Lsn publish_lsn);

// Blocks. staged_run is null if the load does not write the table of request.map.
Result<PreviewBatch> read_preview(const ShardView& contents, const OpenLoad& load, const RunPointer& staged_run,
                                  const PreviewLoad& request);

}  // namespace sidedb
