#include "primary/rows/empty_ranges.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumRangeCount = 16'384;
constexpr size_t kMaximumMarkCount = 16'384;
// A range that grows by a few tombstones at a time gets a mark at every so many steps.
constexpr uint64_t kExtensionsPerMark = 64;
// A merged range is valid only from the later snapshot on. So ranges are merged once their snapshots differ by at most
// this multiple of their age, which leaves a logarithmic number, and an old reader loses only about as many skipped
// tombstones as were written since its snapshot.
constexpr uint64_t kMaximumSpanPerAge = 4;
// Bounds the work of a reader whose snapshot precedes the ranges.
constexpr size_t kMaximumNewerRangeCount = 64;

}  // namespace

RangeSkip EmptyRanges::skip_ranges(const KeyRange& range, Direction direction, Lsn snapshot) const {
  std::string_view begin = range.begin;
  std::string_view end = range.end;
  Lsn deletion_lsn;
  const auto visit_from = [&](auto stored, auto stored_end) -> RangeSkip {
    for (size_t newer_count = 0; stored != stored_end && newer_count < kMaximumNewerRangeCount; ++stored) {
      const auto& [stored_begin, known] = *stored;
      if (!known.ends_after(begin) || (!end.empty() && end <= stored_begin)) break;
      if (known.snapshot > snapshot) {
        ++newer_count;
        continue;
      }
      const bool covers_begin = stored_begin <= begin;
      const bool covers_end = known.end.empty() || (!end.empty() && end <= known.end);
      const bool is_skipped = direction == Direction::kForward ? covers_begin : covers_end;
      if (is_skipped) deletion_lsn = std::max(deletion_lsn, known.deletion_lsn);
      if (covers_begin && covers_end) return {std::nullopt, deletion_lsn};
      // Keeps the keys after a skipped range, and those before any other.
      if (is_skipped == (direction == Direction::kForward)) {
        begin = known.end;
      } else {
        end = stored_begin;
      }
      if (!is_skipped) break;
    }
    return {KeyRange{std::string(begin), std::string(end)}, deletion_lsn};
  };
  if (direction == Direction::kBackward) {
    return visit_from(std::make_reverse_iterator(end.empty() ? ranges_.end() : ranges_.lower_bound(end)),
                      ranges_.rend());
  }
  auto first = ranges_.upper_bound(begin);
  if (first != ranges_.begin() && std::prev(first)->second.ends_after(begin)) --first;
  return visit_from(first, ranges_.end());
}

void EmptyRanges::add_range(const EmptyRange& range, std::span<const std::string> marks) {
  const KeyRange& keys = range.keys;
  if (keys.is_empty()) return;
  bool is_marked = false;
  for (const std::string& mark : marks) {
    if (!keys.contains(mark)) continue;
    marks_.insert(mark);
    is_marked = true;
  }
  if (!is_marked && !touches_stored_range(keys)) return;
  if (!is_marked && ++extension_count_ % kExtensionsPerMark == 0) marks_.insert(keys.begin);

  // Adds the parts that no stored range has.
  for (std::string begin = keys.begin; keys.is_before_end(begin);) {
    const auto next = ranges_.upper_bound(begin);
    if (next != ranges_.begin() && std::prev(next)->second.ends_after(begin)) {
      begin = std::prev(next)->second.end;
    } else {
      const std::string end = next != ranges_.end() && keys.is_before_end(next->first) ? next->first : keys.end;
      ranges_.emplace(std::exchange(begin, end), StoredRange{end, range.snapshot, range.snapshot, range.deletion_lsn});
    }
    if (begin.empty()) break;
  }
  auto first = std::prev(ranges_.upper_bound(keys.begin));
  while (first != ranges_.begin() && adjoins_next_range(std::prev(first))) --first;
  merge_adjacent_ranges(first, range.snapshot);
  limit_memory();
}

void EmptyRanges::remove_key(std::string_view key) {
  const auto next = ranges_.upper_bound(key);
  if (next == ranges_.begin() || !std::prev(next)->second.ends_after(key)) return;
  const auto removed = ranges_.extract(std::prev(next));
  marks_.erase(key);
  StoredRange known = removed.mapped();
  const auto keep_part = [&](const KeyRange& keys) {
    if (keys.is_empty() || (!has_mark(keys) && !touches_stored_range(keys))) return;
    known.end = keys.end;
    ranges_.emplace(keys.begin, known);
  };
  if (removed.key() < key) keep_part({removed.key(), std::string(key)});
  keep_part({make_next_key(key), removed.mapped().end});
  limit_memory();
}

bool EmptyRanges::has_mark(const KeyRange& keys) const {
  const auto mark = marks_.lower_bound(keys.begin);
  return mark != marks_.end() && keys.is_before_end(*mark);
}

bool EmptyRanges::touches_stored_range(const KeyRange& keys) const {
  const auto next = keys.end.empty() ? ranges_.end() : ranges_.upper_bound(keys.end);
  if (next == ranges_.begin()) return false;
  const StoredRange& last = std::prev(next)->second;
  return last.ends_after(keys.begin) || last.end == keys.begin;
}

bool EmptyRanges::adjoins_next_range(RangesByBegin::const_iterator range) const {
  return std::next(range) != ranges_.end() && std::next(range)->first == range->second.end;
}

EmptyRanges::RangesByBegin::iterator EmptyRanges::merge_adjacent_ranges(RangesByBegin::iterator first, Lsn snapshot) {
  while (adjoins_next_range(first)) {
    const auto next = std::next(first);
    const Lsn first_snapshot = std::min(first->second.first_snapshot, next->second.first_snapshot);
    const Lsn last_snapshot = std::max(first->second.snapshot, next->second.snapshot);
    const uint64_t age = std::max(snapshot, last_snapshot).value - last_snapshot.value;
    if ((last_snapshot.value - first_snapshot.value) / kMaximumSpanPerAge > age) {
      first = next;
      continue;
    }
    first->second = {std::move(next->second.end), first_snapshot, last_snapshot,
                     std::max(first->second.deletion_lsn, next->second.deletion_lsn)};
    first = std::prev(ranges_.erase(next));
  }
  return std::next(first);
}

void EmptyRanges::limit_memory() {
  if (marks_.size() > kMaximumMarkCount) {
    absl::erase_if(marks_, [index = 0](const std::string& /*mark*/) mutable { return ++index % 2 == 0; });
  }
  if (ranges_.size() <= kMaximumRangeCount) return;
  for (auto first = ranges_.begin(); first != ranges_.end();) first = merge_adjacent_ranges(first, Lsn::get_maximum());
  if (ranges_.size() > kMaximumRangeCount / 2) *this = {};
}

}  // namespace sidedb
