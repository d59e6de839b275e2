// Finds the keys that a scan can read without a disk read. A scan that reads those first catches up with the scans
// that are reading the disk, and then shares their reads. See journal/shared-scans.md.
#pragma once

#include "storage/shard_view.h"

namespace sidedb {

// An early part of range, at least as long as a batch if possible, whose stripes have request.columns cached or are
// skipped by request.bounds. request.range is ignored. Returns nullopt if there is none; it may also miss one that is
// much shorter than range. It takes the lock of the column cache, and does not block otherwise.
std::optional<KeyRange> find_cached_range(const ShardView& view, const ScanRequest& request, const KeyRange& range);

// The part of range that one batch should read from the disk. It is short, because other batches wait for it.
KeyRange limit_disk_range(const ShardView& view, const ScanRequest& request, const KeyRange& range);

}  // namespace sidedb
