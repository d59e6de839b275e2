// Arithmetic of dates, times, timestamps and intervals, and time zone conversion.
#include <cmath>

#include "sql/functions/function.h"
#include "types/datetime_text.h"
#include "types/time_zone_names.h"

namespace sidedb {
namespace {

using enum TypeId;

template <size_t kDateIndex, int64_t kSign>
Result<Value> shift_date(const FunctionCall& call) {
  return wrap_result(add_days_to_date(call.get_integer(kDateIndex), kSign * call.get_integer(1 - kDateIndex)));
}

Result<Value> shift_timestamp(const FunctionCall& call, size_t index, const Interval& interval) {
  const TypeId type = call.get_argument_type(index);
  int64_t timestamp = call.get_integer(index);
  if (type == kDate) {
    SIDEDB_ASSIGN(timestamp, convert_date_to_timestamp(timestamp));
  }
  const TimeZone time_zone = type == kTimestampTz ? call.context.get_time_zone() : TimeZone();
  return wrap_result(add_interval_to_timestamp(timestamp, interval, time_zone));
}

template <size_t kTimestampIndex>
Result<Value> add_interval(const FunctionCall& call) {
  return shift_timestamp(call, kTimestampIndex, call.get_interval(1 - kTimestampIndex));
}

Result<Value> subtract_interval(const FunctionCall& call) {
  if (call.get_result_type() == kInterval) {
    const Interval& left = call.get_interval(0);
    const Interval& right = call.get_interval(1);
    return wrap_result(make_checked_interval(Int128{left.months} - right.months, Int128{left.days} - right.days,
                                             Int128{left.microseconds} - right.microseconds));
  }
  SIDEDB_ASSIGN(const Interval negated, negate_interval(call.get_interval(1)));
  return shift_timestamp(call, 0, negated);
}

Result<Value> compute_difference(const FunctionCall& call) {
  if (call.get_argument_type(0) == kDate) return wrap_result(subtract_dates(call.get_integer(0), call.get_integer(1)));
  return wrap_result(subtract_timestamps(call.get_integer(0), call.get_integer(1)));
}

Result<Value> compute_negated_interval(const FunctionCall& call) {
  return wrap_result(negate_interval(call.get_interval(0)));
}

template <size_t kIntervalIndex>
Result<Value> compute_interval_product(const FunctionCall& call) {
  return wrap_result(multiply_interval(call.get_interval(kIntervalIndex), call.get_float(1 - kIntervalIndex)));
}

Result<Value> compute_interval_quotient(const FunctionCall& call) {
  return wrap_result(divide_interval(call.get_interval(0), call.get_float(1)));
}

Result<Value> convert_time_zone(const FunctionCall& call) {
  SIDEDB_ASSIGN(const NamedTimeZone zone, resolve_time_zone(call.get_string(0)));
  const int64_t timestamp = call.get_integer(1);
  return wrap_result(call.get_result_type() == kTimestamp ? zone.convert_utc_to_local(timestamp)
                                                          : zone.convert_local_to_utc(timestamp));
}

Result<Value> convert_by_offset(const FunctionCall& call) {
  if (!is_finite_timestamp(call.get_integer(1))) return call.arguments[1];
  const Interval& offset = call.get_interval(0);
  if (offset.months != 0 || offset.days != 0)
    return Error{ErrorCode::kInvalidParameterValue, "an interval time zone must not include months or days"};
  const Int128 sign = call.get_result_type() == kTimestamp ? 1 : -1;
  return wrap_result(check_timestamp_range(
      call.get_integer(1) + sign * (offset.microseconds - offset.microseconds % kMicrosecondsPerSecond)));
}

Result<Value> convert_unix_seconds(const FunctionCall& call) {
  const double seconds = call.get_float(0);
  if (std::isinf(seconds)) return Value::make_integer(seconds > 0 ? kTimestampInfinity : kTimestampNegativeInfinity);
  constexpr int64_t kEpochOffsetSeconds = kUnixEpochOffsetMicroseconds / kMicrosecondsPerSecond;
  const double microseconds = std::rint((seconds - kEpochOffsetSeconds) * kMicrosecondsPerSecond);
  if (!(std::fabs(microseconds) < 0x1p63) || !is_timestamp_in_range(static_cast<int64_t>(microseconds))) {
    return Error{ErrorCode::kDatetimeFieldOverflow, "timestamp out of range"};
  }
  return Value::make_integer(static_cast<int64_t>(microseconds));
}

template <size_t kTimeIndex, int64_t kSign>
Result<Value> shift_time(const FunctionCall& call) {
  const int64_t shift = call.get_interval(1 - kTimeIndex).microseconds % kMicrosecondsPerDay;
  return Value::make_integer(get_time_of_day(call.get_integer(kTimeIndex) + kSign * shift));
}

Result<Value> subtract_times(const FunctionCall& call) {
  return Value::make_interval({.microseconds = call.get_integer(0) - call.get_integer(1)});
}

template <size_t kDateIndex>
Result<Value> add_time_to_date(const FunctionCall& call) {
  return shift_timestamp(call, kDateIndex, {.microseconds = call.get_integer(1 - kDateIndex)});
}

}  // namespace

void register_datetime_functions(FunctionRegistry& registry) {
  registry.add_function({"+", {kDate, kInteger}, kDate, shift_date<0, 1>});
  registry.add_function({"+", {kInteger, kDate}, kDate, shift_date<1, 1>});
  registry.add_function({"-", {kDate, kInteger}, kDate, shift_date<0, -1>});
  for (const TypeId type : {kDate, kTimestamp, kTimestampTz}) {
    const TypeId result_type = type == kDate ? kTimestamp : type;
    const uint8_t flags = type == kTimestampTz ? Function::kStable : 0;
    registry.add_function({"+", {type, kInterval}, result_type, add_interval<0>, flags});
    registry.add_function({"+", {kInterval, type}, result_type, add_interval<1>, flags});
    registry.add_function({"-", {type, kInterval}, result_type, subtract_interval, flags});
    registry.add_function({"-", {type, type}, type == kDate ? kInteger : kInterval, compute_difference});
  }
  registry.add_function({"-", {kInterval, kInterval}, kInterval, subtract_interval});
  registry.add_function({"-", {kInterval}, kInterval, compute_negated_interval});
  registry.add_function({"*", {kInterval, kDouble}, kInterval, compute_interval_product<0>});
  registry.add_function({"*", {kDouble, kInterval}, kInterval, compute_interval_product<1>});
  registry.add_function({"/", {kInterval, kDouble}, kInterval, compute_interval_quotient});
  for (const auto& [source, target] : {std::pair{kTimestampTz, kTimestamp}, {kTimestamp, kTimestampTz}}) {
    registry.add_function({"timezone", {kText, source}, target, convert_time_zone});
    registry.add_function({"timezone", {kInterval, source}, target, convert_by_offset});
    registry.add_function({"timezone", {source}, target});
  }
  registry.add_function({"to_timestamp", {kDouble}, kTimestampTz, convert_unix_seconds});
  registry.add_function({"+", {kTime, kInterval}, kTime, shift_time<0, 1>});
  registry.add_function({"+", {kInterval, kTime}, kTime, shift_time<1, 1>});
  registry.add_function({"-", {kTime, kInterval}, kTime, shift_time<0, -1>});
  registry.add_function({"-", {kTime, kTime}, kInterval, subtract_times});
  registry.add_function({"+", {kDate, kTime}, kTimestamp, add_time_to_date<0>});
  registry.add_function({"+", {kTime, kDate}, kTimestamp, add_time_to_date<1>});
}

}  // namespace sidedb
