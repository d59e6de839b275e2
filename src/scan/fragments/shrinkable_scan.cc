#include "scan/fragments/shrinkable_scan.h"

namespace sidedb {

std::vector<KeyRange> subtract_ranges(std::vector<KeyRange> ranges, std::span<const KeyRange> removed_ranges) {
  for (const KeyRange& removed : removed_ranges) {
    for (KeyRange& range : std::exchange(ranges, {})) {
      if (!range.overlaps(removed)) {
        ranges.push_back(std::move(range));
        continue;
      }
      if (range.begin < removed.begin) ranges.push_back({range.begin, removed.begin});
      if (!removed.end.empty() && range.is_before_end(removed.end)) ranges.push_back({removed.end, range.end});
    }
  }
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  return ranges;
}

std::unique_ptr<BatchStream> ShrinkableScan::start_scan(TableScan scan) const {
  const std::scoped_lock lock(mutex_);
  scan.ranges = ranges_;
  std::unique_ptr<BatchStream> stream = tables_->start_scan(std::move(scan));
  has_started_ = true;
  unread_keys_ = stream->find_unread_keys();
  return stream;
}

std::vector<KeyRange> ShrinkableScan::list_ranges() {
  const std::scoped_lock lock(mutex_);
  if (!has_started_) return ranges_;
  return unread_keys_ ? unread_keys_->list_ranges() : std::vector<KeyRange>();
}

bool ShrinkableScan::has_backlog() {
  const std::scoped_lock lock(mutex_);
  return !unread_keys_ || unread_keys_->has_backlog();
}

std::vector<KeyRange> ShrinkableScan::remove_ranges(std::span<const KeyRange> ranges) {
  const std::scoped_lock lock(mutex_);
  if (has_started_) return unread_keys_ ? unread_keys_->remove_ranges(ranges) : std::vector<KeyRange>();
  std::vector<KeyRange> previous_ranges = std::exchange(ranges_, subtract_ranges(ranges_, ranges));
  return subtract_ranges(std::move(previous_ranges), ranges_);
}

}  // namespace sidedb
