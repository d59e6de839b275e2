// A set of log positions. Stored: see common/serialization.h before changing these types.
#pragma once

#include <vector>

#include "common/ids.h"

namespace sidedb {

// The positions from begin up to, but excluding, end.
struct LsnRange {
  Lsn begin;
  Lsn end;

  bool is_empty() const { return begin >= end; }
  bool operator==(const LsnRange&) const = default;
};

struct LsnSet {
  std::vector<LsnRange> ranges;  // ascending; none is empty, or overlaps or adjoins another

  bool contains(Lsn lsn) const;
  // False for an empty range.
  bool contains_range(LsnRange range) const;

  void add_range(LsnRange range);
  void remove_range(LsnRange range);
  // These accept any ranges in other, so they also normalize a set from a message.
  void add_set(const LsnSet& other);
  void remove_set(const LsnSet& other);
};

}  // namespace sidedb
