#include "sql/formatting/number_template.h"

#include <cmath>

#include "sql/formatting/template_parsing.h"
#include "sql/parser/parse_nodes.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

// The first three are positions of the number.
enum class Pattern : uint8_t {
  kDigit,
  kZeroPaddedDigit,
  kPoint,
  kGroupSeparator,
  kCurrency,
  kFillMode,
  kAnchoredSign,
  kSign,
  kMinus,
  kPlus,
  kBrackets,
  kLiteral,
};
using enum Pattern;

constexpr std::pair<std::string_view, Pattern> kKeywords[] = {
    {"9", kDigit},          {"0", kZeroPaddedDigit}, {".", kPoint},     {"D", kPoint}, {",", kGroupSeparator},
    {"G", kGroupSeparator}, {"L", kCurrency},        {"FM", kFillMode}, {"SG", kSign}, {"S", kAnchoredSign},
    {"MI", kMinus},         {"PL", kPlus},           {"PR", kBrackets}};

struct NumberTemplate {
  std::vector<std::pair<Pattern, std::string>> items;  // with the text of a kLiteral
  std::array<int32_t, static_cast<size_t>(kLiteral) + 1> pattern_counts{};
  int32_t integer_digit_count = 0;
  int32_t scale = 0;
  // The numbers of digits on each side of the point up to the outermost 0.
  int32_t padded_integer_digit_count = 0;
  int32_t padded_scale = 0;

  bool has_pattern(Pattern pattern) const { return pattern_counts[static_cast<size_t>(pattern)] != 0; }
  bool has_positioned_sign() const { return has_pattern(kSign) || has_pattern(kMinus) || has_pattern(kPlus); }

  Status add_pattern(Pattern pattern) {
    const bool is_repeated = (pattern == kPoint || pattern == kAnchoredSign) && has_pattern(pattern);
    ++pattern_counts[static_cast<size_t>(pattern)];
    const std::array sign_styles = {has_pattern(kAnchoredSign), has_pattern(kBrackets), has_positioned_sign()};
    if (is_repeated || (pattern <= kZeroPaddedDigit && has_pattern(kBrackets)) ||
        std::ranges::count(sign_styles, true) > 1)
      return Error{ErrorCode::kSyntaxError, "conflicting patterns in a number template"};
    items.emplace_back(pattern, "");
    if (pattern > kZeroPaddedDigit) return Ok{};
    if (has_pattern(kPoint)) {
      ++scale;
      if (pattern == kZeroPaddedDigit) padded_scale = scale;
    } else {
      ++integer_digit_count;
      if (pattern == kZeroPaddedDigit || padded_integer_digit_count > 0) ++padded_integer_digit_count;
    }
    return Ok{};
  }
};

Result<NumberTemplate> parse_number_template(std::string_view format) {
  NumberTemplate result;
  while (!format.empty()) {
    for (const std::string_view keyword : {"RN", "TH", "V", "EEEE", "SP", "B", "C"}) {
      if (consume_template_keyword(format, keyword))
        return make_unsupported_error(fmt::format("the number template pattern {}", keyword));
    }
    const auto* keyword = std::ranges::find_if(
        kKeywords, [&](const auto& entry) { return consume_template_keyword(format, entry.first); });
    if (keyword == std::end(kKeywords)) {
      result.items.emplace_back(kLiteral, consume_template_literal(format));
    } else {
      SIDEDB_TRY(result.add_pattern(keyword->second));
    }
  }
  return result;
}

// A floating-point number gets fewer digits than scale if they would not be significant.
int32_t limit_scale(TypeId type, const Value& number, int32_t scale) {
  if (!is_float_type(type)) return scale;
  const double magnitude = std::abs(number.get_float());
  const size_t integer_size =
      std::isinf(magnitude) ? std::strlen("Infinity") : fmt::formatted_size("{:.0f}", magnitude);
  const int32_t precision =
      type == TypeId::kReal ? std::numeric_limits<float>::digits10 : std::numeric_limits<double>::digits10;
  return std::clamp(precision - static_cast<int32_t>(integer_size), 0, scale);
}

std::string format_rounded_number(TypeId type, const Value& number, int32_t scale) {
  if (!is_float_type(type)) {
    std::string text;
    (type == TypeId::kNumeric ? number.get_numeric() : Numeric(number.get_integer()))
        .round_to_scale(scale)
        .append_text(text);
    return text;
  }
  if (!std::isfinite(number.get_float())) return format_value(type, number);
  return fmt::format("{:.{}f}", number.get_float(), scale);
}

