#include "bulk_load/input/value_spelling.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <climits>
#include <ctime>

#include "bulk_load/input/input_errors.h"
#include "types/array_format.h"
#include "types/datetime.h"
#include "types/datetime_text.h"
#include "types/text_format.h"
#include "types/time_zone_names.h"

namespace sidedb {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr int kUnsetField = INT_MIN;
constexpr int kBaseYear = 1900;
// strptime() takes any number of digits for %Y, and would read 01/02/24 as a day of the first century.
constexpr int kMinimumYear = 1000;

size_t count_leading_digits(std::string_view text) { return std::min(text.find_first_not_of(kDigits), text.size()); }

// format without the flags, widths and modifiers of its directives, and without literal percent signs.
std::string normalize_directives(std::string_view format) {
  std::string normalized = absl::StrReplaceAll(format, {{"%%", ""}});
  for (size_t offset = normalized.find('%'); offset != std::string::npos; offset = normalized.find('%', offset + 1)) {
    normalized.erase(offset + 1, normalized.find_first_not_of("_-^#0123456789EO", offset + 1) - offset - 1);
  }
  return normalized;
}

size_t count_directives(std::string_view format, std::string_view letters) {
  const std::string normalized = normalize_directives(format);
  size_t count = 0;
  for (size_t i = 1; i < normalized.size(); ++i)
    count += normalized[i - 1] == '%' && absl::StrContains(letters, normalized[i]);
  return count;
}

bool has_directive(std::string_view format, std::string_view letters) { return count_directives(format, letters) > 0; }

// The lengths of text's digit sequences that are longer than a day, a month or a part of a time.
std::vector<size_t> list_long_number_lengths(std::string_view text) {
  std::vector<size_t> lengths;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const size_t length = count_leading_digits(text.substr(offset));
    if (length > 2) lengths.push_back(length);
    offset += length;
  }
  return lengths;
}

// strptime() accepts missing leading zeros even between fields without a separator, and reads 240115 as %Y%m%d.
bool has_full_width_fields(const std::string& format, const std::tm& fields, std::string_view text) {
  std::array<char, 256> buffer;
  const std::string format_without_zone = absl::StrReplaceAll(format, {{"%z", ""}, {"%e", "%d"}, {"%-", "%"}});
  const size_t size = strftime(buffer.data(), buffer.size(), format_without_zone.c_str(), &fields);
  const std::vector<size_t> expected_lengths = list_long_number_lengths({buffer.data(), size});
  return std::ranges::mismatch(expected_lengths, list_long_number_lengths(text)).in1 == expected_lengths.end();
}

// Whether the input function could take a part of a time in suffix for a zone offset or a fraction of a second.
bool is_suffix_ambiguous(std::string_view format, std::string_view prefix, std::string_view suffix) {
  const size_t digit_offset = suffix.find_first_of(kDigits);
  if (digit_offset == std::string_view::npos || has_directive(format, "STXrc")) return false;
  const std::string_view separator = suffix.substr(0, digit_offset);
  if (separator == " -" && has_directive(format, "M")) return false;
  return separator.ends_with('.') || (absl::StrContains(separator, '-') && !absl::StrContains(prefix, ':'));
}

// A time zone in the literal text of a format, which strptime() matches but does not apply.
struct LiteralZone {
  enum class Kind : uint8_t {
    kOffset,
    kUtcName,
    kAmbiguous,  // a name such as CST, or a number that may be a part of the time, as in %F-12
  };
  Kind kind;
  std::string text;
  NamedTimeZone zone;
};

// The length of the directive, signed number, word or other character at the start of a normalized format.
size_t get_token_length(std::string_view format) {
  const auto count_while = [&](auto predicate) -> size_t {
    return std::find_if_not(format.begin() + 1, format.end(), predicate) - format.begin();
  };
  if (format[0] == '%') return 2;
  if (format[0] == '+' || format[0] == '-')
    return count_while([](char character) { return absl::ascii_isdigit(character) || character == ':'; });
  if (!absl::ascii_isalpha(format[0])) return 1;
  const size_t letter_count = count_while(absl::ascii_isalpha);
  const std::string_view rest = format.substr(letter_count);
  if (rest.size() < 2 || rest[0] != '/' || !absl::ascii_isalpha(rest[1])) return letter_count;
  return count_while(
      [](char character) { return absl::ascii_isalnum(character) || absl::StrContains("/_+-", character); });
}

