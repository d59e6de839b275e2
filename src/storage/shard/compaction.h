// Flush and compaction: which runs to merge, and the merge itself.
#pragma once

#include "common/lsn_set.h"
#include "storage/shard/shard_view.h"

namespace sidedb {

class VersionCursor;

struct RetentionHorizons {
  Lsn history;    // every read at or above it and outside gaps returns the same row after a merge as before
  Lsn tombstone;  // winning tombstones whose visibility is above it are kept
  LsnSet gaps;    // positions at which nobody reads

  // The position from which on all history is kept.
  Lsn get_continuous_begin() const { return gaps.ranges.empty() ? history : std::max(history, gaps.ranges.back().end); }
  // The positions before history, and the gaps.
  LsnSet get_collected_positions() const;
};

// Merges the versions of `inputs` in inputs.range into one run without a load stamp, and finishes the builder. The run
// may have no segment. `others` holds the rest of the replica's memtables and runs: a tombstone is dropped only if
// they cannot hold an older version of its key. Input memtables must be frozen. Bypasses the cache.
Status merge_versions(const ShardView& inputs, const ShardView& others, const RetentionHorizons& horizons,
                      SegmentBuilder& output, const ProgressCallback& on_progress = {});

// merge_versions() in steps. Not thread-safe, but it may move between threads. Its arguments must outlive it.
class VersionMerger {
 public:
  VersionMerger(const ShardView& inputs, const ShardView& others, const RetentionHorizons& horizons,
                SegmentBuilder& output, ProgressCallback on_progress = {});
  ~VersionMerger();

  // Merges until should_pause, which is called between keys and between the pages of a key, returns true. Returns true
  // once the builder is finished.
  Result<bool> merge_keys(absl::FunctionRef<bool()> should_pause);

 private:
  Status open_inputs();
  // Appends those of the cursor's versions that win a read at a retained position.
  Status append_winners();
  Status append_tombstones();

  const ShardView& inputs_;
  const ShardView& others_;
  const RetentionHorizons& horizons_;
  SegmentBuilder& output_;
  ProgressCallback on_progress_;
  CodedColumns coded_columns_;
  std::unique_ptr<VersionCursor> cursor_;
  // These describe the versions of the cursor's key so far.
  std::optional<Lsn> superseded_at_;      // the first position at which one of them wins
  std::vector<VersionStamp> tombstones_;  // the last winners, if they are tombstones that may hide nothing
};

struct CompactionPolicy {
  // Bounds read amplification. Runs that overlap no other run count only if they are smaller than small_run_bytes.
  size_t maximum_run_count = 6;
  uint64_t small_run_bytes = uint64_t{16} << 20;
  // Bounds space amplification: the versions that may be obsolete, relative to the other versions.
  uint32_t maximum_obsolete_percent = 30;
  // If false, that limit applies only to the versions inside each run, and the caller uses estimate_overlap().
  bool limits_overlap = true;
};

struct OverlapEstimate {
  std::vector<size_t> run_indexes;  // ascending; the runs that overlap another
  uint64_t obsolete_count = 0;      // an upper estimate of the versions that their merge drops
  uint64_t live_count = 0;          // the other versions of all runs, without tombstones
};

// Never blocks.
OverlapEstimate estimate_overlap(const ShardView& view, const RetentionHorizons& horizons);
// The bytes of the versions that another run supersedes, from the segments' sampled keys. Unlike a count
// of rows, it reflects their sizes. Never blocks, but probes the key filters for each sampled key. It ignores the
// segments whose footers are not cached.
uint64_t estimate_replaced_bytes(const ShardView& view);

// Returns the ascending indexes of the runs in view.runs to merge next; none if no compaction is due. Repeating it
// after each merge terminates. Never blocks.
std::vector<size_t> pick_compaction(const ShardView& view, const RetentionHorizons& horizons,
                                    const CompactionPolicy& policy = {});

// Bounds on the number of rows that exist in the view's runs, exact to within a page per run. The maximum also counts
// the memtables. Compaction narrows them. Never blocks.
std::pair<uint64_t, uint64_t> estimate_existing_row_bounds(const ShardView& view);

}  // namespace sidedb
