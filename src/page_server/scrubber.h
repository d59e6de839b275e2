// Finds corrupt segment files that no read touches.
#pragma once

#include "page_server/replica_store.h"

namespace sidedb {

// Verifies all segments of store on pool, slowly, with a pause of scrub_interval_ms before each pass. Never returns.
Task<> scrub_segments(ReplicaStore& store, Executor& pool);

}  // namespace sidedb
