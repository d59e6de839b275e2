// The file of segment outlines, with which a page server starts without reading the footers of its segments. It is only
// a cache: a segment that it lacks has its footer read at the start.
#pragma once

#include "page_server/persistence/data_directory.h"
#include "page_server/replicas/replica_store.h"

namespace sidedb {

// By SegmentSummary::footer_hash.
using StoredOutlines = std::map<uint64_t, SegmentOutline>;

// Blocks. Empty if the file is missing or corrupt.
StoredOutlines read_outline_file(DataDirectory& directory);

// On the apply loop. Loads the footers that the start has skipped, as far as they fit in their cache, and then keeps
// the file up to date. Never returns.
Task<> maintain_segment_metadata(ReplicaStore& store, DataDirectory& directory, Executor& pool);

}  // namespace sidedb
