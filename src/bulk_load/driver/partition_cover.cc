#include "bulk_load/driver/partition_cover.h"

namespace sidedb {

PartitionCover PartitionCover::cover_entries(std::span<const PartitionSize> sizes, uint32_t first_partition) {
  std::vector<Range> ranges;
  for (uint32_t partition = first_partition; partition < first_partition + sizes.size(); ++partition) {
    if (sizes[partition - first_partition].entry_count == 0) continue;
    if (ranges.empty() || ranges.back().end != partition) ranges.push_back({partition});
    ranges.back().end = partition + 1;
    if (ranges.size() <= kMaximumRangeCount) continue;
    const auto get_gap = [&](size_t index) { return ranges[index].begin - ranges[index - 1].end; };
    size_t smallest_index = 1;
    for (size_t i = 2; i < ranges.size(); ++i) {
      if (get_gap(i) <= get_gap(smallest_index)) smallest_index = i;
    }
    ranges[smallest_index - 1].end = ranges[smallest_index].end;
    ranges.erase(ranges.begin() + static_cast<ptrdiff_t>(smallest_index));
  }
  return {std::move(ranges)};
}

}  // namespace sidedb