// prefix and suffix are the parts of the normalized format around token.
std::optional<LiteralZone> parse_literal_zone(std::string_view prefix, const std::string& token,
                                              std::string_view suffix) {
  using enum LiteralZone::Kind;
  // In UTC+5.5 and UTC + 05:30, token is only the start of the zone.
  const bool is_complete = std::ranges::none_of(suffix.substr(0, suffix.find('%')), absl::ascii_isdigit);
  if (absl::ascii_isalpha(token[0])) {
    // Between fields, "z" and "est" are words of other languages.
    if (absl::ascii_islower(token[0]) && absl::StrContains(suffix, '%')) return std::nullopt;
    const Result<NamedTimeZone> zone = resolve_time_zone(token);
    if (!zone) return std::nullopt;
    constexpr std::array<std::string_view, 5> kUtcNames = {"Z", "UTC", "GMT", "ETC/UTC", "ETC/GMT"};
    const bool is_utc = std::ranges::count(kUtcNames, absl::AsciiStrToUpper(token)) > 0;
    return LiteralZone{is_utc && is_complete ? kUtcName : kAmbiguous, token, *zone};
  }
  if ((token[0] != '+' && token[0] != '-') || token.size() == 1 || suffix.starts_with('%')) return std::nullopt;
  if (token == "-000") return std::nullopt;  // milliseconds
  // Timestamps count from this time in UTC.
  const Result<int64_t> epoch = parse_datetime(TypeId::kTimestampTz, "2000-01-01 00:00 " + token, TimeZone());
  if (!epoch) return std::nullopt;
  const bool is_offset = token[0] == '+' || prefix.ends_with("UTC") || prefix.ends_with("GMT") ||
                         has_directive(prefix, "RTXrc") || absl::StrContains(prefix, ":%M") ||
                         absl::StrContains(prefix, ":00") ||
                         (has_directive(prefix, "M") && token.size() >= std::string_view("-0500").size());
  if (!is_offset && *epoch == 0) return std::nullopt;
  return LiteralZone{
      is_offset && is_complete ? kOffset : kAmbiguous, token, {absl::FixedTimeZone(-*epoch / kMicrosecondsPerSecond)}};
}

// The result is valid until the thread's next call.
const std::vector<LiteralZone>& list_literal_zones(const std::string& format) {
  thread_local std::string cached_format;
  thread_local std::vector<LiteralZone> zones;
  if (format == cached_format) return zones;
  cached_format = format;
  zones.clear();
  if (has_directive(format, "z")) return zones;
  const std::string normalized = normalize_directives(format);
  const std::string_view view = normalized;
  for (size_t offset = 0, length = 0; offset < view.size(); offset += length) {
    length = get_token_length(view.substr(offset));
    const std::optional<LiteralZone> zone = parse_literal_zone(
        view.substr(0, offset), normalized.substr(offset, length), absl::ClippedSubstr(view, offset + length));
    if (zone) zones.push_back(*zone);
  }
  // In GMT+0900 and +0900 JST, the name only describes the offset.
  if (std::ranges::count(zones, LiteralZone::Kind::kOffset, &LiteralZone::kind) > 0)
    std::erase_if(zones, [](const LiteralZone& zone) { return zone.kind != LiteralZone::Kind::kOffset; });
  return zones;
}

// Fails unless the timestamptz text, whose default zone is time_zone_name, denotes a time in literal's zone.
Status check_literal_zone(const LiteralZone& literal, const std::string& time_zone_name, const std::string& text) {
  SIDEDB_ASSIGN(const TimeZone time_zone, load_time_zone_or_utc(time_zone_name));
  SIDEDB_ASSIGN(const int64_t timestamptz, parse_datetime(TypeId::kTimestampTz, text, time_zone));
  SIDEDB_ASSIGN(const int64_t local_time, parse_datetime(TypeId::kTimestamp, text, time_zone));
  SIDEDB_ASSIGN(const int64_t expected_timestamptz, literal.zone.convert_local_to_utc(local_time));
  const absl::Time time = absl::FromUnixMicros(kUnixEpochOffsetMicroseconds) + absl::Microseconds(timestamptz);
  if (timestamptz == expected_timestamptz || absl::EqualsIgnoreCase(time_zone.At(time).zone_abbr, literal.text))
    return Ok{};
  return make_error(ErrorCode::kInvalidDatetimeFormat,
                    "{:?} in --date-format may be a time zone, but the value would be read in another one; leave it "
                    "out of the format, or pass a --time-zone that agrees with it",
                    literal.text);
}

