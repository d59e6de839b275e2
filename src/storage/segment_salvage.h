// Finds the key ranges that corrupt pages make unreadable, and copies the versions of other key ranges. The functions
// that read pages block and bypass the cache.
#pragma once

#include "storage/segment.h"

namespace sidedb {

// Not empty individually. They may overlap, and have any order.
using KeyRanges = std::vector<KeyRange>;

bool overlaps_any_range(const KeyRange& range, const KeyRanges& ranges);
// The parts of range outside all of excluded_ranges.
KeyRanges subtract_ranges(const KeyRange& range, KeyRanges excluded_ranges);

// Includes every key of which the page may hold a version. It uses only the page index.
KeyRange get_page_key_range(const Segment& segment, size_t page);
// The key ranges of the unreadable pages, clipped to range.
KeyRanges find_corrupt_ranges(const Segment& segment, const KeyRange& range);
// Appends all versions of the keys in ranges, with their stored stamps. It reads only the pages that overlap ranges.
Status copy_versions(const Segment& segment, const KeyRanges& ranges, SegmentBuilder& output);

}  // namespace sidedb
