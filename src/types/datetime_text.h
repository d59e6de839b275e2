// The text forms of dates, timestamps and intervals.
#pragma once

#include "types/datetime.h"
#include "types/sql_type.h"
#include "types/text_cursor.h"

namespace sidedb {

constexpr auto kMonthNames =
    std::to_array<std::string_view>({"january", "february", "march", "april", "may", "june", "july", "august",
                                     "september", "october", "november", "december"});
constexpr auto kWeekdayNames =
    std::to_array<std::string_view>({"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"});

// type is date, timestamp or timestamptz. A date has its year first or its month as a name: other orders are refused,
// because their meaning depends on the locale.
Result<int64_t> parse_datetime(TypeId type, std::string_view text, TimeZone time_zone);
void append_datetime(std::string& output, TypeId type, int64_t value, TimeZone time_zone);
// Microseconds since midnight, up to a whole day. A date before the time and a time zone after it are ignored.
Result<int64_t> parse_time(std::string_view text);

// load_time_zone(), except that an abbreviation such as CET is a fixed offset, as in AT TIME ZONE.
Result<TimeZone> resolve_time_zone(std::string_view name);

// PostgreSQL's own format ("1 day 02:00:00 ago") or ISO 8601 with designators ("P1DT2H").
Result<Interval> parse_interval(std::string_view text);
void append_interval(std::string& output, const Interval& interval);

// Reads ".digits", if present, and returns that fraction of unit, rounded half to even.
int64_t read_fraction(TextCursor& cursor, int64_t unit);
// "HH:MM:SS", and the fraction without trailing zeros.
void append_clock_time(std::string& output, uint64_t microseconds);

}  // namespace sidedb
