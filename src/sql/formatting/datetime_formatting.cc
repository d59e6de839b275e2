// to_char of timestamps and intervals.
#include "sql/formatting/datetime_template.h"
#include "sql/parser/parse_nodes.h"
#include "types/calendar.h"
#include "types/datetime_text.h"

namespace sidedb {
namespace {

using enum TemplateField;

constexpr std::string_view kRomanMonths[] = {"i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix", "x", "xi", "xii"};

struct Fields {
  bool is_interval = false;
  int64_t year = 0;  // of its era
  int64_t month = 0;
  int64_t day_of_month = 0;
  int64_t microseconds = 0;
  // Not of an interval.
  absl::CivilDay day;
  int32_t zone_offset_seconds = 0;
  std::string_view zone_name;
};

Fields split_into_fields(TypeId type, const Value& value, TimeZone time_zone) {
  if (type == TypeId::kInterval) {
    const Interval& interval = value.get_interval();
    return {true, interval.months / 12, interval.months % 12, interval.days, interval.microseconds};
  }
  TimeZone::CivilInfo zone{.zone_abbr = ""};
  if (type == TypeId::kTimestampTz)
    zone = time_zone.At(absl::FromUnixMicros(kUnixEpochOffsetMicroseconds) + absl::Microseconds(value.get_integer()));
  const int64_t local = value.get_integer() + zone.offset * kMicrosecondsPerSecond;
  const absl::CivilDay day = convert_date_to_civil_day(convert_timestamp_to_date(local));
  return {false,
          std::abs(skip_year_zero(day.year())),
          day.month(),
          day.day(),
          get_time_of_day(local),
          day,
          zone.offset,
          zone.zone_abbr};
}

int64_t get_calendar_number(TemplateField field, absl::CivilDay day) {
  switch (field) {
    case kIsoYear:
      return std::abs(skip_year_zero(get_iso_year(day)));
    case kCentury:
      return get_period_number(day.year(), 100);
    case kQuarter:
      return (day.month() + 2) / 3;
    case kWeekOfMonth:
      return (day.day() + 6) / 7;
    case kWeekOfYear:
      return (absl::GetYearDay(day) + 6) / 7;
    case kIsoWeek:
      return get_iso_week(day);
    case kDayOfYear:
      return absl::GetYearDay(day);
    case kDayOfIsoYear:
      return (get_iso_week(day) - 1) * 7 + get_iso_weekday(day);
    case kWeekday:
      return get_iso_weekday(day) % 7 + 1;
    case kIsoWeekday:
      return get_iso_weekday(day);
    default:
      return convert_civil_day_to_date(day) + kEpochJulianDay;
  }
}

Result<int64_t> get_number(const TemplateItem& item, const Fields& fields) {
  const int64_t hour = fields.microseconds / kMicrosecondsPerHour;
  switch (item.field) {
    case kHour12:
      return hour % 12 == 0 ? 12 : hour % 12;
    case kHour24:
      return hour;
    case kMinute:
      return fields.microseconds / kMicrosecondsPerMinute % 60;
    case kSecond:
      return fields.microseconds / kMicrosecondsPerSecond % 60;
    case kFraction:
      return fields.microseconds % kMicrosecondsPerSecond / static_cast<int64_t>(get_power_of_ten(6 - item.width));
    case kSecondOfDay:
      return fields.microseconds / kMicrosecondsPerSecond;
    case kYear:
    case kYearWithComma:
      return fields.year;
    case kMonth:
      return fields.month;
    case kDay:
      return fields.day_of_month;
    default:
      if (fields.is_interval) return make_unsupported_error(fmt::format("the pattern {} for an interval", item.text));
      if (item.field == kZoneMinutes) return std::abs(fields.zone_offset_seconds) / 60 % 60;
      return get_calendar_number(item.field, fields.day);
  }
}

void append_number(std::string& output, const TemplateItem& item, int64_t number) {
  if ((item.field == kYear || item.field == kIsoYear) && item.width < 4)
    number %= static_cast<int64_t>(get_power_of_ten(item.width));
  if (item.field == kYearWithComma) {
    output += fmt::format("{},{:03}", number / 1000, number % 1000);
  } else {
    const fmt::format_int digits(std::abs(number));
    const bool is_padded = !item.is_filled || item.field == kFraction || item.field == kZoneMinutes;
    const bool counts_sign = number < 0 && (item.field == kDay || item.field == kFraction);
    const int64_t zero_count = item.width - static_cast<int64_t>(digits.size()) - (counts_sign ? 1 : 0);
    if (number < 0) output += '-';
    if (is_padded && zero_count > 0) output.append(zero_count, '0');
    output.append(digits.data(), digits.size());
  }
  if (item.ordinal_suffix == 0 || item.field == kZoneMinutes) return;
  constexpr std::string_view kSuffixes[] = {"th", "st", "nd", "rd"};
  const int64_t last_digit = std::abs(number) % 10;
  const std::string_view suffix = kSuffixes[last_digit > 3 || std::abs(number) / 10 % 10 == 1 ? 0 : last_digit];
  output += item.ordinal_suffix == 'T' ? absl::AsciiStrToUpper(suffix) : std::string(suffix);
}

// In lower case.
std::string get_word(const TemplateItem& item, const Fields& fields) {
  const auto add_dots = [&](std::string_view word) {
    return item.text.ends_with('.') ? std::string{word[0], '.', word[1], '.'} : std::string(word);
  };
  const int32_t zone_minutes = std::abs(fields.zone_offset_seconds) / 60;
  switch (item.field) {
    case kMeridiem:
      return add_dots(fields.microseconds / kMicrosecondsPerHour % 24 >= 12 ? "pm" : "am");
    case kEra:
      return add_dots(fields.day.year() > 0 ? "ad" : "bc");
    case kMonthName:
      return std::string(kMonthNames[fields.month - 1].substr(0, item.width));
    case kWeekdayName:
      return std::string(kWeekdayNames[get_iso_weekday(fields.day) - 1].substr(0, item.width));
    case kRomanMonth:
      return std::string(kRomanMonths[fields.month - 1]);
    case kZoneName:
      return absl::AsciiStrToLower(fields.zone_name);
    default:
      const bool is_offset = item.field == kZoneOffset;
      const bool has_minutes = is_offset && fields.zone_offset_seconds % 3600 != 0;
      return fmt::format("{}{:0{}}{}", fields.zone_offset_seconds < 0 ? '-' : '+', zone_minutes / 60,
                         is_offset && item.is_filled ? 1 : 2,
                         has_minutes ? fmt::format(":{:02}", zone_minutes % 60) : "");
  }
}

// The word takes the letter case of its keyword.
void append_word(std::string& output, const TemplateItem& item, std::string word) {
  if (std::ranges::none_of(item.text, absl::ascii_islower)) absl::AsciiStrToUpper(&word);
  if (!word.empty() && absl::ascii_isupper(item.text[0])) word[0] = absl::ascii_toupper(word[0]);
  if (!item.is_filled && std::ssize(word) < item.width) word.resize(item.width, ' ');
  output += word;
}

}  // namespace

Result<std::string> format_datetime(TypeId type, const Value& value, const DatetimeTemplate& format,
                                    TimeZone time_zone) {
  const Fields fields = split_into_fields(type, value, time_zone);
  std::string output;
  for (const TemplateItem& item : format) {
    if (item.field == kFixedFormat) continue;
    if (item.field == kLiteral) {
      output += item.text;
    } else if (is_number_field(item.field)) {
      SIDEDB_ASSIGN(const int64_t number, get_number(item, fields));
      append_number(output, item, number);
    } else if (fields.is_interval && item.field != kMeridiem) {
      return make_error(item.field == kRomanMonth ? ErrorCode::kFeatureNotSupported : ErrorCode::kInvalidDatetimeFormat,
                        "the pattern {} is not supported for an interval", item.text);
    } else if (item.field == kZoneName && type == TypeId::kTimestampTz && time_zone.name().starts_with("Fixed/")) {
      // The abbreviation is part of the setting's text, which Abseil's fixed zones do not keep.
      return make_unsupported_error(fmt::format("the pattern {} with an offset as TimeZone", item.text));
    } else {
      append_word(output, item, get_word(item, fields));
    }
  }
  return output;
}

}  // namespace sidedb
