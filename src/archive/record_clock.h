// The steps back of the primaries' clocks. They make some times stand for several positions.
#pragma once

#include "archive/archive.h"

namespace sidedb {

// Records are added in the order of the log.
void add_record_time(RecordClock& clock, Lsn lsn, int64_t time);

// Fails if a step of head has repeated the time. The error names the LSN of each occurrence, for which it reads the
// log.
Status check_time_is_unambiguous(const Timeline& timeline, const TimelineHead& head, int64_t unix_microseconds);

}  // namespace sidedb
