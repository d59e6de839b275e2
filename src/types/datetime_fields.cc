#include "types/datetime_fields.h"

#include <absl/container/flat_hash_map.h>

#include <charconv>
#include <cmath>

#include "types/datetime_text.h"

namespace sidedb {
namespace {

using FieldKind = DatetimeField::Kind;

void skip_digits_and(TextCursor& cursor, std::string_view punctuation) {
  cursor.read_while(
      [&](char character) { return is_decimal_digit(character) || absl::StrContains(punctuation, character); });
}

void skip_alphanumerics_and(TextCursor& cursor, std::string_view punctuation) {
  cursor.read_while(
      [&](char character) { return absl::ascii_isalnum(character) || absl::StrContains(punctuation, character); });
}

bool is_date_separator(char character) { return character == '-' || character == '/' || character == '.'; }

FieldKind skip_field_with_leading_digit(TextCursor& cursor) {
  cursor.read_digits();
  const char separator = cursor.peek_character();
  if (separator == ':') {
    skip_digits_and(cursor, ":.");
    return FieldKind::kClock;
  }
  if (!is_date_separator(separator)) return FieldKind::kNumber;
  cursor.skip_characters(1);
  if (cursor.read_digits().count == 0) {
    skip_alphanumerics_and(cursor, {&separator, 1});
    return FieldKind::kCompound;
  }
  if (cursor.peek_character() != separator) return separator == '.' ? FieldKind::kNumber : FieldKind::kCompound;
  skip_digits_and(cursor, {&separator, 1});
  return FieldKind::kCompound;
}

FieldKind skip_field_with_leading_letter(TextCursor& cursor) {
  const std::string_view word = cursor.read_letters();
  // Only a keyword ends before a digit or a plus: T1030 is two fields, and UTC+2 is one.
  const bool is_posix_zone = (cursor.is_at_digit() || cursor.peek_character() == '+') &&
                             find_datetime_keyword(word).kind == DatetimeKeyword::Kind::kNone;
  if (!is_posix_zone && !is_date_separator(cursor.peek_character())) return FieldKind::kWord;
  skip_alphanumerics_and(cursor, "+-/_.:");
  return FieldKind::kCompound;
}

std::optional<DatetimeField> read_field(TextCursor& cursor) {
  DatetimeField field;
  if (const char first = cursor.peek_character(); first == '+' || first == '-') {
    field.sign = first;
    cursor.skip_characters(1);
    cursor.skip_whitespace();
  }
  const char* const begin = cursor.get_remaining().data();
  if (field.sign != 0 && cursor.is_at_digit()) {
    field.kind = FieldKind::kSignedNumber;
    skip_digits_and(cursor, ":.-");
  } else if (field.sign != 0) {
    field.kind = FieldKind::kWord;
    if (cursor.read_letters().empty()) return std::nullopt;
  } else if (cursor.is_at_digit()) {
    field.kind = skip_field_with_leading_digit(cursor);
  } else if (cursor.is_at_letter()) {
    field.kind = skip_field_with_leading_letter(cursor);
  } else {
    if (!cursor.consume_character('.')) return std::nullopt;
    cursor.read_digits();
  }
  field.text = {begin, cursor.get_remaining().data()};
  return field;
}

absl::flat_hash_map<std::string_view, DatetimeKeyword> index_keywords() {
  using enum DatetimeKeyword::Kind;
  absl::flat_hash_map<std::string_view, DatetimeKeyword> keywords;
  const auto add_keywords = [&](DatetimeKeyword keyword, std::initializer_list<std::string_view> words) {
    for (const std::string_view word : words) keywords.emplace(word, keyword);
  };
  for (int32_t i = 0; i < std::ssize(kMonthNames); ++i)
    add_keywords({kMonth, i + 1}, {kMonthNames[i], kMonthNames[i].substr(0, 3)});
  for (const std::string_view name : kWeekdayNames) add_keywords({kWeekday}, {name, name.substr(0, 3)});
  add_keywords({kMonth, 9}, {"sept"});
  add_keywords({kWeekday}, {"tues", "weds", "thur", "thurs"});
  add_keywords({kMeridiem, 0}, {"am"});
  add_keywords({kMeridiem, 1}, {"pm"});
  add_keywords({kEra, 0}, {"ad"});
  add_keywords({kEra, 1}, {"bc"});
  add_keywords({kNoise}, {"at", "on"});
  add_keywords({kDaylightSaving}, {"dst"});
  add_keywords({kJulianPrefix}, {"j", "jd", "julian"});
  add_keywords({kTimePrefix}, {"t"});
  add_keywords({kUnit}, {"y", "m", "d", "h", "mm", "s", "dow", "doy", "isodow", "isoyear"});
  add_keywords({kMidnightUtc}, {"allballs"});
  add_keywords({kEpoch}, {"epoch"});
  add_keywords({kInfinity}, {"infinity"});
  add_keywords({kCurrentTime}, {"now", "today", "tomorrow", "yesterday"});
  return keywords;
}

}  // namespace

std::optional<DatetimeFields> split_datetime_fields(TypeId type, std::string_view text) {
  // PostgreSQL copies the fields, each with a terminator, into a buffer of this size.
  const size_t maximum_bytes = type == TypeId::kInterval ? 256 : is_timestamp_type(type) ? 153 : 129;
  size_t field_bytes = 0;
  DatetimeFields fields;
  for (TextCursor cursor(text);;) {
    cursor.read_while([](char character) {
      return absl::ascii_isspace(character) || (absl::ascii_ispunct(character) && !absl::StrContains("+-.", character));
    });
    if (cursor.is_at_end()) return fields;
    const std::optional<DatetimeField> field = read_field(cursor);
    if (!field || fields.size() == kMaximumDatetimeFieldCount) return std::nullopt;
    field_bytes += field->text.size() + (field->sign == 0 ? 1 : 2);
    if (field_bytes > maximum_bytes) return std::nullopt;
    fields.push_back(*field);
  }
}

DatetimeKeyword find_datetime_keyword(std::string_view word) {
  static const auto kKeywords = index_keywords();
  const auto found = kKeywords.find(absl::AsciiStrToLower(word));
  return found == kKeywords.end() ? DatetimeKeyword{} : found->second;
}

std::optional<int32_t> read_field_integer(TextCursor& cursor) {
  const bool is_negative = is_decimal_digit(cursor.peek_character(1)) && cursor.consume_character('-');
  const int64_t value = (is_negative ? -1 : 1) * cursor.read_digits().value;
  return std::in_range<int32_t>(value) ? std::optional<int32_t>(value) : std::nullopt;
}

std::optional<double> read_field_fraction(TextCursor& cursor) {
  const std::string_view text = cursor.get_remaining();
  if (cursor.consume_character('.')) cursor.read_digits();
  if (!cursor.is_at_end()) return std::nullopt;
  double fraction = 0;
  std::from_chars(text.begin(), text.end(), fraction);
  return fraction;
}

Result<int64_t> parse_clock_field(std::string_view text) {
  TextCursor cursor(text);
  int64_t hours = cursor.read_digits().value;
  if (!cursor.consume_character(':')) return make_field_syntax_error();
  std::optional<int64_t> minutes = read_field_integer(cursor);
  std::optional<int64_t> seconds = 0;
  if (cursor.peek_character() == '.') {
    seconds = std::exchange(minutes, std::exchange(hours, 0));
  } else if (cursor.consume_character(':')) {
    seconds = read_field_integer(cursor);
  }
  if (!minutes || !seconds) return make_field_overflow_error();
  const std::optional<double> fraction = read_field_fraction(cursor);
  if (!fraction) return make_field_syntax_error();
  if (*minutes < 0 || *minutes > 59 || *seconds < 0 || *seconds > 60) return make_field_overflow_error();
  const Int128 microseconds = ((Int128{hours} * 60 + *minutes) * 60 + *seconds) * kMicrosecondsPerSecond +
                              std::llrint(*fraction * kMicrosecondsPerSecond);
  if (microseconds > std::numeric_limits<int64_t>::max()) return make_field_overflow_error();
  return static_cast<int64_t>(microseconds);
}

}  // namespace sidedb
