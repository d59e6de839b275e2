#include "primary/rows/unwritten_ranges.h"

#include <algorithm>

namespace sidedb {
namespace {

// Each written row is compared with all of them.
constexpr size_t kMaximumUnwrittenRangeCount = 8;

}  // namespace

bool UnwrittenRanges::covers_last_keys(const KeyRange& keys, Direction direction) const {
  return std::ranges::any_of(ranges_, [&](const StoredRange& range) {
    const KeyRange common = intersect_ranges(range.keys, keys);
    return !common.is_empty() &&
           (direction == Direction::kForward ? common.end == keys.end : common.begin == keys.begin);
  });
}

void UnwrittenRanges::add_range(KeyRange keys, Lsn lsn, std::string current_key) {
  if (keys.is_empty()) return;
  if (ranges_.size() == kMaximumUnwrittenRangeCount) ranges_.erase(ranges_.begin());
  ranges_.push_back({std::move(keys), lsn, std::move(current_key)});
}

std::optional<KeyRange> UnwrittenRanges::find_unwritten_keys(const KeyRange& keys, Lsn snapshot) {
  for (auto range = ranges_.rbegin(); range != ranges_.rend(); ++range) {
    KeyRange common = intersect_ranges(range->keys, keys);
    if (range->lsn > snapshot || common.is_empty()) continue;
    range->current_key = common.begin;
    return common;
  }
  return std::nullopt;
}

void UnwrittenRanges::remove_key(std::string_view key) {
  for (StoredRange& range : ranges_) {
    if (!range.keys.contains(key)) continue;
    if (key <= range.current_key) {
      range.keys.begin = make_next_key(key);
    } else {
      range.keys.end = key;
    }
  }
  std::erase_if(ranges_, [](const StoredRange& range) { return range.keys.is_empty(); });
}

}  // namespace sidedb
