#include "sql/statistics/table_statistics.h"

#include <algorithm>

namespace sidedb {
namespace {

// The assumed share of a bucket, or of a value's entries, for a range that is narrower than the histogram can tell.
constexpr double kNarrowRangeShare = 0.25;

}  // namespace

double KeyStatistics::estimate_range(const KeyRange& range, size_t equal_part_count, bool has_bound) const {
  const auto begin = std::ranges::lower_bound(histogram, range.begin);
  const auto end = range.end.empty() ? histogram.end() : std::lower_bound(begin, histogram.end(), range.end);
  const double bucket_size = entry_count / static_cast<double>(std::max<size_t>(histogram.size(), 1));
  // A range of any size can include one key of the histogram.
  if (end - begin > 1) return bucket_size * static_cast<double>(end - begin);
  return std::min(estimate_value(equal_part_count), bucket_size) * (has_bound ? kNarrowRangeShare : 1);
}

double KeyStatistics::estimate_value(size_t part_count) const {
  if (part_count == 0) return entry_count;
  return part_count <= entries_per_value.size() ? entries_per_value[part_count - 1] : std::min(entry_count, 1.0);
}

}  // namespace sidedb
