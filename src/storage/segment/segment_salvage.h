// Finds the key ranges that corrupt blocks make unreadable, and copies the versions of other key ranges. The functions
// that read the file block, bypass the cache, and do not depend on column copies.
#pragma once

#include "storage/segment/segment.h"

namespace sidedb {

// Not empty individually. They may overlap, and have any order.
using KeyRanges = std::vector<KeyRange>;

bool overlaps_any_range(const KeyRange& range, const KeyRanges& ranges);
// The parts of range outside all of excluded_ranges.
KeyRanges subtract_ranges(const KeyRange& range, KeyRanges excluded_ranges);

// Includes every key of which the block may hold a version. It uses only the page index.
KeyRange get_block_key_range(const Segment& segment, size_t block);
// The key ranges of the unreadable blocks, clipped to range.
KeyRanges find_corrupt_ranges(const Segment& segment, const KeyRange& range);
// Appends all versions of the keys in ranges, with their stored stamps. It reads only the blocks that overlap ranges.
Status copy_versions(const Segment& segment, const KeyRanges& ranges, SegmentBuilder& output);

}  // namespace sidedb
