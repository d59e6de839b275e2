// extract, date_part and date_trunc.
#include <absl/strings/ascii.h>

#include "sql/functions/function.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

using enum TypeId;

// The first three apply to no date.
enum class Field : uint8_t {
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDow,
  kIsoDow,
  kDoy,
  kEpoch
};

constexpr std::string_view kFieldNames[] = {"second",  "minute", "hour", "day",    "week", "month",
                                            "quarter", "year",   "dow",  "isodow", "doy",  "epoch"};
constexpr int32_t kMicrosecondScale = 6;

Error make_unit_error(const FunctionCall& call) {
  return make_unsupported_error(
      fmt::format("unit \"{}\" for type {}", call.get_string(0), format_type_name(call.get_argument_type(1))));
}

Result<Field> parse_field(const FunctionCall& call) {
  const std::string name = absl::AsciiStrToLower(call.get_string(0));
  const auto* found = std::ranges::find(kFieldNames, name);
  if (found == std::end(kFieldNames)) return make_unit_error(call);
  return static_cast<Field>(found - std::begin(kFieldNames));
}

// 1 for Monday to 7 for Sunday.
int get_iso_weekday(absl::CivilDay day) { return static_cast<int>(absl::GetWeekday(day)) + 1; }

// field is a calendar field other than kEpoch.
int64_t get_calendar_field(Field field, absl::CivilDay day) {
  switch (field) {
    case Field::kDay:
      return day.day();
    case Field::kWeek:  // the week belongs to the year of its Thursday
      return (absl::GetYearDay(day + (4 - get_iso_weekday(day))) + 6) / 7;
    case Field::kMonth:
      return day.month();
    case Field::kQuarter:
      return (day.month() + 2) / 3;
    case Field::kYear:
      return day.year() > 0 ? day.year() : day.year() - 1;
    case Field::kDow:
      return get_iso_weekday(day) % 7;
    case Field::kIsoDow:
      return get_iso_weekday(day);
    default:
      return absl::GetYearDay(day);
  }
}

// field is kSecond, kMinute or kHour.
Numeric get_time_field(Field field, int64_t microseconds) {
  if (field == Field::kSecond) return Numeric(microseconds % kMicrosecondsPerMinute, kMicrosecondScale);
  if (field == Field::kMinute) return Numeric(microseconds % kMicrosecondsPerHour / kMicrosecondsPerMinute);
  return Numeric(microseconds / kMicrosecondsPerHour);
}

Result<Numeric> extract_interval_field(const FunctionCall& call, Field field) {
  const Interval& interval = call.get_interval(1);
  if (field <= Field::kHour) return get_time_field(field, interval.microseconds);
  if (field == Field::kDay) return Numeric(interval.days);
  if (field == Field::kMonth) return Numeric(interval.months % 12);
  if (field == Field::kYear) return Numeric(interval.months / 12);
  if (field != Field::kEpoch) return make_unit_error(call);
  // A year counts as 365.25 days and a month as 30.
  const Int128 quarter_days =
      Int128{interval.months / 12} * 1461 + interval.months % 12 * 120 + Int128{interval.days} * 4;
  return Numeric(quarter_days * (kMicrosecondsPerDay / 4) + interval.microseconds, kMicrosecondScale);
}

Result<int64_t> get_local_timestamp(const FunctionCall& call) {
  if (call.get_argument_type(1) == kTimestamp) return call.get_integer(1);
  return convert_utc_to_local(call.get_integer(1), call.context.get_time_zone());
}

Result<Numeric> extract_field(const FunctionCall& call) {
  SIDEDB_ASSIGN(const Field field, parse_field(call));
  const TypeId type = call.get_argument_type(1);
  if (type == kInterval) return extract_interval_field(call, field);
  const int64_t value = call.get_integer(1);
  if (!(type == kDate ? is_finite_date(value) : is_finite_timestamp(value))) {
    return make_unsupported_error("extracting a field of an infinite value");
  }
  if (type == kDate) {
    if (field <= Field::kHour) return make_unit_error(call);
    if (field != Field::kEpoch) return Numeric(get_calendar_field(field, convert_date_to_civil_day(value)));
    return Numeric((value + kUnixEpochOffsetDays) * (kMicrosecondsPerDay / kMicrosecondsPerSecond));
  }
  if (field == Field::kEpoch) return Numeric(Int128{value} + kUnixEpochOffsetMicroseconds, kMicrosecondScale);
  SIDEDB_ASSIGN(const int64_t timestamp, get_local_timestamp(call));
  if (field <= Field::kHour) return get_time_field(field, get_time_of_day(timestamp));
  return Numeric(get_calendar_field(field, convert_date_to_civil_day(convert_timestamp_to_date(timestamp))));
}

Result<Value> compute_extract(const FunctionCall& call) {
  SIDEDB_ASSIGN(Numeric number, extract_field(call));
  return cast_value(kNumeric, call.expression.type, Value::make_numeric(std::move(number)), CastContext::kImplicit);
}

absl::CivilDay truncate_day(Field field, absl::CivilDay day) {
  if (field == Field::kWeek) return day - (get_iso_weekday(day) - 1);
  if (field == Field::kMonth) return absl::CivilDay(day.year(), day.month());
  if (field == Field::kQuarter) return absl::CivilDay(day.year(), (day.month() - 1) / 3 * 3 + 1);
  return field == Field::kYear ? absl::CivilDay(day.year()) : day;
}

Result<Value> truncate_timestamp(const FunctionCall& call) {
  SIDEDB_ASSIGN(const Field field, parse_field(call));
  if (field > Field::kYear) return make_unit_error(call);
  if (!is_finite_timestamp(call.get_integer(1))) return call.arguments[1];
  SIDEDB_ASSIGN(const int64_t timestamp, get_local_timestamp(call));
  if (field <= Field::kHour) {
    constexpr int64_t kUnits[] = {kMicrosecondsPerSecond, kMicrosecondsPerMinute, kMicrosecondsPerHour};
    return Value::make_integer(call.get_integer(1) - get_time_of_day(timestamp) % kUnits[static_cast<size_t>(field)]);
  }
  const absl::CivilDay day = truncate_day(field, convert_date_to_civil_day(convert_timestamp_to_date(timestamp)));
  return cast_value(kDate, call.expression.type, Value::make_integer(convert_civil_day_to_date(day)),
                    CastContext::kImplicit, call.context.get_time_zone());
}

}  // namespace

void register_datetime_field_functions(FunctionRegistry& registry) {
  for (const TypeId type : {kDate, kTimestamp, kTimestampTz, kInterval}) {
    const uint8_t flags = type == kTimestampTz ? Function::kStable : 0;
    registry.add_function({"extract", {kText, type}, kNumeric, compute_extract, flags});
    registry.add_function({"date_part", {kText, type}, kDouble, compute_extract, flags});
    if (type == kDate) continue;
    registry.add_function({"date_trunc", {kText, type}, type, type == kInterval ? nullptr : truncate_timestamp, flags});
  }
  registry.add_function({"date_trunc", {kText, kTimestampTz, kText}, kTimestampTz});
}

}  // namespace sidedb
