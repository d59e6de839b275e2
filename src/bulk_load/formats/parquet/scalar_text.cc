#include "bulk_load/formats/parquet/scalar_text.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/time/civil_time.h>
#include <fmt/compile.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <chrono>
#include <cmath>

#include "types/numeric.h"

namespace sidedb {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int64_t kNanosecondsPerDay = 86'400 * kNanosecondsPerSecond;
constexpr int64_t kDaysPer400Years = 146'097;
constexpr int kNanosecondDigits = 9;
constexpr int64_t kJulianDayOf1970 = 2'440'588;
// The conversion to decimal digits takes quadratic time.
constexpr size_t kMaximumDecimalBytes = 1024;

int64_t load_integer(std::string_view bytes) {
  return bytes.size() == sizeof(int32_t) ? load_fixed<int32_t>(bytes.data()) : load_fixed<int64_t>(bytes.data());
}

Int128 load_nanoseconds(const ParquetField& field, std::string_view bytes) {
  constexpr std::array<int64_t, 4> kNanosecondsPerUnit = {kNanosecondsPerSecond, 1'000'000, 1000, 1};
  return Int128{load_integer(bytes)} * kNanosecondsPerUnit[field.scale / 3];
}

float convert_half_float(uint16_t bits) {
  const int exponent = bits >> 10 & 0x1f;
  const auto fraction = static_cast<float>(bits & 0x3ff);
  float magnitude = exponent == 0 ? std::ldexp(fraction, -24) : std::ldexp(fraction + 1024, exponent - 25);
  if (exponent == 0x1f) magnitude = fraction == 0 ? INFINITY : NAN;
  return bits >> 15 == 0 ? magnitude : -magnitude;
}

void append_float(std::string& output, std::string_view bytes, TypeId target) {
  const bool is_double = bytes.size() == sizeof(double);
  const double value = is_double                       ? load_fixed<double>(bytes.data())
                       : bytes.size() == sizeof(float) ? load_fixed<float>(bytes.data())
                                                       : convert_half_float(load_fixed<uint16_t>(bytes.data()));
  if (!std::isfinite(value)) {
    output += std::isnan(value) ? "NaN" : value < 0 ? "-Infinity" : "Infinity";
  } else if (is_integer_type(target) && value == std::trunc(value)) {
    fmt::format_to(std::back_inserter(output), "{:.0f}", value);
  } else if (is_double || target == TypeId::kDouble) {
    fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}"), value);
  } else {
    fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}"), static_cast<float>(value));
  }
}

void write_two_digits(char* output, uint32_t number) {
  output[0] = static_cast<char>('0' + number / 10);
  output[1] = static_cast<char>('0' + number % 10);
}

// A fixed-size format, for numbers below 100.
void append_three_pairs(std::string& output, uint32_t first, uint32_t second, uint32_t third, char separator) {
  char text[] = {0, 0, separator, 0, 0, separator, 0, 0};
  write_two_digits(text, first);
  write_two_digits(text + 3, second);
  write_two_digits(text + 6, third);
  output.append(text, sizeof text);
}

std::string_view view_digits(const fmt::format_int& number) { return {number.data(), number.size()}; }

void append_uuid(std::string& output, std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  constexpr std::array<uint8_t, 16> kOffsets = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};
  std::array<char, 36> text;
  text.fill('-');
  for (size_t i = 0; i < kOffsets.size(); ++i) {
    text[kOffsets[i]] = kDigits[static_cast<uint8_t>(bytes[i]) >> 4];
    text[kOffsets[i] + 1] = kDigits[bytes[i] & 0xf];
  }
  output.append(text.data(), text.size());
}

// unscaled_text is an integer.
void append_decimal(std::string& output, std::string_view unscaled_text, size_t scale, TypeId target) {
  if (unscaled_text.starts_with('-')) {
    output += '-';
    unscaled_text.remove_prefix(1);
  }
  if (unscaled_text.size() <= scale) output.append(scale + 1 - unscaled_text.size(), '0');
  output += unscaled_text;
  const size_t point_offset = output.size() - scale;
  if (is_integer_type(target) && output.find_first_not_of('0', point_offset) == std::string::npos) {
    output.resize(point_offset);
  } else if (scale > 0) {
    output.insert(point_offset, 1, '.');
  }
}

template <typename Integer>
Integer load_big_endian_integer(std::string_view bytes) {
  Integer value = (bytes.front() & 0x80) == 0 ? 0 : -1;
  for (const char byte : bytes) value = value * 256 + static_cast<uint8_t>(byte);
  return value;
}

Status append_binary_decimal(std::string& output, std::string_view bytes, size_t scale, TypeId target) {
  if (bytes.empty() || bytes.size() > kMaximumDecimalBytes) {
    return make_error(ErrorCode::kBadCopyFileFormat, "a DECIMAL has {} bytes; 1 to {} are supported", bytes.size(),
                      kMaximumDecimalBytes);
  }
  append_decimal(output,
                 bytes.size() <= sizeof(Int128) ? fmt::to_string(load_big_endian_integer<Int128>(bytes))
                                                : load_big_endian_integer<boost::multiprecision::cpp_int>(bytes).str(),
                 scale, target);
  return Ok{};
}

// The hours may exceed a day. All digits of the fraction are written, so that the input function rounds them.
void append_clock_text(std::string& output, Int128 nanoseconds) {
  if (nanoseconds < 0) output += '-';
  const Int128 magnitude = nanoseconds < 0 ? -nanoseconds : nanoseconds;
  const auto seconds = static_cast<uint64_t>(magnitude / kNanosecondsPerSecond);
  if (seconds / 3600 >= 100) output += view_digits(fmt::format_int(seconds / 3600 / 100));
  append_three_pairs(output, seconds / 3600 % 100, seconds / 60 % 60, seconds % 60, ':');
  auto fraction = static_cast<uint64_t>(magnitude - Int128{seconds} * kNanosecondsPerSecond);
  if (fraction == 0) return;
  int digit_count = kNanosecondDigits;
  for (; fraction % 10 == 0; fraction /= 10) --digit_count;
  fmt::format_to(std::back_inserter(output), FMT_COMPILE(".{:0{}}"), fraction, digit_count);
}

