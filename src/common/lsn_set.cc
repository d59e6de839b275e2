#include "common/lsn_set.h"

#include <algorithm>

namespace sidedb {

bool LsnSet::contains(Lsn lsn) const { return contains_range({lsn, Lsn(lsn.value + 1)}); }

bool LsnSet::contains_range(LsnRange range) const {
  const auto found = std::ranges::lower_bound(ranges, range.end, {}, &LsnRange::end);
  return found != ranges.end() && found->begin <= range.begin && !range.is_empty();
}

void LsnSet::add_range(LsnRange range) {
  if (range.is_empty()) return;
  const auto first = std::ranges::lower_bound(ranges, range.begin, {}, &LsnRange::end);
  const auto last = std::ranges::upper_bound(ranges, range.end, {}, &LsnRange::begin);
  if (first != last) range = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
  ranges.insert(ranges.erase(first, last), range);
}

void LsnSet::remove_range(LsnRange range) {
  if (range.is_empty()) return;
  const auto first = std::ranges::upper_bound(ranges, range.begin, {}, &LsnRange::end);
  const auto last = std::ranges::lower_bound(ranges, range.end, {}, &LsnRange::begin);
  if (first == last) return;
  const LsnRange prefix{first->begin, range.begin};
  const LsnRange suffix{range.end, std::prev(last)->end};
  ranges.erase(first, last);
  add_range(prefix);
  add_range(suffix);
}

void LsnSet::add_set(const LsnSet& other) {
  for (const LsnRange& range : other.ranges) add_range(range);
}

void LsnSet::remove_set(const LsnSet& other) {
  for (const LsnRange& range : other.ranges) remove_range(range);
}

}  // namespace sidedb
