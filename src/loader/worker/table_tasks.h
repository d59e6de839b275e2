// The tasks of a loader whose input is a key range of a table. They run on the loader's bulk loop.
#pragma once

#include "loader/worker/build_task.h"
#include "loader/worker/entry_partitioner.h"
#include "page_client/page_client.h"

namespace sidedb {

// split is the input of request.
Task<Result<SplitSample>> sample_table_split(TaskResources& resources, PageClient& pages, const SampleSplit& request,
                                             const TableSplit& split);
Task<Result<MapOutput>> map_table_split(TaskResources& resources, PageClient& pages, const MapSplit& request,
                                        const TablePlan* plan, const TableSplit& split);

}  // namespace sidedb
