// The templates of to_char, to_date and to_timestamp for dates and times, in the C locale.
#pragma once

#include <vector>

#include "types/value.h"

namespace sidedb {

enum class TemplateField : uint8_t {
  kLiteral,
  kFixedFormat,
  // Numbers.
  kHour12,
  kHour24,
  kMinute,
  kSecond,
  kFraction,
  kSecondOfDay,
  kYear,
  kYearWithComma,
  kIsoYear,
  kCentury,
  kQuarter,
  kMonth,
  kWeekOfMonth,
  kWeekOfYear,
  kIsoWeek,
  kDay,
  kDayOfYear,
  kDayOfIsoYear,
  kWeekday,
  kIsoWeekday,
  kJulianDay,
  kZoneMinutes,
  // Words.
  kMeridiem,
  kEra,
  kMonthName,
  kWeekdayName,
  kRomanMonth,
  kZoneName,
  kZoneHours,
  kZoneOffset,
};

constexpr bool is_number_field(TemplateField field) {
  return field >= TemplateField::kHour12 && field < TemplateField::kMeridiem;
}

struct TemplateItem {
  TemplateField field = TemplateField::kLiteral;
  std::string text;         // one literal character, or the keyword as it was written
  int32_t width = 0;        // to which the field is padded
  bool is_filled = false;   // FM: without padding
  char ordinal_suffix = 0;  // 'T' for TH, 't' for th
  bool is_quoted = false;
};
using DatetimeTemplate = std::vector<TemplateItem>;

// From a cache of the calling thread. The result is valid until that thread's next call.
Result<const DatetimeTemplate*> parse_datetime_template(std::string_view format);

// type is timestamp, timestamptz or interval, and value is finite.
Result<std::string> format_datetime(TypeId type, const Value& value, const DatetimeTemplate& format,
                                    TimeZone time_zone);
// type is date or timestamptz.
Result<int64_t> parse_formatted_datetime(TypeId type, std::string_view text, const DatetimeTemplate& format,
                                         TimeZone time_zone);

}  // namespace sidedb
