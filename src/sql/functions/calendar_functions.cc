// Constructors of dates, times and intervals, and age, date_bin, the justify functions, isfinite and OVERLAPS.
#include <cmath>

#include "sql/functions/function.h"
#include "sql/parser/parse_nodes.h"
#include "types/datetime_text.h"
#include "types/time_zone_names.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr int64_t kDaysPerMonth = 30;

Result<Value> test_finiteness(const FunctionCall& call) {
  const TypeId type = call.get_argument_type(0);
  return Value::make_boolean(type == kInterval ||
                             (type == kDate ? is_finite_date : is_finite_timestamp)(call.get_integer(0)));
}

// Subtracts the local times field by field. A missing month has the length of the earlier value's.
Result<Value> compute_age(const FunctionCall& call) {
  const TimeZone time_zone = call.get_argument_type(0) == kTimestampTz ? call.context.get_time_zone() : TimeZone();
  const auto [earlier_time, later_time] = std::minmax({call.get_integer(0), call.get_integer(1)});
  if (!is_finite_timestamp(earlier_time) || !is_finite_timestamp(later_time)) return make_infinite_interval_error();
  SIDEDB_ASSIGN(const int64_t earlier, convert_utc_to_local(earlier_time, time_zone));
  SIDEDB_ASSIGN(const int64_t later, convert_utc_to_local(later_time, time_zone));
  const absl::CivilDay earlier_day = convert_date_to_civil_day(convert_timestamp_to_date(earlier));
  const absl::CivilDay later_day = convert_date_to_civil_day(convert_timestamp_to_date(later));
  const absl::CivilMonth earlier_month(earlier_day);
  int64_t microseconds = get_time_of_day(later) - get_time_of_day(earlier);
  int64_t days = later_day.day() - earlier_day.day();
  int64_t months = absl::CivilMonth(later_day) - earlier_month;
  if (microseconds < 0) {
    microseconds += kMicrosecondsPerDay;
    --days;
  }
  if (days < 0) {
    days += absl::CivilDay(earlier_month + 1) - absl::CivilDay(earlier_month);
    --months;
  }
  const int64_t sign = call.get_integer(0) < call.get_integer(1) ? -1 : 1;
  return wrap_result(make_checked_interval(sign * months, sign * days, sign * microseconds));
}

Result<Value> make_date_from_fields(const FunctionCall& call) {
  const int64_t year = call.get_integer(0);
  const absl::CivilDay day(year < 0 ? year + 1 : year, call.get_integer(1), call.get_integer(2));
  const int64_t date = convert_civil_day_to_date(day);
  if (year == 0 || day.month() != call.get_integer(1) || day.day() != call.get_integer(2) || !is_date_in_range(date)) {
    return make_error(ErrorCode::kDatetimeFieldOverflow, "date field value out of range: {}-{:02}-{:02}", year,
                      call.get_integer(1), call.get_integer(2));
  }
  return Value::make_integer(date);
}

// From the hour, minute and seconds that start at first_index.
Result<int64_t> compute_time_of_day(const FunctionCall& call, size_t first_index) {
  const int64_t hour = call.get_integer(first_index);
  const int64_t minute = call.get_integer(first_index + 1);
  const double microseconds = std::rint(call.get_float(first_index + 2) * kMicrosecondsPerSecond);
  if (hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && microseconds >= 0 &&
      microseconds <= kMicrosecondsPerMinute) {
    const int64_t time = (hour * 60 + minute) * kMicrosecondsPerMinute + static_cast<int64_t>(microseconds);
    if (time <= kMicrosecondsPerDay) return time;
  }
  return make_error(ErrorCode::kDatetimeFieldOverflow, "time field value out of range: {}:{:02}:{:02}", hour, minute,
                    call.get_float(first_index + 2));
}

Result<Value> make_time_from_fields(const FunctionCall& call) { return wrap_result(compute_time_of_day(call, 0)); }

