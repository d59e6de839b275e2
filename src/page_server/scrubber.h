// Finds corrupt segment files that no read touches.
#pragma once

#include "page_server/replica_store.h"

namespace sidedb {

// Verifies segment on pool. If it is corrupt, marks the replicas that use it as damaged and returns false.
Task<bool> scrub_segment(ReplicaStore& store, Executor& pool, const Segment& segment);

// Verifies all segments of store on pool, slowly, with a pause of scrub_interval_ms before each pass. Never returns.
Task<> scrub_segments(ReplicaStore& store, Executor& pool);

}  // namespace sidedb
