// The text form of Numeric.
#include "types/input_error.h"
#include "types/interruptible_printing.h"
#include "types/numeric_access.h"
#include "types/text_cursor.h"

namespace sidedb {
namespace {

using Access = NumericAccess;

// The syntax of a finite number.
struct NumberLiteral {
  bool is_negative = false;
  uint32_t base = 10;
  size_t digit_count = 0;
  int64_t scale = 0;  // negative if the exponent exceeds the number of fractional digits
};

// Passes every digit of the coefficient, with its base, to add_digit. nullopt for a syntax error.
std::optional<NumberLiteral> scan_number(std::string_view text, auto add_digit) {
  constexpr int64_t kSaturatedExponent = int64_t{1} << 31;
  TextCursor cursor(text);
  NumberLiteral literal{.is_negative = cursor.consume_sign(), .base = cursor.read_base_prefix()};
  const auto read_coefficient_digits = [&] {
    return cursor.read_separated_digits(literal.base, [&](uint32_t digit) { add_digit(digit, literal.base); });
  };
  literal.digit_count = read_coefficient_digits();
  if (literal.base == 10 && cursor.consume_character('.')) literal.scale = read_coefficient_digits();
  literal.digit_count += literal.scale;
  if (literal.base == 10 && (cursor.consume_character('e') || cursor.consume_character('E'))) {
    const bool is_negative = cursor.consume_sign();
    int64_t exponent = 0;
    const auto add_exponent_digit = [&](uint32_t digit) {
      exponent = std::min(exponent * 10 + digit, kSaturatedExponent);
    };
    if (cursor.read_separated_digits(10, add_exponent_digit) == 0) return std::nullopt;
    literal.scale += is_negative ? exponent : -exponent;
  }
  if (literal.digit_count == 0 || !cursor.is_at_end()) return std::nullopt;
  return literal;
}

[[gnu::noinline]] Result<Numeric> parse_large_number(std::string_view text, const NumberLiteral& literal) {
  constexpr size_t kMaximumBitCount = 4 * (Access::kMaximumIntegerDigits + Access::kMaximumScale);
  constexpr uint64_t kChunkFactorLimit = uint64_t{1} << 59;
  // Digits are collected in a machine word, so that the quadratic part runs once per word.
  LargeInteger coefficient;
  uint64_t chunk = 0;
  uint64_t chunk_factor = 1;
  bool has_overflowed = false;
  scan_number(text, [&](uint32_t digit, uint32_t base) {
    if (chunk_factor >= kChunkFactorLimit) {
      if (!has_overflowed) coefficient = coefficient * chunk_factor + chunk;
      has_overflowed = coefficient != 0 && msb(coefficient) > kMaximumBitCount;
      chunk = 0;
      chunk_factor = 1;
    }
    chunk = chunk * base + digit;
    chunk_factor *= base;
  });
  coefficient = coefficient * chunk_factor + chunk;
  if (has_overflowed || literal.scale > Access::kMaximumScale) return Access::make_overflow_error();
  if (literal.scale < 0 && coefficient != 0) {
    if (-literal.scale > Access::kMaximumIntegerDigits) return Access::make_overflow_error();
    coefficient *= Access::compute_power_of_ten(-literal.scale);
  }
  return Access::make_checked_numeric(literal.is_negative ? -coefficient : coefficient,
                                      std::max<int64_t>(literal.scale, 0));
}

[[gnu::noinline]] Result<Numeric> parse_special_value(std::string_view text) {
  TextCursor cursor(absl::StripAsciiWhitespace(text));
  if (absl::EqualsIgnoreCase(cursor.get_remaining(), "nan")) return Numeric::make_nan();
  cursor.consume_sign();
  if (absl::EqualsIgnoreCase(cursor.get_remaining(), "infinity") ||
      absl::EqualsIgnoreCase(cursor.get_remaining(), "inf")) {
    return make_error(ErrorCode::kFeatureNotSupported, "infinite numeric values are not supported");
  }
  return make_input_syntax_error(TypeId::kNumeric, text);
}

void append_absolute_coefficient(std::string& output, const Numeric& number) {
  if (const auto coefficient = Access::get_small_coefficient(number, number.get_scale())) {
    const Int128 magnitude = *coefficient < 0 ? -*coefficient : *coefficient;
    constexpr int32_t kWordDigits = 19;
    const auto high = magnitude <= UINT64_MAX ? 0 : static_cast<uint64_t>(magnitude / get_power_of_ten(kWordDigits));
    const fmt::format_int low_digits(static_cast<uint64_t>(magnitude - high * get_power_of_ten(kWordDigits)));
    if (high != 0) {
      const fmt::format_int high_digits(high);
      output.append(high_digits.data(), high_digits.size()).append(kWordDigits - low_digits.size(), '0');
    }
    output.append(low_digits.data(), low_digits.size());
  } else {
    output += abs(Access::get_large_coefficient(number, number.get_scale())).str();
  }
}

}  // namespace

[[gnu::flatten]] Result<Numeric> Numeric::parse_text(std::string_view text) {
  constexpr size_t kMaximumWordDigits = 19;
  const std::string_view stripped_text = absl::StripAsciiWhitespace(text);
  uint64_t magnitude = 0;
  const auto literal =
      scan_number(stripped_text, [&](uint32_t digit, uint32_t base) { magnitude = magnitude * base + digit; });
  if (!literal) return parse_special_value(text);
  if (literal->base != 10 || literal->digit_count > kMaximumWordDigits || literal->scale < 0 ||
      literal->scale > Access::kMaximumScale) {
    return parse_large_number(stripped_text, *literal);
  }
  return Numeric(literal->is_negative ? -Int128{magnitude} : Int128{magnitude}, literal->scale);
}

DecimalDigits Numeric::get_significant_digits() const {
  DecimalDigits decimal;
  if (get_sign() == 0) return decimal;
  append_absolute_coefficient(decimal.digits, *this);
  decimal.exponent = static_cast<int32_t>(decimal.digits.size()) - scale_;
  decimal.digits.resize(decimal.digits.find_last_not_of('0') + 1);
  return decimal;
}

void Numeric::append_text(std::string& output) const {
  if (is_nan_) {
    output += "NaN";
    return;
  }
  if (large_coefficient_ && InterruptiblePrinting::should_skip_number()) return output.push_back('0');
  if (get_sign() < 0) output += '-';
  const size_t digits_offset = output.size();
  append_absolute_coefficient(output, *this);
  if (scale_ == 0) return;
  const auto digit_count = static_cast<int32_t>(output.size() - digits_offset);
  if (digit_count <= scale_) output.insert(digits_offset, scale_ + 1 - digit_count, '0');
  output.insert(output.size() - scale_, 1, '.');
}

}  // namespace sidedb