// Appends the literal zone of format to the rewritten timestamptz text, or else checks that text agrees with it. The
// last suffix_size bytes of text are those that format has not matched.
Status apply_literal_zones(const std::string& format, const std::string& time_zone_name, size_t suffix_size,
                           std::string& text) {
  std::span<const LiteralZone> zones = list_literal_zones(format);
  if (zones.empty()) return Ok{};
  const std::string_view suffix = absl::StripAsciiWhitespace(std::string_view(text).substr(text.size() - suffix_size));
  // In GMT+0200, the offset that follows applies.
  if (zones[0].kind == LiteralZone::Kind::kUtcName && (suffix.starts_with('+') || suffix.starts_with('-'))) return Ok{};
  if (zones[0].kind != LiteralZone::Kind::kAmbiguous && suffix.empty()) {
    text += " " + zones[0].text;
    zones = zones.subspan(1);
  }
  for (const LiteralZone& zone : zones) SIDEDB_TRY(check_literal_zone(zone, time_zone_name, text));
  return Ok{};
}

// The parts of a value, other than a zone, that a format has as literal text. strptime() matches and then ignores them.
struct LiteralFields {
  bool has_era = false;             // BC
  bool has_century = false;         // as in 19%y
  bool has_time = false;            // a number other than zero, as in %F 23:59:59
  bool has_time_or_offset = false;  // as in %F-12
  bool has_am = false;
  bool has_pm = false;
};

LiteralFields find_literal_fields(const std::string& format) {
  // This is midnight, which a format without a time means anyway.
  const std::string normalized =
      absl::StrReplaceAll(normalize_directives(format), {{"12:00:00 AM", ""}, {"12:00 AM", ""}});
  const std::string_view view = normalized;
  LiteralFields fields;
  std::string words;
  for (size_t offset = 0, length = 0; offset < view.size(); offset += length) {
    length = get_token_length(view.substr(offset));
    const std::string token = normalized.substr(offset, length);
    const std::string_view suffix = absl::ClippedSubstr(view, offset + length);
    if (absl::ascii_isalpha(token[0])) {
      words += absl::AsciiStrToLower(token) + ' ';
    } else if (token.find_first_of("123456789") == std::string::npos) {
      continue;
    } else if (suffix.substr(count_leading_digits(suffix)).starts_with("%y")) {
      fields.has_century = true;
    } else if (const std::optional<LiteralZone> zone = parse_literal_zone(view.substr(0, offset), token, suffix)) {
      fields.has_time_or_offset |= zone->kind == LiteralZone::Kind::kAmbiguous;
    } else {
      fields.has_time = true;
    }
  }
  const std::string text = fmt::format(" {}{}", words, normalized);
  const auto has_any = [&](std::initializer_list<std::string_view> spellings) {
    return std::ranges::any_of(spellings, [&](std::string_view spelling) { return absl::StrContains(text, spelling); });
  };
  fields.has_era = has_any({" bc ", " b c ", " bce "});
  fields.has_am = has_any({" am ", " a m ", "午前", "上午", "오전"});
  fields.has_pm = has_any({" pm ", " p ", "午後", "下午", "오후"});
  return fields;
}

// Fails if the rewritten text of type would differ with the literal fields of format applied.
Status check_literal_fields(const std::string& format, TypeId type, std::string_view original_text,
                            const std::string& text) {
  thread_local std::string cached_format;
  thread_local LiteralFields fields;
  if (format != cached_format) {
    cached_format = format;
    fields = find_literal_fields(format);
  }
  const auto make_literal_error = [&](std::string_view literal, std::string_view remedy) {
    return make_error(ErrorCode::kInvalidDatetimeFormat, "the literal {} in --date-format {:?} would be ignored; {}",
                      literal, format, remedy);
  };
  if (fields.has_era) return make_literal_error("BC", "leave it out of the format");
  if (fields.has_century && !absl::StrContains(original_text, text.substr(0, text.find('-')))) {
    return make_literal_error("century", "write the year as %Y");
  }
  if (type == TypeId::kDate) return Ok{};
  if (fields.has_time || (fields.has_time_or_offset && type != TypeId::kTimestampTz)) {
    return make_literal_error("number", "write the time as %H, %M and %S, or leave it out of the format");
  }
  if (!fields.has_am && !fields.has_pm) return Ok{};
  SIDEDB_ASSIGN(const int64_t timestamp, parse_datetime(TypeId::kTimestamp, text, TimeZone()));
  const int hour = absl::ToCivilHour(absl::FromUnixMicros(timestamp), absl::UTCTimeZone()).hour();
  if ((fields.has_am && hour == 12) || (fields.has_pm && hour < 12)) {
    return make_literal_error("AM or PM", "write it as %p, and the hour as %I");
  }
  return Ok{};
}

