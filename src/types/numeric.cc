#include "types/numeric.h"

#include <algorithm>

#include "types/numeric_access.h"

namespace sidedb {
namespace {

using Access = NumericAccess;

// divisor is positive.
template <typename Integer>
Integer divide_with_rounding(const Integer& dividend, const Integer& divisor, Numeric::Rounding rounding) {
  Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  if (remainder > 0) {
    const bool is_at_least_half = remainder >= divisor - remainder;
    if (rounding == Numeric::Rounding::kCeiling ||
        (rounding == Numeric::Rounding::kHalfAwayFromZero && is_at_least_half))
      ++quotient;
  } else if (remainder < 0) {
    const bool is_at_least_half = -remainder >= divisor + remainder;
    if (rounding == Numeric::Rounding::kFloor || (rounding == Numeric::Rounding::kHalfAwayFromZero && is_at_least_half))
      --quotient;
  }
  return quotient;
}

// The position and the value of the first nonzero digit in base 10,000.
std::pair<int32_t, int32_t> get_leading_group(const Numeric& number) {
  if (number.get_sign() == 0) return {0, 0};
  // The groups of a scale that is a multiple of 4 are those of the coefficient.
  const int32_t scale = (number.get_scale() + 3) & ~3;
  if (const auto coefficient = Access::get_small_coefficient(number, scale)) {
    const Int128 magnitude = *coefficient < 0 ? -*coefficient : *coefficient;
    int32_t exponent = 0;
    while (exponent + 4 <= Access::kMaximumSmallDigits && magnitude >= get_power_of_ten(exponent + 4)) exponent += 4;
    return {(exponent - scale) / 4, static_cast<int32_t>(magnitude / get_power_of_ten(exponent))};
  }
  DecimalDigits decimal = number.get_significant_digits();
  decimal.digits.resize(((decimal.exponent - 1) & 3) + 1, '0');
  return {(decimal.exponent - 1) >> 2, std::stoi(decimal.digits)};
}

// At least 16 significant digits, by PostgreSQL's estimate of the quotient's magnitude.
int32_t choose_quotient_scale(const Numeric& dividend, const Numeric& divisor) {
  constexpr int32_t kMinimumSignificantDigits = 16;
  constexpr int32_t kMaximumQuotientScale = 1000;
  const auto [dividend_position, dividend_group] = get_leading_group(dividend);
  const auto [divisor_position, divisor_group] = get_leading_group(divisor);
  const int32_t quotient_position = dividend_position - divisor_position - (dividend_group <= divisor_group ? 1 : 0);
  return std::min(
      std::max({kMinimumSignificantDigits - 4 * quotient_position, dividend.get_scale(), divisor.get_scale()}),
      kMaximumQuotientScale);
}

Error make_division_by_zero_error() { return make_error(ErrorCode::kDivisionByZero, "division by zero"); }

}  // namespace

Numeric Numeric::make_nan() {
  Numeric number;
  number.is_nan_ = true;
  return number;
}

int Numeric::get_sign() const {
  if (large_coefficient_) return large_coefficient_->value.sign();
  return coefficient_ < 0 ? -1 : coefficient_ > 0 ? 1 : 0;
}

std::optional<int64_t> Numeric::get_scaled_integer(int32_t scale) const {
  if (is_nan_) return std::nullopt;
  if (scale < scale_) return round_to_scale(scale).get_scaled_integer(std::max(scale, 0));
  const std::optional<Int128> coefficient = Access::get_small_coefficient(*this, scale);
  if (!coefficient || *coefficient != static_cast<int64_t>(*coefficient)) return std::nullopt;
  return static_cast<int64_t>(*coefficient);
}

Numeric Numeric::negate() const {
  if (is_nan_) return *this;
  if (const auto coefficient = Access::get_small_coefficient(*this, scale_)) return Numeric(-*coefficient, scale_);
  return Access::make_numeric(-Access::get_large_coefficient(*this, scale_), scale_);
}

Numeric Numeric::round_to_scale(int32_t scale, Rounding rounding) const {
  if (is_nan_) return *this;
  scale = std::clamp(scale, -Access::kMaximumIntegerDigits - 1, Access::kMaximumScale);
  const int32_t source_scale = std::max(scale, scale_);
  const int32_t dropped_digits = source_scale - scale;
  const std::optional<Int128> coefficient = Access::get_small_coefficient(*this, source_scale);
  if (coefficient && dropped_digits == 0) return Numeric(*coefficient, scale);
  if (coefficient && scale >= 0 && dropped_digits <= Access::kMaximumSmallDigits) {
    return Numeric(divide_with_rounding(*coefficient, get_power_of_ten(dropped_digits), rounding), scale);
  }
  const LargeInteger rounded = divide_with_rounding(Access::get_large_coefficient(*this, source_scale),
                                                    Access::compute_power_of_ten(dropped_digits), rounding);
  return Access::make_numeric(rounded * Access::compute_power_of_ten(std::max(-scale, 0)), std::max(scale, 0));
}

Result<Numeric> Numeric::fit_to_precision(int32_t precision, int32_t scale) const {
  Numeric rounded = round_to_scale(scale);
  if (rounded.get_sign() == 0) return rounded;
  const int32_t digit_limit = precision - scale + rounded.scale_;
  if (Access::get_small_coefficient(rounded, rounded.scale_ + std::max(Access::kMaximumSmallDigits - digit_limit, 0)) ||
      rounded.get_significant_digits().exponent <= precision - scale) {
    return rounded;
  }
  return Error{ErrorCode::kNumericValueOutOfRange, "numeric field overflow",
               fmt::format("A field with precision {}, scale {} must round to an absolute value less than {}.",
                           precision, scale, precision == scale ? "1" : fmt::format("10^{}", precision - scale))};
}

Result<Numeric> add_numerics(const Numeric& left, const Numeric& right) {
  if (left.is_nan_ || right.is_nan_) return Numeric::make_nan();
  const int32_t scale = std::max(left.scale_, right.scale_);
  const auto small_left = Access::get_small_coefficient(left, scale);
  const auto small_right = Access::get_small_coefficient(right, scale);
  if (Int128 sum = 0; small_left && small_right && !__builtin_add_overflow(*small_left, *small_right, &sum))
    return Numeric(sum, scale);
  return Access::make_checked_numeric(
      Access::get_large_coefficient(left, scale) + Access::get_large_coefficient(right, scale), scale);
}

Result<Numeric> subtract_numerics(const Numeric& left, const Numeric& right) {
  return add_numerics(left, right.negate());
}

Result<Numeric> multiply_numerics(const Numeric& left, const Numeric& right) {
  if (left.is_nan_ || right.is_nan_) return Numeric::make_nan();
  const int32_t scale = left.scale_ + right.scale_;
  if (Int128 product = 0; !left.large_coefficient_ && !right.large_coefficient_ && scale <= Access::kMaximumScale &&
                          !__builtin_mul_overflow(left.coefficient_, right.coefficient_, &product)) {
    return Numeric(product, scale);
  }
  SIDEDB_ASSIGN(const Numeric product,
                Access::make_checked_numeric(Access::get_large_coefficient(left, left.scale_) *
                                                 Access::get_large_coefficient(right, right.scale_),
                                             scale));
  return product.round_to_scale(std::min(scale, Access::kMaximumScale));
}

Result<Numeric> divide_numerics(const Numeric& left, const Numeric& right) {
  if (left.is_nan_ || right.is_nan_) return Numeric::make_nan();
  if (right.get_sign() == 0) return make_division_by_zero_error();
  const int32_t scale = choose_quotient_scale(left, right);
  const auto small_dividend =
      scale >= left.scale_ ? Access::get_small_coefficient(left, right.scale_ + scale) : std::nullopt;
  if (small_dividend && !right.large_coefficient_) {
    const int sign = right.get_sign();
    return Numeric(
        divide_with_rounding(*small_dividend * sign, right.coefficient_ * sign, Numeric::Rounding::kHalfAwayFromZero),
        scale);
  }
  const int32_t common_scale = std::max(left.scale_, right.scale_);
  const LargeInteger dividend = Access::get_large_coefficient(left, common_scale + scale) * right.get_sign();
  const LargeInteger divisor = abs(Access::get_large_coefficient(right, common_scale));
  return Access::make_checked_numeric(divide_with_rounding(dividend, divisor, Numeric::Rounding::kHalfAwayFromZero),
                                      scale);
}

Result<Numeric> compute_numeric_remainder(const Numeric& left, const Numeric& right) {
  if (left.is_nan_ || right.is_nan_) return Numeric::make_nan();
  if (right.get_sign() == 0) return make_division_by_zero_error();
  const int32_t scale = std::max(left.scale_, right.scale_);
  return Access::make_numeric(Access::get_large_coefficient(left, scale) % Access::get_large_coefficient(right, scale),
                              scale);
}

std::weak_ordering operator<=>(const Numeric& left, const Numeric& right) {
  if (left.is_nan_ || right.is_nan_) return left.is_nan_ <=> right.is_nan_;
  const int32_t scale = std::max(left.scale_, right.scale_);
  const auto small_left = Access::get_small_coefficient(left, scale);
  const auto small_right = Access::get_small_coefficient(right, scale);
  if (small_left && small_right) return *small_left <=> *small_right;
  return Access::get_large_coefficient(left, scale).compare(Access::get_large_coefficient(right, scale)) <=> 0;
}

}  // namespace sidedb
