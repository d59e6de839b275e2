#include "types/scalar_text.h"

#include <charconv>
#include <cmath>

#include "types/input_error.h"
#include "types/text_cursor.h"
#include "types/value.h"

namespace sidedb {
namespace {

// Consumes two hexadecimal digits and stores their value.
bool read_hexadecimal_byte(TextCursor& cursor, char& byte) {
  const uint32_t high = get_digit_value(cursor.peek_character());
  const uint32_t low = get_digit_value(cursor.peek_character(1));
  if ((high | low) >= 16) return false;
  cursor.skip_characters(2);
  byte = static_cast<char>(high << 4 | low);
  return true;
}

void append_hexadecimal_byte(std::string& output, uint8_t byte) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  output.push_back(kDigits[byte >> 4]);
  output.push_back(kDigits[byte & 15]);
}

Status parse_hexadecimal_bytea(TextCursor cursor, std::string& bytes) {
  for (cursor.skip_whitespace(); !cursor.is_at_end(); cursor.skip_whitespace()) {
    bytes.push_back('\0');
    if (!read_hexadecimal_byte(cursor, bytes.back())) {
      return make_input_error(ErrorCode::kInvalidParameterValue, "invalid hexadecimal data at \"{}\"",
                              cursor.get_remaining());
    }
  }
  return Ok{};
}

Status parse_escaped_bytea(std::string_view text, std::string& bytes) {
  TextCursor cursor(text);
  while (true) {
    bytes += cursor.read_while([](char character) { return character != '\\'; });
    if (!cursor.consume_character('\\')) return Ok{};
    uint8_t byte = '\\';
    if (!cursor.consume_character('\\')) {
      const std::string_view digits = cursor.get_remaining().substr(0, 3);
      const auto [end, error] = std::from_chars(digits.begin(), digits.end(), byte, 8);
      if (error != std::errc() || end - digits.begin() != 3) return make_input_syntax_error(TypeId::kBytea, text);
      cursor.skip_characters(3);
    }
    bytes.push_back(static_cast<char>(byte));
  }
}

template <typename Float>
Result<double> parse_typed_float(TypeId type, std::string_view text) {
  std::string_view number = absl::StripAsciiWhitespace(text);
  if (number.starts_with('+') && !number.starts_with("+-")) number.remove_prefix(1);
  Float value = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
  if (error == std::errc::result_out_of_range) {
    return make_input_error(ErrorCode::kNumericValueOutOfRange,
                            "\"{}\" is out of range for type " + format_type_name(type), text);
  }
  if (error != std::errc() || end != number.end()) return make_input_syntax_error(type, text);
  return std::isnan(value) ? std::numeric_limits<double>::quiet_NaN() : double{value};
}

// True if text, in scientific notation, is exactly halfway between value and a neighbour. Such a text reads back as
// value if ties go its way, but PostgreSQL never prints it: 1e23 is 9.999999999999999e+22.
template <typename Float>
bool is_rounding_tie(std::string_view text, Float value) {
  for (const Float direction : {Float{0}, value * 2}) {
    const long double midpoint = (static_cast<long double>(value) + std::nextafter(value, direction)) / 2;
    const Result<Numeric> exact_midpoint = Numeric::parse_text(fmt::format("{:.1f}", midpoint));
    if (exact_midpoint && *exact_midpoint == *Numeric::parse_text(text)) return true;
  }
  return false;
}

template <typename Float>
void append_finite_float(std::string& output, Float value, int extra_float_digits) {
  constexpr int kDigitCount = std::numeric_limits<Float>::digits10;
  std::array<char, 32> buffer{};
  std::to_chars_result result{};
  if (extra_float_digits <= 0) {
    result = std::to_chars(buffer.begin(), buffer.end(), value, std::chars_format::general,
                           std::max(kDigitCount + extra_float_digits, 1));
  } else {
    const Float magnitude = std::abs(value);
    const bool is_fixed = magnitude == 0 || (magnitude >= static_cast<Float>(1e-4) &&
                                             magnitude < static_cast<Float>(get_power_of_ten(kDigitCount)));
    result = std::to_chars(buffer.begin(), buffer.end(), value,
                           is_fixed ? std::chars_format::fixed : std::chars_format::scientific);
    // Below 2^digits, a midpoint has a fraction, and so more digits than the shortest text.
    while (magnitude >= static_cast<Float>(uint64_t{1} << std::numeric_limits<Float>::digits) &&
           is_rounding_tie({buffer.data(), result.ptr}, value)) {
      const auto digit_count =
          std::count_if(buffer.data(), std::find(buffer.data(), result.ptr, 'e'), absl::ascii_isdigit);
      result = std::to_chars(buffer.begin(), buffer.end(), value, std::chars_format::scientific,
                             static_cast<int>(digit_count));
    }
  }
  output.append(buffer.data(), result.ptr);
}

}  // namespace

