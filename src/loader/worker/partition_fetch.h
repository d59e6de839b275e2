// Fetches the shuffle blocks of one partition from the loaders that mapped them, and decodes them into a sorter.
#pragma once

#include "loader/worker/build_task.h"
#include "loader/worker/partition_sorter.h"

namespace sidedb {

// Returns the sources that failed; sorter is incomplete unless there are none.
// Responses may wait for a thread without a limit only if the partition fits_in_memory.
Task<Result<std::vector<FailedSource>>> fetch_partition(TaskResources& resources, RpcChannelPool& channels,
                                                        ShuffleStore& shuffle_store, const BuildPartition& request,
                                                        bool fits_in_memory, PartitionSorter& sorter);

}  // namespace sidedb
