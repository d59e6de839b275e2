// The time zones that a timestamp's text or AT TIME ZONE can name, which include abbreviations.
#pragma once

#include <optional>

#include "types/datetime.h"

namespace sidedb {

struct NamedTimeZone {
  TimeZone time_zone;
  // Of an abbreviation such as MSK, whose offset is the one that it has had in time_zone. Otherwise empty.
  std::string_view varying_abbreviation;
  bool is_daylight_saving = false;  // of an abbreviation with a fixed offset

  Result<int64_t> convert_utc_to_local(int64_t timestamptz) const;
  Result<int64_t> convert_local_to_utc(int64_t timestamp) const;
};

// PostgreSQL's default abbreviations, in any letter case.
std::optional<NamedTimeZone> find_time_zone_abbreviation(std::string_view name);
// An abbreviation or else load_time_zone(), so CET is a fixed offset although an IANA zone has the same name.
Result<NamedTimeZone> resolve_time_zone(std::string_view name);

}  // namespace sidedb
