// The delays that the threads of transactions meet on one node. The primary compares them with and without bulk work,
// to find the machine and the resource on which that work is harmful.
#pragma once

#include <cstdint>

namespace sidedb {

struct DelayTotal {
  uint64_t microseconds = 0;
  uint64_t count = 0;
};

struct ForegroundDelays {
  DelayTotal cpu_waits;           // from being ready until running
  DelayTotal disk_reads;          // of rows
  DelayTotal disk_writes;         // and syncs, of the log
  DelayTotal round_trips;         // to the primary
  uint64_t cpu_microseconds = 0;  // of the whole node; without bulk work, that is what transactions need
};

}  // namespace sidedb
