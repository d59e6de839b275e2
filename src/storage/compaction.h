// Flush and compaction: which runs to merge, and the merge itself.
#pragma once

#include "common/lsn_set.h"
#include "storage/shard_view.h"

namespace sidedb {

struct RetentionHorizons {
  Lsn history;    // every read at or above it and outside gaps returns the same row after a merge as before
  Lsn tombstone;  // winning tombstones whose visibility is above it are kept
  LsnSet gaps;    // positions at which nobody reads

  // The position from which on all history is kept.
  Lsn get_continuous_begin() const { return gaps.ranges.empty() ? history : std::max(history, gaps.ranges.back().end); }
};

// Merges the versions of `inputs` in inputs.range into one run without a load stamp, and finishes the builder. The run
// may have no segment. `others` holds the rest of the replica's memtables and runs: a tombstone is dropped only if
// they cannot hold an older version of its key. Input memtables must be frozen. Bypasses the cache.
Status merge_versions(const ShardView& inputs, const ShardView& others, const RetentionHorizons& horizons,
                      SegmentBuilder& output, const ProgressCallback& on_progress = {});

struct CompactionPolicy {
  // Bounds read amplification. Runs that overlap no other run count only if they are smaller than small_run_bytes.
  size_t maximum_run_count = 6;
  uint64_t small_run_bytes = uint64_t{16} << 20;
  // Bounds space amplification: the versions that may be obsolete, relative to the other versions.
  uint32_t maximum_obsolete_percent = 30;
};

// Returns the ascending indexes of the runs in view.runs to merge next; none if no compaction is due. Repeating it
// after each merge terminates. Never blocks.
std::vector<size_t> pick_compaction(const ShardView& view, const RetentionHorizons& horizons,
                                    const CompactionPolicy& policy = {});

// Bounds on the number of rows that exist in the view's runs, exact to within a page per run. The maximum also counts
// the memtables. Compaction narrows them. Never blocks.
std::pair<uint64_t, uint64_t> estimate_existing_row_bounds(const ShardView& view);

}  // namespace sidedb
