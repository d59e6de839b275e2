#include "types/datetime.h"

#include <cmath>

#include "types/datetime_text.h"
#include "types/input_error.h"
#include "types/text_cursor.h"
#include "types/time_zone_rules.h"

namespace sidedb {
namespace {

constexpr absl::CivilDay kEpochDay(2000, 1, 1);
constexpr absl::Time kEpochTime = absl::FromUnixMicros(kUnixEpochOffsetMicroseconds);
constexpr int64_t kDaysPerMonth = 30;
constexpr int64_t kSecondsPerDay = kMicrosecondsPerDay / kMicrosecondsPerSecond;

// divisor is positive.
int64_t divide_toward_negative_infinity(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

Error make_range_error(std::string_view type_name) {
  return make_error(ErrorCode::kDatetimeFieldOverflow, "{} out of range", type_name);
}

// [name]offset, as in the TZ variable without a daylight-saving rule.
Result<TimeZone> parse_posix_time_zone(std::string_view name) {
  const auto make_unknown_error = [&] {
    return make_input_error(ErrorCode::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
  };
  const auto make_unsupported_error = [&] {
    return make_input_error(ErrorCode::kFeatureNotSupported, "the POSIX time zone \"{}\" is not supported", name);
  };
  TextCursor cursor(name);
  if (cursor.consume_character('<')) {
    cursor.read_while([](char character) {
      return absl::ascii_isalnum(character) || character == '+' || character == '-' || character == ':';
    });
    if (!cursor.consume_character('>')) return make_unknown_error();
  } else {
    cursor.read_while(
        [](char character) { return !is_decimal_digit(character) && !absl::StrContains(",+-", character); });
  }
  const bool is_east = cursor.consume_sign();
  int64_t offset_seconds = 0;
  for (const auto& [unit_seconds, maximum] : {std::pair{3600, 167}, {60, 59}, {1, 60}}) {
    const TextCursor::Digits field = cursor.read_digits();
    if (field.count == 0 || field.value > maximum) return make_unknown_error();
    offset_seconds += field.value * unit_seconds;
    if (offset_seconds >= kSecondsPerDay) return make_unsupported_error();
    if (cursor.is_at_end()) return absl::FixedTimeZone(is_east ? offset_seconds : -offset_seconds);
    if (!cursor.consume_character(':')) break;
  }
  // The name of the daylight saving time follows.
  return absl::StrContains(",+-", cursor.peek_character()) ? make_unknown_error() : make_unsupported_error();
}

// Keeps the day of the month, or takes the last day of a shorter month.
int64_t add_months_to_date(int64_t date, int32_t month_count) {
  const absl::CivilDay day = convert_date_to_civil_day(date);
  const absl::CivilMonth month = absl::CivilMonth(day) + month_count;
  return convert_civil_day_to_date(std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1));
}

// Replaces the local date of timestamp by change_date(date).
Result<int64_t> change_local_date(int64_t timestamp, TimeZone time_zone, auto change_date) {
  SIDEDB_ASSIGN(const int64_t local, convert_utc_to_local(timestamp, time_zone));
  const Int128 date = change_date(convert_timestamp_to_date(local));
  SIDEDB_ASSIGN(const int64_t changed, check_timestamp_range(date * kMicrosecondsPerDay + get_time_of_day(local)));
  return convert_local_to_utc(changed, time_zone);
}

// The fraction of a month becomes days, and the fraction of a day microseconds.
Result<Interval> scale_interval(const Interval& interval, auto scale_field) {
  const auto round_to_millionths = [](double value) { return std::rint(value * 1e6) / 1e6; };
  const double months = scale_field(interval.months);
  const double days = scale_field(interval.days);
  const double month_fraction_days = round_to_millionths((months - std::trunc(months)) * kDaysPerMonth);
  double seconds = round_to_millionths(
      (days - std::trunc(days) + month_fraction_days - std::trunc(month_fraction_days)) * kSecondsPerDay);
  const double carried_days = std::trunc(seconds / kSecondsPerDay);
  seconds -= carried_days * kSecondsPerDay;
  const double microseconds = std::rint(scale_field(interval.microseconds) + seconds * kMicrosecondsPerSecond);
  if (!(std::abs(months) + std::abs(days) + std::abs(microseconds) < 1e30)) return make_range_error("interval");
  return make_checked_interval(static_cast<Int128>(months),
                               static_cast<Int128>(std::trunc(days) + carried_days + std::trunc(month_fraction_days)),
                               static_cast<Int128>(microseconds));
}

}  // namespace

Result<TimeZone> load_time_zone(std::string_view name) {
  if (const std::optional<TimeZone> time_zone = find_iana_time_zone(name)) return *time_zone;
  return parse_posix_time_zone(name);
}

int64_t convert_wall_time_to_timestamp(std::chrono::system_clock::time_point time) {
  return std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count() - kUnixEpochOffsetMicroseconds;
}

absl::CivilDay convert_date_to_civil_day(int64_t date) {
  // std::chrono converts in constant time, but has 16-bit years. The calendar repeats every 400 years.
  constexpr int64_t kDaysPerCycle = 146'097;
  const std::chrono::year_month_day day{
      std::chrono::sys_days(std::chrono::days(date % kDaysPerCycle + kUnixEpochOffsetDays))};
  return absl::CivilDay(static_cast<int>(day.year()) + date / kDaysPerCycle * 400, static_cast<unsigned>(day.month()),
                        static_cast<unsigned>(day.day()));
}

int64_t convert_civil_day_to_date(absl::CivilDay day) { return day - kEpochDay; }

int64_t get_time_of_day(int64_t timestamp) {
  return timestamp - convert_timestamp_to_date(timestamp) * kMicrosecondsPerDay;
}

int32_t get_utc_offset(int64_t timestamptz, TimeZone time_zone) {
  return time_zone == absl::UTCTimeZone() ? 0 : time_zone.At(kEpochTime + absl::Microseconds(timestamptz)).offset;
}

Result<int64_t> check_timestamp_range(Int128 timestamp) {
  if (!is_timestamp_in_range(timestamp)) return make_range_error("timestamp");
  return static_cast<int64_t>(timestamp);
}

Result<int64_t> convert_date_to_timestamp(int64_t date) {
  if (!is_finite_date(date)) return date > 0 ? kTimestampInfinity : kTimestampNegativeInfinity;
  return check_timestamp_range(Int128{date} * kMicrosecondsPerDay);
}

int64_t convert_timestamp_to_date(int64_t timestamp) {
  if (!is_finite_timestamp(timestamp)) return timestamp > 0 ? kDateInfinity : kDateNegativeInfinity;
  return divide_toward_negative_infinity(timestamp, kMicrosecondsPerDay);
}

Result<int64_t> convert_utc_to_local(int64_t timestamptz, TimeZone time_zone) {
  if (!is_finite_timestamp(timestamptz)) return timestamptz;
  return check_timestamp_range(Int128{timestamptz} + get_utc_offset(timestamptz, time_zone) * kMicrosecondsPerSecond);
}

Result<int64_t> convert_local_to_utc(int64_t timestamp, TimeZone time_zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  if (time_zone == absl::UTCTimeZone()) return check_timestamp_range(timestamp);
  const int64_t local_seconds = divide_toward_negative_infinity(timestamp, kMicrosecondsPerSecond);
  const TimeZone::TimeInfo lookup = time_zone.At(absl::CivilSecond(kEpochDay) + local_seconds);
  const absl::Time time = lookup.kind == TimeZone::TimeInfo::SKIPPED ? lookup.pre : lookup.post;
  return check_timestamp_range(Int128{timestamp} +
                               (absl::ToInt64Seconds(time - kEpochTime) - local_seconds) * kMicrosecondsPerSecond);
}

int64_t round_timestamp(int64_t timestamp, int32_t precision) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  const auto unit = static_cast<int64_t>(get_power_of_ten(6 - precision));
  return (timestamp + (timestamp < 0 ? -unit : unit) / 2) / unit * unit;
}

Result<int64_t> add_days_to_date(int64_t date, int64_t day_count) {
  if (!is_finite_date(date)) return date;
  if (__builtin_add_overflow(date, day_count, &date) || !is_date_in_range(date)) return make_range_error("date");
  return date;
}

Result<int64_t> subtract_dates(int64_t left, int64_t right) {
  if (!is_finite_date(left) || !is_finite_date(right))
    return make_error(ErrorCode::kDatetimeFieldOverflow, "cannot subtract infinite dates");
  return left - right;
}

Result<int64_t> add_interval_to_timestamp(int64_t timestamp, const Interval& interval, TimeZone time_zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  if (interval.months != 0) {
    SIDEDB_ASSIGN(timestamp, change_local_date(timestamp, time_zone, [&](int64_t date) {
                    return add_months_to_date(date, interval.months);
                  }));
  }
  if (interval.days != 0) {
    SIDEDB_ASSIGN(timestamp,
                  change_local_date(timestamp, time_zone, [&](int64_t date) { return date + interval.days; }));
  }
  return check_timestamp_range(Int128{timestamp} + interval.microseconds);
}

Result<Interval> subtract_timestamps(int64_t left, int64_t right) {
  if (!is_finite_timestamp(left) || !is_finite_timestamp(right))
    return left == right ? make_range_error("interval") : make_infinite_interval_error();
  int64_t difference = 0;
  if (__builtin_sub_overflow(left, right, &difference)) return make_range_error("interval");
  return make_checked_interval(0, difference / kMicrosecondsPerDay, difference % kMicrosecondsPerDay);
}

Error make_infinite_interval_error() {
  return make_error(ErrorCode::kFeatureNotSupported, "infinite intervals are not supported");
}

bool is_infinite_interval(int64_t months, int32_t days, int64_t microseconds) {
  return months == days && ((days == kDateInfinity && microseconds == kTimestampInfinity) ||
                            (days == kDateNegativeInfinity && microseconds == kTimestampNegativeInfinity));
}

Result<Interval> make_checked_interval(Int128 months, Int128 days, Int128 microseconds) {
  const Interval interval{static_cast<int32_t>(months), static_cast<int32_t>(days), static_cast<int64_t>(microseconds)};
  if (interval.months != months || interval.days != days || interval.microseconds != microseconds ||
      is_infinite_interval(interval.months, interval.days, interval.microseconds))
    return make_range_error("interval");
  return interval;
}

Result<Interval> add_intervals(const Interval& left, const Interval& right) {
  return make_checked_interval(Int128{left.months} + right.months, Int128{left.days} + right.days,
                               Int128{left.microseconds} + right.microseconds);
}

Result<Interval> negate_interval(const Interval& interval) {
  return make_checked_interval(-Int128{interval.months}, -Int128{interval.days}, -Int128{interval.microseconds});
}

Result<Interval> multiply_interval(const Interval& interval, double factor) {
  if (std::isinf(factor) && compare_intervals(interval, {}) != 0) return make_infinite_interval_error();
  return scale_interval(interval, [factor](double field) { return field * factor; });
}

Result<Interval> divide_interval(const Interval& interval, double divisor) {
  if (divisor == 0) return make_error(ErrorCode::kDivisionByZero, "division by zero");
  return scale_interval(interval, [divisor](double field) { return field / divisor; });
}

Int128 get_interval_microseconds(const Interval& interval) {
  return Int128{interval.months * kDaysPerMonth + interval.days} * kMicrosecondsPerDay + interval.microseconds;
}

std::weak_ordering compare_intervals(const Interval& left, const Interval& right) {
  return get_interval_microseconds(left) <=> get_interval_microseconds(right);
}

}  // namespace sidedb
