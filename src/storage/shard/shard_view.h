// The contents of one shard replica at one moment, and the reads on it.
//
// Every function is thread-safe, may block on disk reads unless it says otherwise, and ignores the keys outside the
// view's range, so the children of a split share memtables and segments. The caller ensures that the view holds
// everything that is visible at the LSN of a read. Errors are those of Segment.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "storage/scan/scan_request.h"
#include "storage/scan/stripe_reader.h"
#include "storage/segment/segment_file.h"
#include "storage/shard/memtable.h"

namespace sidedb {

// Stored: append enumerators only. The versions of a deferred run are a function of the rows that exist just before its
// publish. Reads compute them until a compaction replaces the run: see deferred_runs.h.
enum class RunKind : uint8_t {
  kVersions,
  kColumnUpdates,  // deferred: each row holds new cells for the row of its key, and has no effect if there is none
  kDeleteAll,      // deferred, and without segments: a tombstone for each row
  // As kColumnUpdates, but a key without a row gets a tombstone, by which an earlier extract that inserts it is
  // refused.
  kExtractUpdates,
};

// The output of one flush, compaction, load or index sweep.
struct SortedRun {
  std::vector<SegmentPointer> segments;    // ascending, with disjoint key ranges
  std::optional<VersionStamp> load_stamp;  // if set: the stamp of all versions, which have none of their own
  RunKind kind = RunKind::kVersions;

  bool is_deferred() const { return kind != RunKind::kVersions && load_stamp; }
  // Whether a segment has an older format, which a merge would replace.
  bool has_outdated_segment() const {
    return std::ranges::any_of(
        segments, [](const SegmentPointer& segment) { return segment->get_format_version() < kSegmentFormatVersion; });
  }
  // False if the run has no version in range.
  bool overlaps_range(const KeyRange& range) const {
    return kind == RunKind::kDeleteAll || !find_segments(range).empty();
  }
  // The segments whose key ranges overlap range.
  std::span<const SegmentPointer> find_segments(const KeyRange& range) const;
  // Null if key is outside the key ranges of all segments.
  const SegmentFile* find_segment(std::string_view key) const;

  Lsn compute_maximum_visibility() const;
  // Bounds on the stamps of one of the segments.
  VersionStamp get_minimum_stamp(const SegmentFile& segment) const {
    return load_stamp.value_or(segment.get_outline().minimum_stamp);
  }
  VersionStamp get_maximum_stamp(const SegmentFile& segment) const {
    return load_stamp.value_or(segment.get_outline().maximum_stamp);
  }
  bool has_visible_version(const SegmentFile& segment, Lsn lsn) const {
    return (load_stamp ? load_stamp->visibility : segment.get_outline().minimum_visibility) <= lsn;
  }
};
using RunPointer = std::shared_ptr<const SortedRun>;

// Stamps alone decide which version wins, so any order of memtables and runs gives the same answers. Newest first is
// the fastest. To read a load that is not published, make a view of its run with any nonzero load_stamp.
struct ShardView {
  KeyRange range;
  std::vector<MemtablePointer> memtables;
  std::vector<RunPointer> runs;
};

// ---- Foreground ----

// The default PageLoader, which blocks. See page_fetcher.h for the other.
inline Result<PagePointer> read_segment_page(const Segment& segment, size_t block) { return segment.read_block(block); }

Result<RowVersion> read_row(const ShardView& view, std::string_view key, Lsn lsn,
                            PageLoader load_page = read_segment_page);

struct RangeLimits {
  uint64_t row_count = UINT64_MAX;
  uint64_t size_bytes = 1 << 20;                     // exceeded by at most one row
  uint64_t examined_key_count = 65'536;              // includes the keys that have no row at the LSN
  bool bypasses_cache = false;                       // reads whole stripes; only forward
  std::optional<Lsn> since_lsn;                      // see read_changed_versions()
  std::optional<std::span<const ColumnId>> columns;  // if set: the rows have only these cells
};

struct RangeRows {
  std::vector<KeyedVersion> rows;  // existing rows only, in the requested direction
  // The part of the requested range that was not read, because of a limit or because it is beyond the view's range.
  std::optional<KeyRange> remaining;
  // One key for each long sequence of keys without a row: 1,024 of them, or RangeLimits::examined_key_count if fewer.
  std::vector<std::string> tombstone_marks;
};

// The view's range must contain the start of range in the given direction.
Result<RangeRows> read_range(const ShardView& view, const KeyRange& range, Lsn lsn, Direction direction,
                             const RangeLimits& limits, PageLoader load_page = read_segment_page);

// ---- Bulk: these share no lock with the foreground reads ----

// A PageLoader that bypasses the cache.
Result<PagePointer> read_uncached_page(const Segment& segment, size_t index);

// Returns one batch. The view's range must contain request.range.begin. The resume key is at most the view's end.
// A disk read also caches prefetched_columns.
Result<ScanResponse> scan_range(const ShardView& view, const ScanRequest& request,
                                std::span<const PrefetchedColumn> prefetched_columns = {});

// Returns the row of `load` with the least key in range that also exists in the view at lsn. With
// precedences, a key exists if the precedence of its winning row or tombstone is inside that closed range, unless it
// was committed at the range's first position and includes_first_commit is false, or that version is not of
// required_kind.
Result<std::optional<KeyedVersion>> find_first_common_key(const ShardView& view, const RunPointer& load,
                                                          const KeyRange& range, Lsn lsn,
                                                          std::optional<std::pair<Lsn, Lsn>> precedences = {},
                                                          std::optional<VersionKind> required_kind = {},
                                                          bool includes_first_commit = false);

// ---- Estimates from metadata: these never block ----

struct SizeEstimate {
  uint64_t size_bytes = 0;
  uint64_t row_count = 0;  // it counts versions
};

SizeEstimate estimate_run_size(const SortedRun& run, const KeyRange& range);
// Counts each memtable in full, whatever its keys are.
SizeEstimate estimate_view_size(const ShardView& view);
// A key strictly inside the view's range that divides the bytes of its runs about evenly. Empty if there is none.
std::string estimate_middle_key(const ShardView& view);

}  // namespace sidedb
