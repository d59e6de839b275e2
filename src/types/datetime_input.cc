// Parses dates, times and timestamps: ISO 8601 in one pass, and every other spelling through the decoder.
#include "types/datetime_decoder.h"
#include "types/datetime_text.h"
#include "types/input_error.h"

namespace sidedb {
namespace {

using Digits = TextCursor::Digits;

// One or two digits up to maximum.
bool read_small_number(TextCursor& cursor, int64_t maximum, int64_t& number) {
  const Digits digits = cursor.read_digits();
  number = digits.value;
  return (digits.count == 1 || digits.count == 2) && number <= maximum;
}

// YYYY-MM-DD, also with slashes, or YYYYMMDD.
bool read_iso_date(TextCursor& cursor, int64_t& date) {
  const Digits first = cursor.read_digits();
  const char separator = cursor.peek_character() == '/' ? '/' : '-';
  const int64_t year = first.count == 8 ? first.value / 10'000 : first.value;
  int64_t month = first.value / 100 % 100;
  int64_t day = first.value % 100;
  if (first.count != 8 &&
      (first.count != 4 || !cursor.consume_character(separator) || !read_small_number(cursor, 12, month) ||
       !cursor.consume_character(separator) || !read_small_number(cursor, 31, day)))
    return false;
  if (year == 0 || month == 0 || month > 12) return false;
  const absl::CivilDay civil_day(year, month, day);
  date = convert_civil_day_to_date(civil_day);
  return civil_day.day() == day && civil_day.month() == month;
}

// HH:MM[:SS[.fraction]], with up to 6 fractional digits.
bool read_iso_time(TextCursor& cursor, int64_t& microseconds) {
  int64_t hour = 0;
  int64_t minute = 0;
  int64_t second = 0;
  Digits fraction;
  if (!read_small_number(cursor, 23, hour) || !cursor.consume_character(':') || !read_small_number(cursor, 59, minute))
    return false;
  if (cursor.consume_character(':')) {
    if (!read_small_number(cursor, 59, second)) return false;
    if (cursor.consume_character('.')) fraction = cursor.read_digits();
    if (fraction.count > 6) return false;
  }
  microseconds = ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond +
                 fraction.value * static_cast<int64_t>(get_power_of_ten(6 - fraction.count));
  return true;
}

// Z, UTC or a sign with HH[:MM] or HHMM, after an optional space.
bool read_iso_offset(TextCursor& cursor, int64_t& microseconds) {
  cursor.consume_character(' ');
  if (cursor.consume_character('Z') || cursor.consume_prefix("UTC")) return true;
  const bool is_west = cursor.consume_character('-');
  if (!is_west && !cursor.consume_character('+')) return false;
  const Digits first = cursor.read_digits();
  const int64_t hours = first.count == 4 ? first.value / 100 : first.value;
  int64_t minutes = first.count == 4 ? first.value % 100 : 0;
  if (first.count <= 2 && cursor.consume_character(':') && !read_small_number(cursor, 59, minutes)) return false;
  if (first.count == 0 || first.count == 3 || first.count > 4 || hours > 15 || minutes > 59) return false;
  microseconds = (hours * 60 + minutes) * (is_west ? -kMicrosecondsPerMinute : kMicrosecondsPerMinute);
  return true;
}

Error add_error_message(Error error, TypeId type, std::string_view text) {
  if (error.code == ErrorCode::kInvalidDatetimeFormat) return make_input_syntax_error(type, text);
  if (error.code == ErrorCode::kInvalidTimeZoneDisplacement)
    return make_input_error(error.code, "time zone displacement out of range: \"{}\"", text);
  if (error.code == ErrorCode::kDatetimeFieldOverflow)
    return make_input_error(error.code, "date/time field value out of range: \"{}\"", text);
  return error;
}

[[gnu::noinline]] Result<int64_t> parse_any_spelling(TypeId type, std::string_view text, TimeZone time_zone) {
  const std::optional<DatetimeFields> fields = split_datetime_fields(type, text);
  if (!fields) return make_input_syntax_error(type, text);
  const DecodedDatetime decoded = decode_datetime(type, *fields, DateOrder::kMonthDayYear, time_zone);
  for (const DateOrder order : {DateOrder::kDayMonthYear, DateOrder::kYearMonthDay}) {
    if (!decoded.has_used_date_order) break;
    const Result<int64_t> other = decode_datetime(type, *fields, order, time_zone).value;
    if (decoded.value ? other && *other == *decoded.value : !other) continue;
    Error error = make_input_error(ErrorCode::kFeatureNotSupported,
                                   "the order of year, month and day in \"{}\" is ambiguous", text);
    error.hint = "Write the date as YYYY-MM-DD.";
    return error;
  }
  if (!decoded.value) return add_error_message(decoded.value.get_error(), type, text);
  return *decoded.value;
}

}  // namespace

[[gnu::flatten]] Result<int64_t> parse_datetime(TypeId type, std::string_view text, TimeZone time_zone) {
  TextCursor cursor(text);
  int64_t date = 0;
  int64_t time_of_day = 0;
  int64_t utc_offset = 0;
  bool has_offset = false;
  bool is_iso = read_iso_date(cursor, date);
  if (is_iso && (cursor.consume_character(' ') || cursor.consume_character('T'))) {
    is_iso = read_iso_time(cursor, time_of_day);
    has_offset = !cursor.is_at_end();
    is_iso = is_iso && (!has_offset || read_iso_offset(cursor, utc_offset));
  }
  if (!is_iso || !cursor.is_at_end()) return parse_any_spelling(type, text, time_zone);
  if (type == TypeId::kDate) return date;
  const int64_t local = date * kMicrosecondsPerDay + time_of_day;
  if (type == TypeId::kTimestamp) return local;
  return has_offset ? local - utc_offset : convert_local_to_utc(local, time_zone);
}

Result<int64_t> parse_time(std::string_view text) {
  TextCursor cursor(text);
  int64_t time_of_day = 0;
  if (read_iso_time(cursor, time_of_day) && cursor.is_at_end()) return time_of_day;
  return parse_any_spelling(TypeId::kTime, text, {});
}

}  // namespace sidedb
