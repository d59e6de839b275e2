// A superset of the partitions in which a split has entries, of bounded size. An exact set would make the driver's
// memory and its checkpoint grow with the product of the splits and the partitions.
#pragma once

#include "bulk_load/loader_messages.h"

namespace sidedb {

struct PartitionCover {
  // Indexes into LoadPlan::partitions.
  struct Range {
    uint32_t begin = 0;
    uint32_t end = 0;

    bool operator==(const Range&) const = default;
  };
  // Input in key order and input in random order both need one range for each map.
  static constexpr size_t kMaximumRangeCount = 8;

  std::vector<Range> ranges;  // ascending and disjoint

  // sizes describes the partitions from first_partition on. The largest gaps are left out.
  static PartitionCover cover_entries(std::span<const PartitionSize> sizes, uint32_t first_partition);

  bool contains(size_t partition) const {
    return std::ranges::any_of(ranges, [&](Range range) { return range.begin <= partition && partition < range.end; });
  }
};

}  // namespace sidedb
