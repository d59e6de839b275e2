// Caches the blocks of a new index run where lookups have cached the run that it replaces or joins. Otherwise each load
// and each merge would add a disk read to every lookup until the cache has filled again.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/replicas/replica_store.h"

namespace sidedb {

// On the apply loop, which takes the cache's locks. pool reads the disk. A failed read only leaves blocks uncached.
Task<> warm_index_run(ShardView current, const SortedRun& new_run, Executor& pool);

// Warms the index runs of each load as soon as it is sealed. On the apply loop. Never returns.
Task<> warm_sealed_loads(ReplicaStore& store, const PreparedLoads& prepared_loads, Executor& pool);

}  // namespace sidedb
