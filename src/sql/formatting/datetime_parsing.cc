// to_date and to_timestamp.
#include "sql/formatting/datetime_template.h"
#include "sql/parser/parse_nodes.h"
#include "types/datetime_text.h"
#include "types/input_error.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using enum TemplateField;

bool is_separator(char character) { return absl::ascii_ispunct(character) || absl::ascii_isspace(character); }

// The year with these last digits that is nearest to 2020.
int64_t complete_year(int64_t year) {
  if (year < 100) return year + (year < 70 ? 2000 : 1900);
  return year < 1000 ? year + (year < 520 ? 2000 : 1000) : year;
}

// Parsing ends with the text or with the template. A field that is missing or 0 has its lowest value.
class FormattedInputParser {
 public:
  explicit FormattedInputParser(std::string_view text) : text_(text), cursor_(text) {}

  Status read_items(std::span<const TemplateItem> items) {
    for (size_t i = 0; i < items.size() && !cursor_.is_at_end(); ++i) {
      const TemplateItem& item = items[i];
      is_fixed_ |= item.field == kFixedFormat;
      if (i == 0 || item.field != kLiteral) skip_optional_whitespace();
      if (item.field == kLiteral) skip_literal(item);
      if (item.field <= kFixedFormat) continue;
      const bool precedes_digit =
          i + 1 < items.size() && (is_number_field(items[i + 1].field) || is_decimal_digit(items[i + 1].text[0]));
      SIDEDB_ASSIGN(const int64_t value,
                    read_field(item, precedes_digit && !item.is_filled && item.ordinal_suffix == 0));
      SIDEDB_TRY(store_field(item, value));
      for (int j = 0; j < 2 && item.ordinal_suffix != 0 && is_number_field(item.field); ++j) skip_character();
      surplus_count_ = 0;
      skip_optional_whitespace();
    }
    return Ok{};
  }

  Result<int64_t> build_value(TypeId type, TimeZone time_zone) {
    SIDEDB_ASSIGN(const int64_t time_of_day, build_time_of_day());
    SIDEDB_ASSIGN(const int64_t date, build_date());
    if (!is_field_in_range(kZoneHours, 15) || !is_field_in_range(kZoneMinutes, 59))
      return make_input_error(ErrorCode::kInvalidTimeZoneDisplacement, "time zone displacement out of range: \"{}\"",
                              text_);
    if (type == TypeId::kDate) return date;
    const int64_t offset = zone_sign_ * (get_field(kZoneHours) * 60 + get_field(kZoneMinutes)) * kMicrosecondsPerMinute;
    SIDEDB_ASSIGN(const int64_t timestamp,
                  check_timestamp_range(Int128{date} * kMicrosecondsPerDay + time_of_day - offset));
    SIDEDB_ASSIGN(const int64_t exact, zone_sign_ == 0 ? convert_local_to_utc(timestamp, time_zone) : timestamp);
    return round_timestamp(exact, precision_);
  }

 private:
  int64_t& get_field(TemplateField field) { return values_[static_cast<size_t>(field)]; }
  bool is_field_in_range(TemplateField field, int64_t maximum) {
    return get_field(field) >= 0 && get_field(field) <= maximum;
  }

  Error make_value_error(std::string_view keyword) const {
    return make_input_error(ErrorCode::kInvalidDatetimeFormat, fmt::format("invalid value for {} in \"{{}}\"", keyword),
                            text_);
  }
  Error make_range_error() const {
    return make_input_error(ErrorCode::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"", text_);
  }

  void skip_character() { cursor_.skip_characters(get_character_prefix(cursor_.get_remaining(), 1).size()); }
  void skip_optional_whitespace() {
    if (!is_fixed_) surplus_count_ += std::ssize(cursor_.read_while(absl::ascii_isspace));
  }

  // A separator matches any separator or nothing. Another literal matches any character.
  void skip_literal(const TemplateItem& item) {
    const bool is_optional = !item.is_quoted && is_separator(item.text[0]);
    if (is_fixed_ || (is_optional ? is_separator(cursor_.peek_character()) : surplus_count_ <= 0))
      return skip_character();
    --surplus_count_;
  }

  Result<int64_t> read_number(const TemplateItem& item, bool has_fixed_width) {
    cursor_.skip_whitespace();
    const std::string_view text = cursor_.get_remaining().substr(0, has_fixed_width ? item.width : text_.size());
    TextCursor field(text);
    const int64_t sign = field.consume_sign() ? -1 : 1;
    const TextCursor::Digits digits = field.read_digits();
    const size_t size = text.size() - field.get_remaining().size();
    if (digits.count == 0 || (has_fixed_width && std::cmp_less(size, item.width))) return make_value_error(item.text);
    if (!std::in_range<int32_t>(sign * digits.value)) return make_range_error();
    cursor_.skip_characters(size);
    if (item.field == kYear && item.width < 4 && size < 4) return complete_year(sign * digits.value);
    if (item.field != kFraction) return sign * digits.value;
    const size_t scale = std::min<size_t>(size, absl::EqualsIgnoreCase(item.text, "MS") ? 3 : 6);
    return sign * digits.value * static_cast<int64_t>(get_power_of_ten(6 - scale));
  }

  // The position, from 1, of the word that the text continues with. Words are cut to the width of item, if it has one.
  Result<int64_t> read_word(const TemplateItem& item, std::span<const std::string_view> words) {
    for (size_t i = 0; i < words.size(); ++i) {
      const std::string_view word = item.width == 0 ? words[i] : words[i].substr(0, item.width);
      if (!absl::StartsWithIgnoreCase(cursor_.get_remaining(), word)) continue;
      cursor_.skip_characters(word.size());
      return i + 1;
    }
    return make_value_error(item.text);
  }

