// Prints dates, timestamps and intervals.
#include "types/datetime_text.h"

namespace sidedb {
namespace {

void append_padded_integer(std::string& output, uint64_t value, size_t width) {
  const fmt::format_int digits(value);
  for (size_t size = digits.size(); size < width; ++size) output.push_back('0');
  output.append(digits.data(), digits.size());
}

void append_two_digit_field(std::string& output, char separator, uint64_t value) {
  const char field[] = {separator, static_cast<char>('0' + value / 10), static_cast<char>('0' + value % 10)};
  output.append(field, sizeof field);
}

void append_utc_offset(std::string& output, int32_t offset_seconds) {
  const int32_t magnitude = std::abs(offset_seconds);
  append_two_digit_field(output, offset_seconds < 0 ? '-' : '+', magnitude / 3600);
  if (magnitude % 3600 != 0) append_two_digit_field(output, ':', magnitude / 60 % 60);
  if (magnitude % 60 != 0) append_two_digit_field(output, ':', magnitude % 60);
}

}  // namespace

void append_clock_time(std::string& output, uint64_t microseconds) {
  append_padded_integer(output, microseconds / kMicrosecondsPerHour, 2);
  append_two_digit_field(output, ':', microseconds / kMicrosecondsPerMinute % 60);
  append_two_digit_field(output, ':', microseconds / kMicrosecondsPerSecond % 60);
  if (microseconds % kMicrosecondsPerSecond == 0) return;
  output.push_back('.');
  append_padded_integer(output, microseconds % kMicrosecondsPerSecond, 6);
  while (output.back() == '0') output.pop_back();
}

void append_datetime(std::string& output, TypeId type, int64_t value, TimeZone time_zone) {
  if (type == TypeId::kDate ? !is_finite_date(value) : !is_finite_timestamp(value)) {
    output += value > 0 ? "infinity" : "-infinity";
    return;
  }
  const int32_t offset_seconds = type == TypeId::kTimestampTz ? get_utc_offset(value, time_zone) : 0;
  const int64_t local = value + offset_seconds * kMicrosecondsPerSecond;
  const absl::CivilDay day =
      convert_date_to_civil_day(type == TypeId::kDate ? value : convert_timestamp_to_date(local));
  append_padded_integer(output, day.year() > 0 ? day.year() : 1 - day.year(), 4);
  append_two_digit_field(output, '-', day.month());
  append_two_digit_field(output, '-', day.day());
  if (type != TypeId::kDate) {
    output.push_back(' ');
    append_clock_time(output, get_time_of_day(local));
  }
  if (type == TypeId::kTimestampTz) append_utc_offset(output, offset_seconds);
  if (day.year() <= 0) output += " BC";
}

void append_iso_interval(std::string& output, const Interval& interval) {
  const auto append_field = [&](int64_t value, char unit) {
    if (value != 0) fmt::format_to(std::back_inserter(output), "{}{}", value, unit);
  };
  output.push_back('P');
  append_field(interval.months / 12, 'Y');
  append_field(interval.months % 12, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    if (output.back() == 'P') output += "T0S";
    return;
  }
  output.push_back('T');
  append_field(interval.microseconds / kMicrosecondsPerHour, 'H');
  append_field(interval.microseconds / kMicrosecondsPerMinute % 60, 'M');
  const int64_t microseconds = interval.microseconds % kMicrosecondsPerMinute;
  if (microseconds == 0) return;
  fmt::format_to(std::back_inserter(output), "{}{}.{:06}", microseconds < 0 ? "-" : "",
                 std::abs(microseconds) / kMicrosecondsPerSecond, std::abs(microseconds) % kMicrosecondsPerSecond);
  while (output.back() == '0') output.pop_back();
  if (output.back() == '.') output.pop_back();
  output.push_back('S');
}

void append_interval(std::string& output, const Interval& interval) {
  const size_t initial_size = output.size();
  bool is_previous_negative = false;
  const auto start_field = [&](int64_t value) {
    if (output.size() > initial_size) output.push_back(' ');
    if (value > 0 && is_previous_negative) output.push_back('+');
    is_previous_negative = value < 0;
  };
  for (const auto& [value, unit] :
       {std::pair{interval.months / 12, "year"}, {interval.months % 12, "mon"}, {interval.days, "day"}}) {
    if (value == 0) continue;
    start_field(value);
    fmt::format_to(std::back_inserter(output), "{} {}{}", value, unit, value == 1 ? "" : "s");
  }
  if (interval.microseconds == 0 && output.size() > initial_size) return;
  start_field(interval.microseconds);
  if (interval.microseconds < 0) output.push_back('-');
  const auto bits = static_cast<uint64_t>(interval.microseconds);
  append_clock_time(output, interval.microseconds < 0 ? -bits : bits);
}

}  // namespace sidedb
