// Decides, from segment metadata and memtables, what one scan batch covers. It reads blocks only to search the versions
// of a key that fill whole stripes.
#pragma once

#include "storage/shard/shard_view.h"

namespace sidedb {

// A skipped stripe costs at most the decoding of its keys, so it counts as this fraction of another.
constexpr uint64_t kSkippedStripeDiscount = 8;

struct PlannedStripe {
  size_t run_index = 0;
  const Segment* segment = nullptr;
  size_t stripe = 0;
  std::string_view first_key;
  std::string_view last_key;
  size_t begin_page = 0;  // the pages that may overlap the plan's range
  size_t end_page = 0;
  uint64_t column_bytes = 0;  // of the requested columns
  bool is_skipped = false;    // the column bounds exclude its rows, but its keys may still hide older versions
  bool needs_merge = false;   // if false and not skipped, every row belongs to the result
};

// The newest visible version of a key in one memtable.
struct MemtableEntry {
  std::string_view key;
  const Memtable::Version* version;
};

struct ScanPlan {
  KeyRange range;
  std::vector<LoadedSegment> segments;                // those of the stripes
  std::vector<PlannedStripe> stripes;                 // by run, then by key
  std::vector<std::vector<MemtableEntry>> memtables;  // each by key
};

// Whether every version in a stripe of a visible segment is visible, is not a tombstone and is its key's first.
inline bool are_all_rows_visible(const SortedRun& run, const StripeMetadata& stripe, Lsn lsn) {
  return stripe.has_only_live_rows && (run.load_stamp || stripe.maximum_visibility <= lsn);
}

// Whether the stripe's statistics prove that none of its rows is within all bounds.
bool is_stripe_skipped(const StripeMetadata& stripe, std::span<const ColumnBounds> bounds);

// Whether the stripe holds only further versions of the previous stripe's last key.
bool has_only_older_versions(const Segment& segment, size_t stripe);

// Takes a segment and the index of one of its stripes. Returns false to stop.
using StripeVisitor = absl::FunctionRef<bool(const Segment&, size_t)>;
// Visits in key order the stripes that overlap range, in the segments that have a version visible at lsn. It stops
// at a segment for which get_segment returns null.
void visit_stripes(const SortedRun& run, const KeyRange& range, Lsn lsn,
                   absl::FunctionRef<LoadedSegment(const SegmentFile&)> get_segment, StripeVisitor visit);

// The plan points into view. Its range starts at the request's, and is not empty unless the request's is. It has the
// versions that win at request.lsn and at base_lsns.
Result<ScanPlan> plan_scan(const ShardView& view, const ScanRequest& request, std::span<const Lsn> base_lsns);

}  // namespace sidedb