// The character of each position: a space for a suppressed zero. It is shorter if digits is.
std::string align_digits(const NumberTemplate& format, std::string digits, int32_t scale) {
  const size_t width = format.integer_digit_count;
  const size_t integer_size = std::min(digits.find('.'), digits.size());
  if (integer_size > width) return std::string(width, '#').append(".").append(scale, '#');
  if (format.has_pattern(kFillMode)) {
    for (size_t i = digits.size() - 1; i > integer_size + format.padded_scale && digits[i] == '0'; --i) digits[i] = ' ';
  }
  const size_t padded_size = std::max<size_t>(format.padded_integer_digit_count, integer_size);
  if (format.padded_integer_digit_count == 0 && format.scale > 0 && digits[0] == '0' && !digits.starts_with("0. "))
    digits[0] = ' ';
  return std::string(width - padded_size, ' ').append(padded_size - integer_size, '0').append(digits);
}

// What stands directly before the first digit, and after the last.
std::pair<std::string_view, std::string_view> choose_anchored_signs(const NumberTemplate& format, bool is_negative) {
  const std::string_view padding = format.has_pattern(kFillMode) ? "" : " ";
  if (format.has_pattern(kBrackets)) return {is_negative ? "<" : padding, is_negative ? ">" : padding};
  if (format.has_pattern(kSign) || format.has_pattern(kMinus)) return {};
  if (!format.has_pattern(kAnchoredSign)) return {is_negative ? "-" : padding, ""};
  const std::string_view sign = is_negative ? "-" : "+";
  const auto anchor = std::ranges::find(format.items, kAnchoredSign, &std::pair<Pattern, std::string>::first);
  const auto next = std::find_if(anchor, format.items.end(), [](const auto& item) { return item.first <= kPoint; });
  if (next == format.items.end() || next->first == kPoint ||
      std::any_of(format.items.begin(), anchor, [](const auto& item) { return item.first == kPoint; }))
    return {"", sign};
  return {sign, ""};
}

// For a pattern that is not a position.
std::string_view get_symbol(Pattern pattern, bool is_negative, bool follows_digit, std::string_view padding) {
  switch (pattern) {
    case kGroupSeparator:
      return follows_digit ? "," : padding;
    case kCurrency:
      return " ";
    case kSign:
      return is_negative ? "-" : "+";
    case kMinus:
      return is_negative ? "-" : padding;
    case kPlus:
      return is_negative ? padding : "+";
    default:
      return "";
  }
}

}  // namespace

Result<std::string> format_number(TypeId type, const Value& number, std::string_view format) {
  SIDEDB_ASSIGN(const NumberTemplate* parsed, parse_cached_template<parse_number_template>(format));
  const int32_t scale = limit_scale(type, number, parsed->scale);
  const std::string text = format_rounded_number(type, number, scale);
  const bool is_negative = text.starts_with('-');
  const std::string digits = align_digits(*parsed, text.substr(is_negative ? 1 : 0), scale);
  const std::string_view padding = parsed->has_pattern(kFillMode) ? "" : " ";
  const bool has_optional_zero =
      parsed->padded_integer_digit_count == 0 && parsed->scale > 0 && text[is_negative ? 1 : 0] == '0';
  size_t suffix_position = parsed->integer_digit_count + parsed->scale + (parsed->has_pattern(kPoint) ? 1 : 0);
  if (absl::StrContains(digits, '.')) suffix_position = std::min(suffix_position, digits.size());
  auto [prefix, suffix] = choose_anchored_signs(*parsed, is_negative);
  std::string output;
  size_t position = 0;
  char digit = ' ';
  for (const auto& [pattern, literal] : parsed->items) {
    if (pattern > kPoint) {
      const bool follows_digit =
          digit != ' ' && digit != '.' &&
          (digit != '0' || !has_optional_zero || std::cmp_greater(position, parsed->integer_digit_count));
      output.append(literal).append(get_symbol(pattern, is_negative, follows_digit, padding));
      continue;
    }
    // PostgreSQL's output ends where the digits run out.
    if (position >= digits.size() && (!padding.empty() || pattern != kDigit || !absl::StrContains(digits, '.'))) break;
    digit = position < digits.size() ? digits[position] : ' ';
    if (digit == ' ') {
      output += padding;
    } else {
      output.append(std::exchange(prefix, "")).push_back(digit);
    }
    if (++position == suffix_position) output += suffix;
  }
  return output;
}

}  // namespace sidedb