Result<Value> make_timestamp_from_fields(const FunctionCall& call) {
  SIDEDB_ASSIGN(const Value date, make_date_from_fields(call));
  SIDEDB_ASSIGN(const int64_t time, compute_time_of_day(call, 3));
  SIDEDB_ASSIGN(const int64_t local, check_timestamp_range(Int128{date.get_integer()} * kMicrosecondsPerDay + time));
  if (call.get_result_type() == kTimestamp) return Value::make_integer(local);
  if (call.arguments.size() == 6) return wrap_result(convert_local_to_utc(local, call.context.get_time_zone()));
  const std::string_view zone_name = call.get_string(6);
  // Here a signed number is east of Greenwich, as in a timestamp's text.
  if (zone_name.starts_with('+') || zone_name.starts_with('-')) {
    const Result<int64_t> shift = parse_datetime(kTimestampTz, fmt::format("2000-01-01 00:00{}", zone_name), {});
    if (shift) return wrap_result(check_timestamp_range(Int128{local} + *shift));
  }
  if (!TextCursor(zone_name).is_at_letter())
    return make_error(ErrorCode::kInvalidParameterValue, "time zone \"{}\" not recognized", zone_name);
  SIDEDB_ASSIGN(const NamedTimeZone zone, resolve_time_zone(zone_name));
  return wrap_result(zone.convert_local_to_utc(local));
}

// The arguments are years, months, weeks, days, hours, minutes and seconds; missing ones are 0.
Result<Value> make_interval_from_fields(const FunctionCall& call) {
  const auto get_field = [&](size_t index) {
    return Int128{index < call.arguments.size() ? call.get_integer(index) : 0};
  };
  const double seconds = call.arguments.size() == 7 ? call.get_float(6) : 0;
  const double microseconds = std::rint(seconds * kMicrosecondsPerSecond);
  SIDEDB_TRY(make_checked_float(kDouble, microseconds, std::isinf(seconds), true));
  if (!(std::abs(microseconds) < 0x1p63)) return Error{ErrorCode::kDatetimeFieldOverflow, "interval out of range"};
  return wrap_result(make_checked_interval(
      get_field(0) * 12 + get_field(1), get_field(2) * 7 + get_field(3),
      (get_field(4) * 60 + get_field(5)) * kMicrosecondsPerMinute + static_cast<int64_t>(microseconds)));
}

// Moves whole units from small to large, and one back if their signs differ.
void carry_units(Int128& large, Int128& small, int64_t unit) {
  const Int128 total = large * unit + small;
  large = total / unit;
  small = total % unit;
}

template <bool kJustifiesHours, bool kJustifiesDays>
Result<Value> justify_interval(const FunctionCall& call) {
  Int128 months = call.get_interval(0).months;
  Int128 days = call.get_interval(0).days;
  Int128 microseconds = call.get_interval(0).microseconds;
  if (kJustifiesDays) days += std::exchange(months, 0) * kDaysPerMonth;
  if (kJustifiesHours) carry_units(days, microseconds, kMicrosecondsPerDay);
  if (kJustifiesDays) carry_units(months, days, kDaysPerMonth);
  return wrap_result(make_checked_interval(months, days, microseconds));
}

Result<Value> find_bin_start(const FunctionCall& call) {
  const int64_t timestamp = call.get_integer(1);
  if (!is_finite_timestamp(timestamp)) return call.arguments[1];
  if (!is_finite_timestamp(call.get_integer(2))) return Error{ErrorCode::kDatetimeFieldOverflow, "origin out of range"};
  if (call.get_interval(0).months != 0) return make_unsupported_error("a stride of date_bin with months or years");
  const Int128 stride = get_interval_microseconds(call.get_interval(0));
  if (stride <= 0) return Error{ErrorCode::kDatetimeFieldOverflow, "stride must be greater than zero"};
  const Int128 distance = Int128{timestamp} - call.get_integer(2);
  for (const Int128 length : {stride, distance}) SIDEDB_TRY(make_checked_interval(0, 0, length));
  return wrap_result(check_timestamp_range(timestamp - (distance % stride + stride) % stride));
}

