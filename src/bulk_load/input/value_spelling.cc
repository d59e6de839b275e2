#include "bulk_load/input/value_spelling.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <climits>
#include <ctime>

#include "bulk_load/input/input_errors.h"
#include "types/datetime.h"

namespace sidedb {
namespace {

constexpr int kUnsetField = INT_MIN;
constexpr int kBaseYear = 1900;
// strptime() takes any number of digits for %Y, and would read 01/02/24 as a day of the first century.
constexpr int kMinimumYear = 1000;

bool has_directive(std::string_view format, std::string_view letters) {
  return std::ranges::any_of(letters, [&](char letter) { return absl::StrContains(format, std::string{'%', letter}); });
}

// If format matches the start of text, rewrites that part in ISO form. The rest, such as a time, stays as it is.
bool rewrite_date(const std::string& format, std::string& text) {
  std::tm fields{.tm_hour = kUnsetField, .tm_gmtoff = kUnsetField};
  const char* const end = strptime(text.c_str(), format.c_str(), &fields);
  if (end == nullptr || absl::ascii_isdigit(*end) || fields.tm_year + kBaseYear < kMinimumYear) return false;
  std::string iso_text = fmt::format("{}-{:02}-{:02}", fields.tm_year + kBaseYear, fields.tm_mon + 1, fields.tm_mday);
  if (fields.tm_hour != kUnsetField) iso_text += fmt::format(" {}:{}:{}", fields.tm_hour, fields.tm_min, fields.tm_sec);
  if (fields.tm_gmtoff != kUnsetField) {
    const int64_t minutes = std::abs(fields.tm_gmtoff) / 60;
    iso_text += fmt::format(" {}{}:{}", fields.tm_gmtoff < 0 ? '-' : '+', minutes / 60, minutes % 60);
  }
  text.replace(0, end - text.c_str(), iso_text);
  return true;
}

Status rewrite_datetime(const ValueFormat& value_format, std::string& text) {
  const std::vector<std::string>& formats = value_format.date_formats;
  if (std::ranges::any_of(formats, [&](const std::string& format) { return rewrite_date(format, text); })) return Ok{};
  // Other columns may have ISO dates, which cannot be taken for a declared format unless that starts with the year too.
  const std::string_view start = absl::StripLeadingAsciiWhitespace(text).substr(0, 4);
  const bool starts_with_year = std::ranges::all_of(start, absl::ascii_isdigit);
  const auto has_day_after_year = [](const std::string& format) {
    return format.starts_with("%Y") && format.find("%d") < format.find("%m");
  };
  if (starts_with_year ? std::ranges::none_of(formats, has_day_after_year)
                       : std::ranges::none_of(text, absl::ascii_isdigit)) {
    return Ok{};
  }
  return make_error(ErrorCode::kInvalidDatetimeFormat, "it does not match --date-format {:?}", formats.front());
}

}  // namespace

Status check_value_format(const ValueFormat& format) {
  if (!format.time_zone.empty()) SIDEDB_TRY(load_time_zone(format.time_zone));
  for (const std::string& date_format : format.date_formats) {
    const bool has_date =
        has_directive(date_format, "FD") ||
        (has_directive(date_format, "Yy") && has_directive(date_format, "mbB") && has_directive(date_format, "de"));
    if (!has_date) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "--date-format {:?} lacks a year, a month or a day; an example is %d/%m/%Y", date_format);
    }
    // strptime() would read these and then ignore them.
    if (has_directive(date_format, "Z") || has_directive(date_format, "p") != has_directive(date_format, "Il")) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "--date-format {:?} has %Z, or only one of %I and %p; a time and a zone that follow the date "
                        "need no format",
                        date_format);
    }
  }
  return Ok{};
}

bool has_declared_spelling(const ValueFormat& format, TypeId type) {
  if (is_datetime_type(type)) return !format.date_formats.empty();
  return format.has_decimal_comma && is_number_type(type) && !is_integer_type(type);
}

Status rewrite_spelling(const ValueFormat& format, TypeId type, std::string_view text, std::string& output) {
  output = text;
  if (is_datetime_type(type)) return rewrite_datetime(format, output);
  if (absl::StrContains(text, '.')) {
    return make_error(ErrorCode::kInvalidTextRepresentation, "with --decimal-comma, a number cannot have a point");
  }
  std::ranges::replace(output, ',', '.');
  return Ok{};
}

std::string suggest_option(TypeId type, std::string_view text, ErrorCode code) {
  if (code == ErrorCode::kCharacterNotInRepertoire && !absl::StrContains(text, '\0')) return std::string(kEncodingHint);
  if (is_string_type(type)) return "";
  if (text.empty()) return "If a quoted empty field stands for NULL, pass --force-null.";
  if (std::ranges::none_of(text, absl::ascii_isdigit)) return "If this value stands for NULL, pass it to --null.";
  if (is_datetime_type(type)) return "Declare other spellings of dates, as in --date-format %d/%m/%Y or %m/%d/%Y.";
  if (is_number_type(type) && absl::StrContains(text, ',')) {
    return "If the comma is a decimal separator, pass --decimal-comma. Thousands separators are not accepted.";
  }
  return "";
}

}  // namespace sidedb