// nanoseconds count from 1970.
Status append_date_and_time(std::string& output, const ParquetField& field, Int128 nanoseconds, TypeId target) {
  if (target == TypeId::kDate && field.time_zone != TimeZone()) {
    if (!field.time_zone)
      return make_error(ErrorCode::kFeatureNotSupported, "the day depends on an unknown time zone in ARROW:schema");
    const auto seconds = static_cast<int64_t>(nanoseconds / kNanosecondsPerSecond);
    nanoseconds += Int128{field.time_zone->At(absl::FromUnixSeconds(seconds)).offset} * kNanosecondsPerSecond;
  }
  auto day_number = static_cast<int64_t>(nanoseconds / kNanosecondsPerDay);
  if (Int128{day_number} * kNanosecondsPerDay > nanoseconds) --day_number;
  if (day_number < field.first_certain_day.value_or(day_number)) {
    Error error = make_error(ErrorCode::kFeatureNotSupported,
                             "the value is before {}, and the file has the legacy calendar of Spark or Hive",
                             absl::FormatCivilTime(absl::CivilDay() + *field.first_certain_day));
    error.hint =
        "Write the file with spark.sql.parquet.datetimeRebaseModeInWrite and spark.sql.parquet.int96RebaseModeInWrite "
        "set to CORRECTED.";
    return error;
  }
  // The calendar repeats every 400 years, and std::chrono's years end at 32,767.
  const std::chrono::year_month_day day{std::chrono::sys_days(std::chrono::days(day_number % kDaysPer400Years))};
  const int64_t signed_year = static_cast<int>(day.year()) + day_number / kDaysPer400Years * 400;
  const int64_t year = signed_year > 0 ? signed_year : 1 - signed_year;
  if (year < 1000) output += '0';
  output += view_digits(fmt::format_int(year / 100));
  append_three_pairs(output, year % 100, static_cast<unsigned>(day.month()), static_cast<unsigned>(day.day()), '-');
  if (field.kind != ParquetKind::kDate) {
    append_clock_text(output += ' ', nanoseconds - Int128{day_number} * kNanosecondsPerDay);
    if (field.is_instant) output += "+00";
  }
  if (signed_year <= 0) output += " BC";
  return Ok{};
}

Status append_date_or_timestamp(std::string& output, const ParquetField& field, std::string_view bytes, TypeId target) {
  const bool is_date = field.kind == ParquetKind::kDate;
  const int64_t value = load_integer(bytes);
  const int64_t infinity = is_date ? INT32_MAX : INT64_MAX;
  if (field.has_infinities && (value == infinity || value == -infinity)) {
    output += value < 0 ? "-infinity" : "infinity";
    return Ok{};
  }
  return append_date_and_time(output, field,
                              is_date ? Int128{value} * kNanosecondsPerDay : load_nanoseconds(field, bytes), target);
}

}  // namespace

Status append_scalar_text(std::string& output, const ParquetField& field, std::string_view bytes, TypeId target) {
  const auto load_word = [&](size_t index) { return load_fixed<uint32_t>(bytes.data() + index * sizeof(uint32_t)); };
  // An encoding with lengths can contradict the schema.
  if (field.value_bytes != 0 && bytes.size() != field.value_bytes) {
    return make_parquet_error(fmt::format("a value has {} bytes instead of {}", bytes.size(), field.value_bytes));
  }
  switch (field.kind) {
    case ParquetKind::kBoolean:
      output += bytes.front() == 0 ? "false" : "true";
      break;
    case ParquetKind::kSigned:
      output += view_digits(fmt::format_int(load_integer(bytes)));
      break;
    case ParquetKind::kUnsigned:
      absl::StrAppend(&output, bytes.size() == sizeof(uint32_t) ? load_word(0) : load_fixed<uint64_t>(bytes.data()));
      break;
    case ParquetKind::kFloat:
      append_float(output, bytes, target);
      break;
    case ParquetKind::kIntegerDecimal:
      append_decimal(output, view_digits(fmt::format_int(load_integer(bytes))), field.scale, target);
      break;
    case ParquetKind::kBinaryDecimal:
      return append_binary_decimal(output, bytes, field.scale, target);
    case ParquetKind::kBinary:
      // Old writers store text without an annotation.
      output += target == TypeId::kBytea ? std::string_view("\\x" + absl::BytesToHexString(bytes)) : bytes;
      break;
    case ParquetKind::kUuid:
      append_uuid(output, bytes);
      break;
    case ParquetKind::kDate:
    case ParquetKind::kTimestamp:
      return append_date_or_timestamp(output, field, bytes, target);
    case ParquetKind::kInt96:
      return append_date_and_time(
          output, field,
          Int128{static_cast<int32_t>(load_word(2)) - kJulianDayOf1970} * kNanosecondsPerDay + load_integer(bytes),
          target);
    case ParquetKind::kTime:
    case ParquetKind::kDuration:
      append_clock_text(output, load_nanoseconds(field, bytes));
      break;
    case ParquetKind::kInterval:
      absl::StrAppend(&output, load_word(0), " mons ", load_word(1), " days ");
      append_clock_text(output, Int128{load_word(2)} * (kNanosecondsPerSecond / 1000));
      break;
    default:
      output += bytes;
  }
  return Ok{};
}

}  // namespace sidedb
