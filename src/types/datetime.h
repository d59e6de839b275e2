// Dates, timestamps and intervals. A date counts days and a timestamp microseconds from 2000-01-01 00:00:00, in UTC for
// timestamptz. The calendar is the proleptic Gregorian one.
#pragma once

#include <absl/time/civil_time.h>
#include <absl/time/time.h>

#include <chrono>
#include <limits>

#include "types/numeric.h"

namespace sidedb {

using TimeZone = absl::TimeZone;

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
constexpr int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
// From 1970-01-01 to 2000-01-01.
constexpr int64_t kUnixEpochOffsetDays = 10'957;
constexpr int64_t kUnixEpochOffsetMicroseconds = kUnixEpochOffsetDays * kMicrosecondsPerDay;

constexpr int64_t kDateInfinity = std::numeric_limits<int32_t>::max();
constexpr int64_t kDateNegativeInfinity = std::numeric_limits<int32_t>::min();
constexpr int64_t kTimestampInfinity = std::numeric_limits<int64_t>::max();
constexpr int64_t kTimestampNegativeInfinity = std::numeric_limits<int64_t>::min();

constexpr bool is_finite_date(int64_t date) { return date != kDateInfinity && date != kDateNegativeInfinity; }
constexpr bool is_finite_timestamp(int64_t timestamp) {
  return timestamp != kTimestampInfinity && timestamp != kTimestampNegativeInfinity;
}
// Finite and in PostgreSQL's range: from 4714 BC to the year 5874897 for dates, to 294276 for timestamps.
constexpr bool is_date_in_range(int64_t date) { return date >= -2'451'545 && date < 2'145'031'949; }
constexpr bool is_timestamp_in_range(Int128 timestamp) {
  return timestamp >= -2'451'545 * kMicrosecondsPerDay && timestamp < 106'751'983 * kMicrosecondsPerDay;
}

// Always finite.
struct Interval {
  int32_t months = 0;
  int32_t days = 0;
  int64_t microseconds = 0;

  // By field. SQL's equality is compare_intervals().
  bool operator==(const Interval&) const = default;
};

// An IANA name ("Europe/Oslo", "utc"), or a POSIX offset ("UTC+2", "<+02>-02", "+02:00"), in which positive is west of
// Greenwich. kInvalidParameterValue otherwise.
Result<TimeZone> load_time_zone(std::string_view name);

int64_t convert_wall_time_to_timestamp(std::chrono::system_clock::time_point time);

// Finite values only. The year before 1 is 0.
absl::CivilDay convert_date_to_civil_day(int64_t date);
int64_t convert_civil_day_to_date(absl::CivilDay day);
int64_t get_time_of_day(int64_t timestamp);
// Seconds east of Greenwich.
int32_t get_utc_offset(int64_t timestamptz, TimeZone time_zone);

// kDatetimeFieldOverflow unless is_timestamp_in_range(timestamp).
Result<int64_t> check_timestamp_range(Int128 timestamp);

// The functions below propagate infinities. Errors are kDatetimeFieldOverflow.
Result<int64_t> convert_date_to_timestamp(int64_t date);
int64_t convert_timestamp_to_date(int64_t timestamp);
Result<int64_t> convert_utc_to_local(int64_t timestamptz, TimeZone time_zone);
// A skipped local time takes the offset before the transition, a repeated one the offset after it.
Result<int64_t> convert_local_to_utc(int64_t timestamp, TimeZone time_zone);
// Rounds to precision (0 to 6) fractional digits.
int64_t round_timestamp(int64_t timestamp, int32_t precision);

Result<int64_t> add_days_to_date(int64_t date, int64_t day_count);
Result<int64_t> subtract_dates(int64_t left, int64_t right);
// Months and days are added in time_zone: pass UTC for a timestamp without time zone.
Result<int64_t> add_interval_to_timestamp(int64_t timestamp, const Interval& interval, TimeZone time_zone);
Result<Interval> subtract_timestamps(int64_t left, int64_t right);

// kFeatureNotSupported, for a result that is an infinite interval in PostgreSQL.
Error make_infinite_interval_error();
// kDatetimeFieldOverflow if a field does not fit.
Result<Interval> make_checked_interval(Int128 months, Int128 days, Int128 microseconds);
Result<Interval> add_intervals(const Interval& left, const Interval& right);
Result<Interval> negate_interval(const Interval& interval);
Result<Interval> multiply_interval(const Interval& interval, double factor);
Result<Interval> divide_interval(const Interval& interval, double divisor);
// A month counts as 30 days and a day as 24 hours.
Int128 get_interval_microseconds(const Interval& interval);
std::weak_ordering compare_intervals(const Interval& left, const Interval& right);

}  // namespace sidedb
