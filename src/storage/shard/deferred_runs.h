// The bulk operations on deferred runs (see RunKind). VersionCursor resolves their versions.
#pragma once

#include "storage/shard/shard_view.h"

namespace sidedb {

// The least LSN at which a deferred run of view reads the other versions, or the maximum if there is no such run. A
// merge must keep the history from there on.
Lsn find_deferred_base_lsn(const ShardView& view);
// The LSNs at which the deferred runs of view that are visible at lsn read the other versions.
std::vector<Lsn> list_deferred_base_lsns(const ShardView& view, Lsn lsn);

// Whether run is deferred, and may affect the rows of request.
bool has_deferred_versions(const SortedRun& run, const ScanRequest& request);
// Whether a batch that resolves its rows one by one ends before its key number key_count, counting from 1.
bool is_resolved_batch_full(const ScanRequest& request, size_t key_count, uint64_t row_bytes);
// As scan_range(), but row by row. Blocks.
Result<ScanResponse> scan_resolved_rows(const ShardView& view, const ScanRequest& request);
// The same, from only the row blocks in request.range, for a view with corrupt pages elsewhere.
Result<ScanResponse> scan_row_blocks(const ShardView& view, const ScanRequest& request);

// Writes the rows and tombstones that run, a deferred run of view, stands for, without stamps, and finishes output. The
// view must hold everything that is visible at the run's publish. Blocks, and bypasses the cache.
Status materialize_run(const ShardView& view, const RunPointer& run, SegmentBuilder& output);

// A generous estimate of the output of materialize_run(), from the average sizes of rows and keys. It reads no page.
uint64_t estimate_materialized_bytes(const ShardView& view, const SortedRun& run);
// The expected size of the existing rows that materialize_run() copies, without a margin. Zero unless run is an update.
uint64_t estimate_copied_row_bytes(const ShardView& view, const SortedRun& run);

}  // namespace sidedb
