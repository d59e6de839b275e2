#include "scan/fragments/range_moves.h"

#include <numeric>
#include <ranges>

namespace sidedb {

std::vector<RangeMove> plan_range_moves(std::span<const FragmentProgress> fragments,
                                        std::span<const double> idle_speeds, Duration minimum_gain) {
  std::vector<RangeMove> moves(fragments.size());
  std::vector<double> added_speeds(fragments.size());
  // The 1 keeps the result finite for a fragment that has read nothing.
  const auto compute_seconds = [&](size_t index, double added_speed) {
    return static_cast<double>(fragments[index].unread_row_count) /
           (fragments[index].rows_per_second + added_speed + 1);
  };
  for (size_t receiver = 0; receiver < idle_speeds.size() && !fragments.empty(); ++receiver) {
    const size_t slowest = std::ranges::max(std::views::iota(size_t{0}, fragments.size()), {},
                                            [&](size_t index) { return compute_seconds(index, added_speeds[index]); });
    const double added_speed = added_speeds[slowest] + idle_speeds[receiver];
    const double seconds = compute_seconds(slowest, added_speed);
    if (seconds * idle_speeds[receiver] < kMinimumMovedRowCount) continue;
    added_speeds[slowest] = added_speed;
    moves[slowest].receivers.push_back(receiver);
    moves[slowest].row_count = static_cast<uint64_t>(seconds * added_speed);
  }
  for (size_t index = 0; index < fragments.size(); ++index) {
    const std::chrono::duration<double> gain(compute_seconds(index, 0) - compute_seconds(index, added_speeds[index]));
    if (gain < minimum_gain) moves[index] = {};
  }
  return moves;
}

void append_unit_slices(const ScanUnit& unit, std::span<const KeyRange> ranges, std::vector<UnitSlice>& slices) {
  for (const KeyRange& range : ranges) {
    const KeyRange part = intersect_ranges(range, unit.range);
    if (part.is_empty()) continue;
    slices.push_back({&unit, part});
    for (auto bucket = std::ranges::lower_bound(unit.buckets, part.begin, {}, &KeyBucket::first_key);
         bucket != unit.buckets.end() && part.is_before_end(bucket->first_key); ++bucket) {
      if (bucket->first_key != slices.back().range.begin) {
        slices.back().range.end = bucket->first_key;
        slices.push_back({&unit, {bucket->first_key, part.end}});
      }
      slices.back().row_count += bucket->row_count;
    }
  }
}

uint64_t sum_row_counts(std::span<const UnitSlice> slices) {
  return std::transform_reduce(slices.begin(), slices.end(), uint64_t{0}, std::plus(),
                               std::mem_fn(&UnitSlice::row_count));
}

std::vector<KeyRange> list_slice_ranges(std::span<const UnitSlice> slices) {
  std::vector<KeyRange> ranges;
  for (const UnitSlice& slice : slices) {
    if (!ranges.empty() && !ranges.back().end.empty() && ranges.back().end == slice.range.begin) {
      ranges.back().end = slice.range.end;
    } else {
      ranges.push_back(slice.range);
    }
  }
  return ranges;
}

std::vector<std::vector<UnitSlice>> divide_slices(std::span<const UnitSlice> slices, std::span<const uint32_t> workers,
                                                  std::span<const double> speeds) {
  const double seconds = static_cast<double>(sum_row_counts(slices)) / std::reduce(speeds.begin(), speeds.end());
  std::vector<std::vector<UnitSlice>> parts(workers.size());
  std::vector<double> row_counts(workers.size());
  size_t index = 0;
  const ScanUnit* previous_unit = nullptr;
  const auto has_room = [&](size_t other) { return row_counts[other] < seconds * speeds[other]; };
  for (const UnitSlice& slice : slices) {
    if (std::exchange(previous_unit, slice.unit) != slice.unit || !has_room(index)) {
      for (const uint32_t worker : slice.unit->workers) {
        const size_t other = std::ranges::find(workers, worker) - workers.begin();
        if (other == workers.size() || !has_room(other)) continue;
        index = other;
        break;
      }
    }
    row_counts[index] += static_cast<double>(slice.row_count);
    parts[index].push_back(slice);
  }
  return parts;
}

}  // namespace sidedb
