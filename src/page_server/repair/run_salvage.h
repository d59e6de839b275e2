// The disk work of a repair by key range (see replica_copier.h). The functions block.
#pragma once

#include "page_server/persistence/data_directory.h"
#include "storage/segment/segment_salvage.h"

namespace sidedb {

struct ReplicaDamage {
  std::vector<SegmentPointer> corrupt_segments;
  // The keys that may have lost a version. Empty if only footers or the pages of other shards are corrupt, or
  // if open files were deleted.
  KeyRanges corrupt_ranges;
};

// Verifies every segment of the view's runs.
ReplicaDamage find_damage(DataDirectory& directory, const ShardView& view);

// Returns runs parallel to runs, in which each segment that needs_rewrite selects is replaced by new files with only
// its versions in kept_ranges. A run may become empty. The caller owns the new files; a failure leaves none.
Result<std::vector<SortedRun>> rewrite_runs(DataDirectory& directory, const std::vector<RunPointer>& runs,
                                            const KeyRanges& kept_ranges,
                                            absl::FunctionRef<bool(const SegmentPointer&)> needs_rewrite);

}  // namespace sidedb
