#include "sql/formatting/datetime_template.h"

#include "sql/formatting/template_parsing.h"

namespace sidedb {
namespace {

using enum TemplateField;

struct Keyword {
  std::string_view text;
  TemplateField field;
  int32_t width = 0;
};

// A keyword precedes its prefixes.
constexpr Keyword kKeywords[] = {{"HH24", kHour24, 2},
                                 {"HH12", kHour12, 2},
                                 {"HH", kHour12, 2},
                                 {"MI", kMinute, 2},
                                 {"SSSSS", kSecondOfDay},
                                 {"SSSS", kSecondOfDay},
                                 {"SS", kSecond, 2},
                                 {"MS", kFraction, 3},
                                 {"US", kFraction, 6},
                                 {"FF1", kFraction, 1},
                                 {"FF2", kFraction, 2},
                                 {"FF3", kFraction, 3},
                                 {"FF4", kFraction, 4},
                                 {"FF5", kFraction, 5},
                                 {"FF6", kFraction, 6},
                                 {"Y,YYY", kYearWithComma},
                                 {"YYYY", kYear, 4},
                                 {"YYY", kYear, 3},
                                 {"YY", kYear, 2},
                                 {"Y", kYear, 1},
                                 {"IYYY", kIsoYear, 4},
                                 {"IYY", kIsoYear, 3},
                                 {"IY", kIsoYear, 2},
                                 {"IDDD", kDayOfIsoYear, 3},
                                 {"ID", kIsoWeekday, 1},
                                 {"IW", kIsoWeek, 2},
                                 {"I", kIsoYear, 1},
                                 {"CC", kCentury, 2},
                                 {"Q", kQuarter, 1},
                                 {"MM", kMonth, 2},
                                 {"MONTH", kMonthName, 9},
                                 {"MON", kMonthName, 3},
                                 {"WW", kWeekOfYear, 2},
                                 {"W", kWeekOfMonth, 1},
                                 {"DAY", kWeekdayName, 9},
                                 {"DY", kWeekdayName, 3},
                                 {"DDD", kDayOfYear, 3},
                                 {"DD", kDay, 2},
                                 {"D", kWeekday, 1},
                                 {"J", kJulianDay},
                                 {"AM", kMeridiem},
                                 {"PM", kMeridiem},
                                 {"A.M.", kMeridiem},
                                 {"P.M.", kMeridiem},
                                 {"AD", kEra},
                                 {"BC", kEra},
                                 {"A.D.", kEra},
                                 {"B.C.", kEra},
                                 {"RM", kRomanMonth, 4},
                                 {"TZH", kZoneHours, 2},
                                 {"TZM", kZoneMinutes, 2},
                                 {"TZ", kZoneName},
                                 {"OF", kZoneOffset},
                                 {"FX", kFixedFormat}};

// The names of months and weekdays can also be capitalized.
bool consume_keyword(std::string_view& format, const Keyword& keyword) {
  if (consume_template_keyword(format, keyword.text)) return true;
  return (keyword.field == kMonthName || keyword.field == kWeekdayName) &&
         absl::ConsumePrefix(&format, keyword.text[0] + absl::AsciiStrToLower(keyword.text.substr(1)));
}

Result<DatetimeTemplate> parse_items(std::string_view format) {
  DatetimeTemplate items;
  while (!format.empty()) {
    const bool is_filled = consume_template_keyword(format, "FM");
    // Translated names are those of the C locale, without padding.
    const bool is_translated = !is_filled && consume_template_keyword(format, "TM");
    const std::string_view start = format;
    const auto* keyword =
        std::ranges::find_if(kKeywords, [&](const auto& entry) { return consume_keyword(format, entry); });
    if (keyword == std::end(kKeywords)) {
      const bool is_quoted = format.starts_with('"');
      const std::string literal = consume_template_literal(format);
      for (std::string_view text = literal; !text.empty();)
        items.push_back({.text = std::string(consume_first_character(text)), .is_quoted = is_quoted});
      continue;
    }
    const bool is_name = keyword->field == kMonthName || keyword->field == kWeekdayName;
    items.push_back({keyword->field, std::string(start.substr(0, keyword->text.size())), keyword->width,
                     is_filled || (is_translated && is_name)});
    if (const std::string_view suffix = format; consume_template_keyword(format, "TH")) {
      items.back().ordinal_suffix = suffix[0];
    } else {
      absl::ConsumePrefix(&format, "SP");  // PostgreSQL ignores it
    }
  }
  return items;
}

}  // namespace

Result<const DatetimeTemplate*> parse_datetime_template(std::string_view format) {
  return parse_cached_template<parse_items>(format);
}

}  // namespace sidedb