struct DateMatch {
  const std::string* format = nullptr;
  size_t size = 0;  // of the prefix that format matches
  std::string iso_text;
};

std::optional<DateMatch> match_date_format(const std::string& format, const std::string& text) {
  std::tm fields{.tm_hour = kUnsetField, .tm_gmtoff = kUnsetField};
  const char* const end = strptime(text.c_str(), format.c_str(), &fields);
  if (end == nullptr || absl::ascii_isdigit(*end) || fields.tm_year + kBaseYear < kMinimumYear ||
      !has_full_width_fields(format, fields, {text.c_str(), end})) {
    return std::nullopt;
  }
  std::string iso_text = fmt::format("{}-{:02}-{:02}", fields.tm_year + kBaseYear, fields.tm_mon + 1, fields.tm_mday);
  if (fields.tm_hour != kUnsetField) iso_text += fmt::format(" {}:{}:{}", fields.tm_hour, fields.tm_min, fields.tm_sec);
  if (fields.tm_gmtoff != kUnsetField) {
    const int64_t minutes = std::abs(fields.tm_gmtoff) / 60;
    iso_text += fmt::format(" {}{}:{}", fields.tm_gmtoff < 0 ? '-' : '+', minutes / 60, minutes % 60);
  }
  return DateMatch{&format, static_cast<size_t>(end - text.c_str()), std::move(iso_text)};
}

// Whether text, which no format matches, is a word such as "infinity", or an ISO date that cannot be meant otherwise.
bool is_standard_date(std::span<const std::string> formats, std::string_view text) {
  constexpr size_t kYearDigits = 4;
  constexpr size_t kDateDigits = 8;
  text = absl::StripLeadingAsciiWhitespace(text);
  const size_t digit_count = count_leading_digits(text);
  if (digit_count != kYearDigits && digit_count < kDateDigits) return std::ranges::none_of(text, absl::ascii_isdigit);
  const std::string year = fmt::format("%Y{}", text.substr(kYearDigits, digit_count == kYearDigits ? 1 : 0));
  return std::ranges::none_of(formats, [&](const std::string& format) {
    const std::string normalized = normalize_directives(format);
    return normalized.starts_with(year + "%d") || normalized.starts_with(year + "%e");
  });
}

// Rewrites the longest prefix of text that a format matches in ISO form. The rest, such as a time, stays as it is.
Status rewrite_datetime(const ValueFormat& value_format, TypeId type, std::string& text) {
  const std::vector<std::string>& formats = value_format.date_formats;
  const auto make_mismatch_error = [](const std::string& format) {
    return make_error(ErrorCode::kInvalidDatetimeFormat, "it does not match --date-format {:?}", format);
  };
  std::vector<DateMatch> matches;
  for (const std::string& format : formats) {
    if (std::optional<DateMatch> match = match_date_format(format, text)) matches.push_back(*std::move(match));
  }
  if (matches.empty()) return is_standard_date(formats, text) ? Status(Ok{}) : make_mismatch_error(formats.front());
  const DateMatch& longest = *std::ranges::max_element(matches, {}, &DateMatch::size);
  for (const DateMatch& match : matches) {
    if (match.size < longest.size || match.iso_text == longest.iso_text) continue;
    return make_error(ErrorCode::kInvalidDatetimeFormat, "it is {} by --date-format {:?}, but {} by {:?}",
                      longest.iso_text, *longest.format, match.iso_text, *match.format);
  }
  const std::string_view view = text;
  if (is_suffix_ambiguous(*longest.format, view.substr(0, longest.size), view.substr(longest.size))) {
    return make_mismatch_error(*longest.format);
  }
  const size_t suffix_size = text.size() - longest.size;
  const std::string original_text = std::exchange(text, longest.iso_text + text.substr(longest.size));
  if (type == TypeId::kTimestampTz) {
    SIDEDB_TRY(apply_literal_zones(*longest.format, value_format.time_zone, suffix_size, text));
  }
  return check_literal_fields(*longest.format, type, original_text, text);
}

