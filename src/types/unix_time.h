// Times that users give for positions of the log.
#pragma once

#include "types/datetime_text.h"

namespace sidedb {

// Parses a finite timestamptz into microseconds since 1970.
inline Result<int64_t> parse_unix_microseconds(std::string_view text, const TimeZone& time_zone) {
  SIDEDB_ASSIGN(const int64_t timestamp, parse_datetime(TypeId::kTimestampTz, text, time_zone));
  int64_t unix_microseconds = 0;
  if (!__builtin_add_overflow(timestamp, kUnixEpochOffsetMicroseconds, &unix_microseconds)) return unix_microseconds;
  return make_error(ErrorCode::kInvalidParameterValue, "time {:?} is out of range", text);
}

}  // namespace sidedb
