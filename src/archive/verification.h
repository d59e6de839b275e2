// Reads every object that a timeline's positions need. Every call blocks.
#pragma once

#include "archive/archive.h"

namespace sidedb {

struct LsnInterval {
  Lsn first;
  Lsn last;
};

struct TimelineVerdict {
  std::vector<std::string> problems;  // each names an object
  std::vector<LsnInterval> restorable_intervals;
};

// Fails only if the store does.
Result<TimelineVerdict> verify_timeline(const Timeline& timeline);

}  // namespace sidedb