// ISO 8601-2 negates a whole duration with a sign, as in -PT90S. The input function accepts signs only inside it.
Status rewrite_signed_duration(std::string& text) {
  if (!text.starts_with("-P")) return Ok{};
  SIDEDB_ASSIGN(const Value magnitude, parse_text_value(TypeId::kInterval, std::string_view(text).substr(1)));
  text = format_value(TypeId::kInterval, magnitude) + " ago";
  return Ok{};
}

Status rewrite_binary(BinaryFormat format, std::string& text) {
  if (format == BinaryFormat::kHex) {
    const bool has_prefix = absl::StartsWithIgnoreCase(text, "0x") || text.starts_with("\\x");
    text.replace(0, has_prefix ? 2 : 0, "\\x");
    return Ok{};
  }
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes) && !absl::WebSafeBase64Unescape(text, &bytes))
    return make_error(ErrorCode::kInvalidTextRepresentation, "it does not match --binary-format base64");
  text = "\\x" + absl::BytesToHexString(bytes);
  return Ok{};
}

Status rewrite_scalar(const ValueFormat& value_format, TypeId type, std::string& text) {
  if (is_datetime_type(type)) return rewrite_datetime(value_format, type, text);
  if (type == TypeId::kBytea) return rewrite_binary(value_format.binary_format, text);
  if (type == TypeId::kInterval) return rewrite_signed_duration(text);
  if (absl::StrContains(text, '.')) {
    return make_error(ErrorCode::kInvalidTextRepresentation, "with --decimal-comma, a number cannot have a point");
  }
  std::ranges::replace(text, ',', '.');
  return Ok{};
}

Status rewrite_array(const ValueFormat& value_format, TypeId element_type, std::string& text) {
  SIDEDB_ASSIGN(const Value array, parse_text_array(TypeId::kTextArray, text, TimeZone()));
  ArrayReader reader(array.get_string());
  ArrayBuilder builder;
  while (!reader.is_at_end()) {
    const Cell cell = reader.read_cell();
    std::string element(cell.bytes);
    if (cell.kind == CellKind::kBytes) SIDEDB_TRY(rewrite_scalar(value_format, element_type, element));
    builder.append_cell({cell.kind, 0, element});
  }
  SIDEDB_ASSIGN(const Value rewritten, builder.build_array(reader.get_dimensions()));
  text.clear();
  append_text_array(text, TypeId::kTextArray, rewritten.get_string(), {});
  return Ok{};
}

}  // namespace

Result<TimeZone> load_time_zone_or_utc(std::string_view name) {
  return name.empty() ? TimeZone() : load_time_zone(name);
}

Status check_value_format(const ValueFormat& format) {
  // The name is a part of a log record.
  if (constexpr size_t kMaximumZoneBytes = 255; format.time_zone.size() > kMaximumZoneBytes) {
    return make_error(ErrorCode::kInvalidParameterValue, "the name of the time zone exceeds {} bytes",
                      kMaximumZoneBytes);
  }
  SIDEDB_TRY(load_time_zone_or_utc(format.time_zone));
  for (const std::string& date_format : format.date_formats) {
    const bool has_date =
        has_directive(date_format, "FD") ||
        (has_directive(date_format, "Yy") && has_directive(date_format, "mbB") && has_directive(date_format, "de"));
    if (!has_date) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "--date-format {:?} lacks a year, a month or a day; an example is %d/%m/%Y", date_format);
    }
    // strptime() keeps the last value of a repeated field, and %s sets all fields.
    for (const std::string_view letters : {"YyFDs", "mbBhFD", "deFD", "HIklRT", "MRT", "ST"}) {
      if (count_directives(date_format, letters) <= 1) continue;
      return make_error(ErrorCode::kInvalidParameterValue,
                        "--date-format {:?} sets a field twice; minutes are %M, and seconds %S", date_format);
    }
    if (has_directive(date_format, "MS") && !has_directive(date_format, "HIklRTXrc")) {
      return make_error(ErrorCode::kInvalidParameterValue, "--date-format {:?} has minutes or seconds, but no hour",
                        date_format);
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
  if (is_array_type(type)) type = get_element_type(type);
  if (is_datetime_type(type)) return !format.date_formats.empty();
  if (type == TypeId::kBytea) return format.binary_format != BinaryFormat::kStandard;
  return format.has_decimal_comma && is_number_type(type) && !is_integer_type(type);
}

Status rewrite_spelling(const ValueFormat& format, TypeId type, std::string_view text, std::string& output) {
  output = text;
  return is_array_type(type) ? rewrite_array(format, get_element_type(type), output)
                             : rewrite_scalar(format, type, output);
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
