// extract, date_part and date_trunc.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <numeric>
#include "sql/functions/function.h"
#include "sql/parser/parse_nodes.h"
#include "types/calendar.h"
#include "types/datetime_text.h"
#include "types/input_error.h"
#include "types/time_zone_names.h"

namespace sidedb {
namespace {

using enum TypeId;

// Those up to kHour apply to no date, and date_trunc takes those up to kMillennium.
enum class Field : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
  kZoneOffset,
  kZoneHour,
  kZoneMinute,
  kDow,
  kIsoDow,
  kDoy,
  kIsoYear,
  kJulian,
  kEpoch,
};
using enum Field;

// The spellings of each field. Only their first kSignificantLetterCount letters count.
constexpr std::string_view kFieldNames[] = {"microsecon us usec usecs usecond useconds",
                                            "millisecon ms msec msecs msecond mseconds",
                                            "second seconds s sec secs",
                                            "minute minutes m min mins",
                                            "hour hours h hr hrs",
                                            "day days d",
                                            "week weeks w",
                                            "month months mon mons",
                                            "quarter qtr",
                                            "year years y yr yrs",
                                            "decade decades dec decs",
                                            "century centuries c cent",
                                            "millennium millennia mil mils",
                                            "timezone",
                                            "timezone_h",
                                            "timezone_m",
                                            "dow",
                                            "isodow",
                                            "doy",
                                            "isoyear",
                                            "julian j jd",
                                            "epoch"};
constexpr size_t kSignificantLetterCount = 10;
constexpr int32_t kMicrosecondScale = 6;

// field is at most kHour.
int64_t get_unit_microseconds(Field field) {
  constexpr int64_t kUnits[] = {1, 1000, kMicrosecondsPerSecond, kMicrosecondsPerMinute, kMicrosecondsPerHour};
  return kUnits[static_cast<size_t>(field)];
}

// field is from kMonth to kMillennium.
int32_t get_unit_months(Field field) {
  constexpr int32_t kUnits[] = {1, 3, 12, 120, 1200, 12'000};
  return kUnits[static_cast<size_t>(field) - static_cast<size_t>(kMonth)];
}

Error make_unit_error(const FunctionCall& call) {
  return make_unsupported_error(
      fmt::format("unit \"{}\" for type {}", call.get_string(0), format_type_name(call.get_argument_type(1))));
}

Result<Field> parse_field(const FunctionCall& call, Field last_field) {
  static const auto kFields = [] {
    absl::flat_hash_map<std::string_view, Field> fields;
    for (size_t i = 0; i < std::size(kFieldNames); ++i) {
      for (const std::string_view name : absl::StrSplit(kFieldNames[i], ' ')) fields[name] = static_cast<Field>(i);
    }
    return fields;
  }();
  const auto found = kFields.find(absl::AsciiStrToLower(call.get_string(0).substr(0, kSignificantLetterCount)));
  if (found != kFields.end() && found->second <= last_field) return found->second;
  return make_input_error(ErrorCode::kInvalidParameterValue, "unit \"{}\" not recognized", call.get_string(0));
}

int64_t get_calendar_field(Field field, absl::CivilDay day) {
  switch (field) {
    case kDay:
      return day.day();
    case kWeek:
      return get_iso_week(day);
    case kMonth:
      return day.month();
    case kQuarter:
      return (day.month() + 2) / 3;
    case kYear:
      return skip_year_zero(day.year());
    case kDecade:
      return (day.year() - (day.year() < 0 ? 9 : 0)) / 10;
    case kCentury:
    case kMillennium:
      return get_period_number(day.year(), get_unit_months(field) / 12);
    case kDow:
      return get_iso_weekday(day) % 7;
    case kIsoDow:
      return get_iso_weekday(day);
    case kDoy:
      return absl::GetYearDay(day);
    case kIsoYear:
      return skip_year_zero(get_iso_year(day));
    default:
      return convert_civil_day_to_date(day) + kEpochJulianDay;
  }
}

// whole + fraction / 10^scale, in the result type. As a floating-point number it is rounded as in PostgreSQL.
Value make_number(const FunctionCall& call, int64_t whole, Int128 fraction = 0, int32_t scale = 0) {
  const Int128 unit = get_power_of_ten(scale);
  if (call.get_result_type() == kNumeric) return Value::make_numeric(Numeric(whole * unit + fraction, scale));
  return Value::make_float(static_cast<double>(whole) + static_cast<double>(fraction) / static_cast<double>(unit));
}

// field is at most kHour.
Value extract_time_field(const FunctionCall& call, Field field, int64_t microseconds) {
  const int64_t unit = get_unit_microseconds(field);
  if (field >= kMinute) return make_number(call, field == kHour ? microseconds / unit : microseconds / unit % 60);
  const int64_t fraction = microseconds % kMicrosecondsPerSecond;
  return make_number(call, (microseconds % kMicrosecondsPerMinute - fraction) / unit, fraction,
                     3 * static_cast<int32_t>(field));
}

Result<Value> extract_interval_field(const FunctionCall& call, Field field, const Interval& interval) {
  if (field <= kHour) return extract_time_field(call, field, interval.microseconds);
  if (field == kEpoch) {  // a year counts as 365.25 days and a month as 30
    const std::array<int64_t, 3> terms = {interval.months / 12 * int64_t{31'557'600},
                                          interval.months % 12 * int64_t{2'592'000}, interval.days * int64_t{86'400}};
    if (call.get_result_type() == kNumeric)
      return make_number(call, terms[0] + terms[1] + terms[2], interval.microseconds, kMicrosecondScale);
    return Value::make_float(
        std::accumulate(terms.begin(), terms.end(), static_cast<double>(interval.microseconds) / 1e6));
  }
  if (field > kMillennium || field == kWeek || call.get_argument_type(1) == kTime) return make_unit_error(call);
  if (field >= kYear) return make_number(call, interval.months / get_unit_months(field));
  return make_number(call, field == kDay     ? interval.days
                           : field == kMonth ? interval.months % 12
                                             : interval.months % 12 / 3 + 1);
}

// A field that grows with time is infinite, and a periodic one is NULL.
Result<Value> extract_infinite_field(const FunctionCall& call, Field field) {
  if (field < kYear || (field > kMillennium && field < kIsoYear)) return Value();
  return parse_text_value(call.get_result_type(), call.get_integer(1) > 0 ? "Infinity" : "-Infinity");
}

Result<Value> extract_date_field(const FunctionCall& call, Field field, int64_t date) {
  if (field <= kHour || (field >= kZoneOffset && field <= kZoneMinute)) return make_unit_error(call);
  if (!is_finite_date(date)) return extract_infinite_field(call, field);
  if (field != kEpoch) return make_number(call, get_calendar_field(field, convert_date_to_civil_day(date)));
  return make_number(call, (date + kUnixEpochOffsetDays) * (kMicrosecondsPerDay / kMicrosecondsPerSecond));
}

Result<Value> extract_timestamp_field(const FunctionCall& call, Field field, int64_t timestamp) {
  if (!is_finite_timestamp(timestamp)) return extract_infinite_field(call, field);
  if (field == kEpoch) return make_number(call, 0, Int128{timestamp} + kUnixEpochOffsetMicroseconds, kMicrosecondScale);
  const bool has_time_zone = call.get_argument_type(1) == kTimestampTz;
  const int64_t offset = has_time_zone ? get_utc_offset(timestamp, call.context.get_time_zone()) : 0;
  if (field >= kZoneOffset && field <= kZoneMinute) {
    if (!has_time_zone) return make_unit_error(call);
    return make_number(call, field == kZoneOffset ? offset : field == kZoneHour ? offset / 3600 : offset / 60 % 60);
  }
  const int64_t local = timestamp + offset * kMicrosecondsPerSecond;
  const int64_t time_of_day = get_time_of_day(local);
  if (field <= kHour) return extract_time_field(call, field, time_of_day);
  Value number =
      make_number(call, get_calendar_field(field, convert_date_to_civil_day(convert_timestamp_to_date(local))));
  if (field != kJulian) return number;
  if (call.get_result_type() == kDouble)
    return Value::make_float(number.get_float() + static_cast<double>(time_of_day) / kMicrosecondsPerDay);
  SIDEDB_ASSIGN(const Numeric fraction, divide_numerics(Numeric(time_of_day), Numeric(kMicrosecondsPerDay)));
  return wrap_result(add_numerics(number.get_numeric(), fraction));
}

Result<Value> extract_field(const FunctionCall& call) {
  SIDEDB_ASSIGN(const Field field, parse_field(call, kEpoch));
  const TypeId type = call.get_argument_type(1);
  if (type == kInterval) return extract_interval_field(call, field, call.get_interval(1));
  if (type == kTime) return extract_interval_field(call, field, {.microseconds = call.get_integer(1)});
  if (type != kDate) return extract_timestamp_field(call, field, call.get_integer(1));
  if (call.get_result_type() == kNumeric) return extract_date_field(call, field, call.get_integer(1));
  SIDEDB_ASSIGN(const int64_t midnight, convert_date_to_timestamp(call.get_integer(1)));
  return extract_timestamp_field(call, field, midnight);
}

absl::CivilDay truncate_day(Field field, absl::CivilDay day) {
  if (field <= kWeek) return field == kDay ? day : day - (get_iso_weekday(day) - 1);
  const int32_t month_count = get_unit_months(field);
  if (field <= kYear) return absl::CivilDay(day.year(), (day.month() - 1) / month_count * month_count + 1);
  const int64_t period = get_calendar_field(field, day);
  return absl::CivilDay(field == kDecade ? period * 10 : (period > 0 ? period - 1 : period) * (month_count / 12) + 1);
}

Result<Value> truncate_interval(const FunctionCall& call) {
  SIDEDB_ASSIGN(const Field field, parse_field(call, kZoneMinute));
  if (field > kMillennium || field == kWeek) return make_unit_error(call);
  Interval interval = call.get_interval(1);
  interval.microseconds -=
      field <= kHour ? interval.microseconds % get_unit_microseconds(field) : interval.microseconds;
  if (field > kDay) interval = {interval.months - interval.months % get_unit_months(field)};
  return Value::make_interval(interval);
}

Result<Value> truncate_timestamp(const FunctionCall& call) {
  TimeZone time_zone = call.get_result_type() == kTimestampTz ? call.context.get_time_zone() : TimeZone();
  const int64_t timestamp = call.get_integer(1);
  if (!is_finite_timestamp(timestamp)) return call.arguments[1];
  if (call.arguments.size() == 3) {
    SIDEDB_ASSIGN(const NamedTimeZone zone, resolve_time_zone(call.get_string(2)));
    time_zone = zone.time_zone;
  }
  SIDEDB_ASSIGN(const Field field, parse_field(call, kZoneMinute));
  if (field > kMillennium) return make_unit_error(call);
  SIDEDB_ASSIGN(const int64_t local, convert_utc_to_local(timestamp, time_zone));
  if (field <= kHour) return Value::make_integer(timestamp - get_time_of_day(local) % get_unit_microseconds(field));
  const absl::CivilDay day = truncate_day(field, convert_date_to_civil_day(convert_timestamp_to_date(local)));
  SIDEDB_ASSIGN(const int64_t midnight, convert_date_to_timestamp(convert_civil_day_to_date(day)));
  return wrap_result(convert_local_to_utc(midnight, time_zone));
}

}  // namespace

void register_datetime_field_functions(FunctionRegistry& registry) {
  for (const TypeId type : {kDate, kTime, kTimestamp, kTimestampTz, kInterval}) {
    const uint8_t flags = type == kTimestampTz ? Function::kStable : 0;
    registry.add_function({"extract", {kText, type}, kNumeric, extract_field, flags});
    registry.add_function({"date_part", {kText, type}, kDouble, extract_field, flags});
    if (is_timestamp_type(type)) registry.add_function({"date_trunc", {kText, type}, type, truncate_timestamp, flags});
  }
  registry.add_function({"date_trunc", {kText, kInterval}, kInterval, truncate_interval});
  registry.add_function({"date_trunc", {kText, kTimestampTz, kText}, kTimestampTz, truncate_timestamp});
}

}  // namespace sidedb
