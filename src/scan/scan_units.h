// Divides a table's keys among the scan workers. See journal/scan-units.md.
//
// The result is a pure function of the key distribution and the worker names, so every worker that coordinates a query
// sends a key range to the same worker, whose cache holds it.
#pragma once

#include <span>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace sidedb {

// The rows of one batch. The request for a smaller unit would cost about as much as scanning it.
constexpr uint64_t kMinimumUnitRowCount = 1 << 18;

// The estimated number of rows from first_key up to the next bucket's first_key.
struct KeyBucket {
  std::string first_key;
  uint64_t row_count = 0;

  bool operator==(const KeyBucket&) const = default;
};
using KeyHistogram = std::vector<KeyBucket>;  // ascending by first_key

struct ScanUnit {
  KeyRange range;
  uint64_t row_count = 0;         // an estimate
  std::vector<uint32_t> workers;  // all indexes of the worker list: the owner, then the others in order of preference
  KeyHistogram buckets;           // those whose first keys are in range
};

// Returns ascending units that cover all keys: 4 to 8 per worker, or fewer if they would have less than about
// minimum_row_count rows. workers is not empty, and its order does not affect the result.
std::vector<ScanUnit> assign_scan_units(const KeyHistogram& histogram, std::span<const NodeName> workers,
                                        uint64_t minimum_row_count = kMinimumUnitRowCount);

}  // namespace sidedb
