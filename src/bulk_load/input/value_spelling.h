// Rewrites the spellings that a ValueFormat declares into those of the types' input functions.
#pragma once

#include "bulk_load/read_options.h"
#include "common/result.h"
#include "types/datetime.h"
#include "types/sql_type.h"

namespace sidedb {

// An empty name means UTC.
Result<TimeZone> load_time_zone_or_utc(std::string_view name);

// kInvalidParameterValue for an unknown time zone, or a date format that does not determine a day.
Status check_value_format(const ValueFormat& format);

bool has_declared_spelling(const ValueFormat& format, TypeId type);
// Requires has_declared_spelling(), or intervals, which may then be signed ISO 8601 durations. Replaces the contents of
// output.
Status rewrite_spelling(const ValueFormat& format, TypeId type, std::string_view text, std::string& output);

// Names the option that may make text, which is invalid for type, valid. Empty if there is none.
std::string suggest_option(TypeId type, std::string_view text, ErrorCode code);

}  // namespace sidedb