// The start and the end of the period whose arguments start at index. If only one is NULL, that is the end.
Result<std::pair<Value, Value>> get_period(const FunctionCall& call, size_t index) {
  const TypeId type = call.get_argument_type(0);
  const Value& start = call.arguments[index];
  Value end = call.arguments[index + 1];
  if (call.get_argument_type(index + 1) == kInterval && !end.is_null()) {
    const TimeZone time_zone = type == kTimestampTz ? call.context.get_time_zone() : TimeZone();
    if (start.is_null()) return std::pair<Value, Value>();
    SIDEDB_ASSIGN(
        end,
        wrap_result(type == kTime
                        ? get_time_of_day(start.get_integer() + end.get_interval().microseconds % kMicrosecondsPerDay)
                        : add_interval_to_timestamp(start.get_integer(), end.get_interval(), time_zone)));
  }
  return compare_values(type, start, end) <= 0 ? std::pair(start, end) : std::pair(end, start);
}

Result<Value> test_overlap(const FunctionCall& call) {
  SIDEDB_ASSIGN(auto earlier, get_period(call, 0));
  SIDEDB_ASSIGN(auto later, get_period(call, 2));
  if (earlier.first.is_null() || later.first.is_null()) return Value();
  if (earlier.first.get_integer() > later.first.get_integer()) std::swap(earlier, later);
  if (earlier.second.is_null()) return Value();
  const bool have_same_start = earlier.first == later.first;
  if (!have_same_start && later.first.get_integer() < earlier.second.get_integer()) return Value::make_boolean(true);
  return later.second.is_null() ? Value() : Value::make_boolean(have_same_start);
}

}  // namespace

void register_calendar_functions(FunctionRegistry& registry) {
  constexpr uint8_t kStable = Function::kStable;
  registry.add_function({"make_date", {kInteger, kInteger, kInteger}, kDate, make_date_from_fields});
  registry.add_function({"make_time", {kInteger, kInteger, kDouble}, kTime, make_time_from_fields});
  std::vector<TypeId> fields = {kInteger, kInteger, kInteger, kInteger, kInteger, kDouble};
  registry.add_function({"make_timestamp", fields, kTimestamp, make_timestamp_from_fields});
  fields.push_back(kText);
  registry.add_with_optional_parameters({"make_timestamptz", fields, kTimestampTz, make_timestamp_from_fields, kStable},
                                        1);
  fields = {kInteger, kInteger, kInteger, kInteger, kInteger, kInteger, kDouble};
  registry.add_with_optional_parameters({"make_interval", fields, kInterval, make_interval_from_fields}, fields.size());
  registry.add_function({"justify_hours", {kInterval}, kInterval, justify_interval<true, false>});
  registry.add_function({"justify_days", {kInterval}, kInterval, justify_interval<false, true>});
  registry.add_function({"justify_interval", {kInterval}, kInterval, justify_interval<true, true>});
  for (const TypeId type : {kDate, kTimestamp, kTimestampTz, kInterval})
    registry.add_function({"isfinite", {type}, kBoolean, test_finiteness});
  for (const TypeId type : {kTimestamp, kTimestampTz, kTime}) {
    const uint8_t flags = type == kTimestampTz ? kStable : 0;
    for (const TypeId first_end : {type, kInterval}) {
      for (const TypeId second_end : {type, kInterval}) {
        registry.add_function({"overlaps",
                               {type, first_end, type, second_end},
                               kBoolean,
                               test_overlap,
                               static_cast<uint8_t>(flags | Function::kAcceptsNull)});
      }
    }
    if (type == kTime) continue;
    registry.add_function({"age", {type, type}, kInterval, compute_age, flags});
    registry.add_function({"date_bin", {kInterval, type, type}, type, find_bin_start});
  }
}

}  // namespace sidedb