Result<bool> parse_boolean(std::string_view text) {
  if (text == "t" || text == "f") return text == "t";
  static constexpr auto kWords = std::to_array<std::pair<std::string_view, bool>>({{"false", false},
                                                                                   {"true", true},
                                                                                   {"0", false},
                                                                                   {"1", true},
                                                                                   {"no", false},
                                                                                   {"yes", true},
                                                                                   {"off", false},
                                                                                   {"on", true}});
  const std::string_view prefix = absl::StripAsciiWhitespace(text);
  if (!prefix.empty() && prefix != "o" && prefix != "O") {
    for (const auto& [word, value] : kWords) {
      if (absl::StartsWithIgnoreCase(word, prefix)) return value;
    }
  }
  return make_input_syntax_error(TypeId::kBoolean, text);
}

Result<int64_t> parse_integer(TypeId type, std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && is_in_integer_range(type, value)) [[likely]]
    return value;

  constexpr Int128 kSaturatedMagnitude = Int128{1} << 64;
  TextCursor cursor(absl::StripAsciiWhitespace(text));
  const int sign = cursor.consume_sign() ? -1 : 1;
  const uint32_t base = cursor.read_base_prefix();
  Int128 magnitude = 0;
  const size_t digit_count = cursor.read_separated_digits(
      base, [&](uint32_t digit) { magnitude = std::min(magnitude * base + digit, kSaturatedMagnitude); });
  // PostgreSQL stops at a digit that follows an overflow, and then never sees the rest of the text.
  const bool overflows_before_last_digit = !is_in_integer_range(type, -(magnitude / base * base));
  if (digit_count == 0 || (!cursor.is_at_end() && !overflows_before_last_digit))
    return make_input_syntax_error(type, text);
  if (!is_in_integer_range(type, sign * magnitude)) {
    return make_input_error(ErrorCode::kNumericValueOutOfRange,
                            "value \"{}\" is out of range for type " + format_type_name(type), text);
  }
  return static_cast<int64_t>(sign * magnitude);
}

Result<double> parse_float(TypeId type, std::string_view text) {
  return type == TypeId::kReal ? parse_typed_float<float>(type, text) : parse_typed_float<double>(type, text);
}

Status parse_uuid(std::string_view text, std::string& bytes) {
  std::array<char, kUuidBytes> uuid{};
  TextCursor cursor(text);
  const bool has_braces = cursor.consume_character('{');
  for (size_t i = 0; i < kUuidBytes; i += 2) {
    if (i > 0) cursor.consume_character('-');
    if (!read_hexadecimal_byte(cursor, uuid[i]) || !read_hexadecimal_byte(cursor, uuid[i + 1]))
      return make_input_syntax_error(TypeId::kUuid, text);
  }
  if (cursor.get_remaining() != (has_braces ? "}" : "")) return make_input_syntax_error(TypeId::kUuid, text);
  bytes.assign(uuid.data(), uuid.size());
  return Ok{};
}

Status parse_bytea(std::string_view text, std::string& bytes) {
  bytes.clear();
  TextCursor cursor(text);
  SIDEDB_TRY(cursor.consume_prefix("\\x") ? parse_hexadecimal_bytea(cursor, bytes) : parse_escaped_bytea(text, bytes));
  return check_value_size(bytes.size());
}

void append_float(std::string& output, TypeId type, double value, int extra_float_digits) {
  if (std::isnan(value)) {
    output += "NaN";
  } else if (std::isinf(value)) {
    output += value > 0 ? "Infinity" : "-Infinity";
  } else if (type == TypeId::kReal) {
    append_finite_float(output, static_cast<float>(value), extra_float_digits);
  } else {
    append_finite_float(output, value, extra_float_digits);
  }
}

void append_uuid(std::string& output, std::string_view bytes) {
  for (size_t i = 0; i < bytes.size(); ++i) {
    if (i == 4 || i == 6 || i == 8 || i == 10) output.push_back('-');
    append_hexadecimal_byte(output, bytes[i]);
  }
}

void append_bytea(std::string& output, std::string_view bytes) {
  output += "\\x";
  for (const char byte : bytes) append_hexadecimal_byte(output, byte);
}

}  // namespace sidedb
