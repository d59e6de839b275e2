// Decides, before a scan batch gets a thread, how far it may reach and whether it needs the disk.
#pragma once

#include "storage/shard/shard_view.h"

namespace sidedb {

struct BatchExtent {
  KeyRange range;           // starts at the request's; not empty unless that is
  uint64_t read_bytes = 0;  // an estimate, without keys
};

// The range ends early where it would need a long disk read, because other batches wait for that. It takes the lock of
// the column cache, and does not block otherwise.
BatchExtent find_batch_extent(const ShardView& view, const ScanRequest& request);

}  // namespace sidedb
