// Plans which keys move from the slow fragments of a stage to the workers that have finished theirs. See
// journal/scan-balancing.md.
#pragma once

#include "runtime/environment.h"
#include "scan/scan_units.h"

namespace sidedb {

// A new fragment starts without cached chunks and repeats the stage's fixed work, so it gets at least this many rows.
constexpr uint64_t kMinimumMovedRowCount = 4 * kMinimumUnitRowCount;

struct FragmentProgress {
  uint64_t unread_row_count = 0;
  double rows_per_second = 0;
};

struct RangeMove {
  std::vector<size_t> receivers;  // indexes of idle_speeds; empty if nothing moves
  uint64_t row_count = 0;
};

// Returns a move for each fragment, after which it ends together with its receivers, and at least minimum_gain earlier.
// idle_speeds has the rows per second of each idle worker, which are above 0.
std::vector<RangeMove> plan_range_moves(std::span<const FragmentProgress> fragments,
                                        std::span<const double> idle_speeds, Duration minimum_gain);

// Keys of one bucket of a unit's histogram.
struct UnitSlice {
  const ScanUnit* unit = nullptr;
  KeyRange range;
  uint64_t row_count = 0;  // zero unless the range has the bucket's first key
};

// Appends the keys of unit that are in the ascending ranges.
void append_unit_slices(const ScanUnit& unit, std::span<const KeyRange> ranges, std::vector<UnitSlice>& slices);
uint64_t sum_row_counts(std::span<const UnitSlice> slices);
// Adjacent ranges are joined.
std::vector<KeyRange> list_slice_ranges(std::span<const UnitSlice> slices);

// Divides slices among the workers in proportion to their speeds, and returns the slices of each. A slice goes to the
// first worker in its unit's order of preference that has room, so that queries move the same keys to the same caches.
std::vector<std::vector<UnitSlice>> divide_slices(std::span<const UnitSlice> slices, std::span<const uint32_t> workers,
                                                  std::span<const double> speeds);

}  // namespace sidedb
