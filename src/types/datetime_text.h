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

// type is date, timestamp or timestamptz. A spelling whose meaning depends on DateStyle, such as 01/02/2024, fails
// with kFeatureNotSupported.
Result<int64_t> parse_datetime(TypeId type, std::string_view text, TimeZone time_zone);
void append_datetime(std::string& output, TypeId type, int64_t value, TimeZone time_zone);
// Microseconds since midnight, up to a whole day. A date before the time and a time zone after it are ignored.
Result<int64_t> parse_time(std::string_view text);

// PostgreSQL's own format ("1 day 02:00:00 ago") or ISO 8601 ("P1DT2H", "P0000-00-01T02:00:00").
Result<Interval> parse_interval(std::string_view text);
// Whether these are the fields that PostgreSQL reserves for an infinite interval.
bool is_infinite_interval(int64_t months, int32_t days, int64_t microseconds);
void append_interval(std::string& output, const Interval& interval);
// The format with designators of ISO 8601, such as P1Y2M3DT4H5M6.7S.
void append_iso_interval(std::string& output, const Interval& interval);

// "HH:MM:SS", and the fraction without trailing zeros.
void append_clock_time(std::string& output, uint64_t microseconds);

}  // namespace sidedb