  // A minus may have been skipped as a separator.
  void read_zone_sign() {
    const bool follows_minus = surplus_count_ > 0 && text_[text_.size() - cursor_.get_remaining().size() - 1] == '-';
    const bool has_plus = cursor_.consume_character('+') || cursor_.consume_character(' ');
    zone_sign_ = !has_plus && (cursor_.consume_character('-') || follows_minus) ? -1 : 1;
  }

  Result<int64_t> read_field(const TemplateItem& item, bool has_fixed_width) {
    using Words = std::array<std::string_view, 2>;
    constexpr TemplateField kNumberFields[] = {kHour12,  kHour24, kMinute, kSecond,    kFraction,  kYear,
                                               kQuarter, kMonth,  kDay,    kDayOfYear, kZoneHours, kZoneMinutes};
    const bool has_dots = item.text.ends_with('.');
    if (item.field == kMeridiem) return read_word(item, has_dots ? Words{"a.m.", "p.m."} : Words{"am", "pm"});
    if (item.field == kEra) return read_word(item, has_dots ? Words{"a.d.", "b.c."} : Words{"ad", "bc"});
    if (item.field == kMonthName) return read_word(item, kMonthNames);
    if (item.field == kWeekdayName) return read_word(item, kWeekdayNames);
    if (item.field == kZoneHours) read_zone_sign();
    if (item.field == kZoneMinutes && zone_sign_ == 0) zone_sign_ = 1;
    if (absl::StartsWithIgnoreCase(item.text, "FF")) precision_ = item.width;
    if (std::ranges::count(kNumberFields, item.field) != 0) return read_number(item, has_fixed_width);
    return make_unsupported_error(fmt::format("the pattern {} for input", item.text));
  }

  Status store_field(const TemplateItem& item, int64_t value) {
    has_12_hour_clock_ |= item.field == kHour12 || item.field == kMeridiem;
    const TemplateField field = item.field == kHour12 ? kHour24 : item.field == kMonthName ? kMonth : item.field;
    const int64_t previous =
        std::exchange(absl::EqualsIgnoreCase(item.text, "MS") ? millisecond_part_ : get_field(field), value);
    if (previous == 0 || previous == value || field == kQuarter) return Ok{};
    return make_error(ErrorCode::kInvalidDatetimeFormat, "conflicting values for \"{}\" field in formatting string",
                      item.text);
  }

  Result<int64_t> build_time_of_day() {
    get_field(kFraction) += millisecond_part_;
    int64_t& hour = get_field(kHour24);
    if (has_12_hour_clock_) {
      if (hour < 1 || hour > 12) return make_value_error("the 12-hour clock");
      hour = hour % 12 + (get_field(kMeridiem) == 2 ? 12 : 0);
    }
    if (uses_day_of_year() && get_field(kYear) == 0 && get_field(kEra) != 2)
      return make_value_error("a day of the year without a year");
    if (!is_field_in_range(kHour24, 23) || !is_field_in_range(kMinute, 59) || !is_field_in_range(kSecond, 59) ||
        !is_field_in_range(kFraction, kMicrosecondsPerSecond - 1))
      return make_range_error();
    return ((hour * 60 + get_field(kMinute)) * 60 + get_field(kSecond)) * kMicrosecondsPerSecond + get_field(kFraction);
  }

  bool uses_day_of_year() { return get_field(kDayOfYear) != 0 && (get_field(kMonth) <= 1 || get_field(kDay) <= 1); }

  Result<int64_t> build_date() {
    int64_t year = get_field(kEra) == 2 ? -get_field(kYear) : get_field(kYear);
    if (year < 0) ++year;
    int64_t month = get_field(kMonth) == 0 ? 1 : get_field(kMonth);
    int64_t day_of_month = get_field(kDay) == 0 ? 1 : get_field(kDay);
    if (uses_day_of_year()) {
      const absl::CivilDay counted_day(year, 1, get_field(kDayOfYear));
      if (!is_field_in_range(kDayOfYear, 366)) return make_range_error();
      if (month <= 1) month = counted_day.month() + 12 * (counted_day.year() - year);
      if (day_of_month <= 1) day_of_month = counted_day.day();
    }
    const absl::CivilDay day(year, month, day_of_month);
    const int64_t date = convert_civil_day_to_date(day);
    // Without a year, PostgreSQL does not check the length of the month.
    const bool is_day_valid =
        get_field(kYear) == 0 ? is_field_in_range(kDay, 31) : day.day() == day_of_month && day.month() == month;
    if (month < 1 || month > 12 || !is_day_valid || !is_date_in_range(date)) return make_range_error();
    return date;
  }

  const std::string_view text_;
  TextCursor cursor_;
  std::array<int64_t, static_cast<size_t>(kZoneOffset) + 1> values_{};
  int64_t millisecond_part_ = 0;  // in microseconds; it is added to the other fraction
  int32_t precision_ = 6;         // the fractional digits of the result, which FF1 to FF6 set
  bool is_fixed_ = false;
  bool has_12_hour_clock_ = false;
  int64_t zone_sign_ = 0;      // 0 without a time zone
  int64_t surplus_count_ = 0;  // the characters skipped since the last field, minus the literals since then
};

}  // namespace

Result<int64_t> parse_formatted_datetime(TypeId type, std::string_view text, const DatetimeTemplate& format,
                                         TimeZone time_zone) {
  FormattedInputParser parser(text);
  SIDEDB_TRY(parser.read_items(format));
  return parser.build_value(type, time_zone);
}

}  // namespace sidedb
