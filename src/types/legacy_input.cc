#include "types/legacy_input.h"

#include "types/array.h"
#include "types/datetime_text.h"
#include "types/input_error.h"
#include "types/text_cursor.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

std::string_view read_decimal_number(TextCursor& cursor) {
  const std::string_view text = cursor.get_remaining();
  cursor.read_digits();
  if (cursor.consume_character('.')) cursor.read_digits();
  return text.substr(0, text.size() - cursor.get_remaining().size());
}

// Reads a quantity, a clock time or YEARS-MONTHS, and returns its current spelling. Empty if there is none.
std::string read_interval_field(TextCursor& cursor) {
  std::string field = cursor.consume_sign() ? "-0" : "0";
  cursor.skip_whitespace();
  const std::string_view number = read_decimal_number(cursor);
  if (number.empty()) return "";
  field += number;
  if (cursor.consume_character('-')) return field.append("-").append(cursor.read_while(is_decimal_digit));
  if (cursor.peek_character() == ':') {
    while (cursor.consume_character(':')) field.append(":").append(read_decimal_number(cursor));
    return field;
  }
  cursor.skip_whitespace();
  const std::string_view unit = cursor.read_letters();
  return field.append(" ").append(!unit.empty() ? unit : cursor.is_at_end() ? "second" : "day");
}

// Fields needed no separator, as in '1hr30min', and their units could overlap, as in '1.5 s 3 ms'.
Result<Interval> parse_legacy_interval(std::string_view text) {
  TextCursor cursor(absl::StripAsciiWhitespace(text));
  if (cursor.peek_character() == 'P') {
    std::string duration(text);
    std::erase_if(duration, [](char character) { return character == '+' || absl::ascii_isspace(character); });
    return parse_interval(duration);
  }
  cursor.consume_character('@');
  Interval sum;
  while (!cursor.is_at_end()) {
    cursor.read_while([](char character) { return character == ',' || absl::ascii_isspace(character); });
    if (absl::EqualsIgnoreCase(cursor.get_remaining(), "ago")) return negate_interval(sum);
    SIDEDB_ASSIGN(const Interval field, parse_interval(read_interval_field(cursor)));
    SIDEDB_ASSIGN(sum, add_intervals(sum, field));
  }
  return sum;
}

// The day, the year and a month's name could have any order and mixed separators, as in 'Jan. 31, 2024'.
std::string normalize_month_name_date(std::string_view text) {
  TextCursor cursor(text);
  std::string_view day;
  std::string_view month;
  std::string_view year;
  while (day.empty() || month.empty() || year.empty()) {
    cursor.read_while([](char character) { return absl::StrContains(" \t,-/.", character); });
    const bool is_number = cursor.is_at_digit();
    const std::string_view field = is_number ? cursor.read_while(is_decimal_digit) : cursor.read_letters();
    if (field.empty()) return std::string(text);
    const auto is_abbreviated = [&](std::string_view name) { return absl::StartsWithIgnoreCase(name, field); };
    if (is_number) (field.size() >= 3 ? year : day) = field;
    if (std::ranges::any_of(kMonthNames, is_abbreviated)) month = field;
  }
  return fmt::format("{} {} {} {}", month, day, year, cursor.get_remaining());
}

// A time had the syntax of a timestamp whose date is optional.
Result<Value> parse_legacy_time(std::string_view text) {
  Result<Value> timestamp = parse_text_value(TypeId::kTimestamp, fmt::format("2000-01-01 {}", text));
  if (!timestamp) timestamp = parse_text_value(TypeId::kTimestamp, text);
  SIDEDB_TRY(timestamp);
  return Value::make_integer((timestamp->get_integer() % kMicrosecondsPerDay + kMicrosecondsPerDay) %
                             kMicrosecondsPerDay);
}

}  // namespace

Result<std::string> respell_legacy_text(TypeId type, std::string_view text) {
  if (is_array_type(type)) {
    const auto respell_element = [&](const Value& element) -> Result<Value> {
      SIDEDB_ASSIGN(std::string spelling, respell_legacy_text(get_element_type(type), element.get_string()));
      return Value::make_string(std::move(spelling));
    };
    SIDEDB_ASSIGN(const Value texts, parse_text_value(TypeId::kTextArray, text));
    SIDEDB_ASSIGN(const Value spellings,
                  transform_array(TypeId::kText, TypeId::kText, texts.get_string(), respell_element));
    return format_value(TypeId::kTextArray, spellings);
  }
  const Result<Value> value = parse_text_value(type, text);
  if (value) return std::string(text);
  if (!has_legacy_syntax(type) || absl::StripAsciiWhitespace(text).empty()) return value.get_error();
  if (is_datetime_type(type)) {
    std::string spelling = normalize_month_name_date(text);
    SIDEDB_TRY(parse_text_value(type, spelling));
    return spelling;
  }
  if (type == TypeId::kTime) {
    SIDEDB_ASSIGN(const Value time, parse_legacy_time(text));
    return format_value(type, time);
  }
  SIDEDB_ASSIGN(const Interval interval, parse_legacy_interval(text));
  return format_value(type, Value::make_interval(interval));
}

}  // namespace sidedb
