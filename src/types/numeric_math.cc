#include "types/numeric_math.h"

#include <algorithm>
#include <boost/multiprecision/cpp_bin_float.hpp>
#include <cmath>

#include "types/numeric_access.h"

namespace sidedb {
namespace {

using Access = NumericAccess;

constexpr int32_t kMaximumResultDigits = 120;
constexpr int32_t kGuardDigits = 40;
// The digits of an exact power, before it is rounded.
constexpr int64_t kMaximumExactDigits = 20'000;
constexpr int32_t kMinimumSignificantDigits = 16;
constexpr int32_t kMaximumResultScale = 1000;
// PostgreSQL's limit for the argument of exp().
constexpr int32_t kMaximumExponent = 6000;

using LargeFloat =
    boost::multiprecision::number<boost::multiprecision::cpp_bin_float<kMaximumResultDigits + kGuardDigits>,
                                  boost::multiprecision::et_off>;

// It has 34 digits, and is about 30 times as fast.
using QuadFloat = __float128;

Error make_precision_error() {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a numeric power or logarithm with more than {} digits is not supported", kMaximumResultDigits);
}

LargeInteger get_coefficient(const Numeric& number) {
  return Access::get_large_coefficient(number, number.get_scale());
}

LargeFloat convert_to_float(const Numeric& number) {
  return LargeFloat(get_coefficient(number)) / pow(LargeFloat(10), number.get_scale());
}

Result<Numeric> round_float(const LargeFloat& value, int32_t scale) {
  const LargeFloat coefficient = round(value * pow(LargeFloat(10), scale));
  if (abs(coefficient) >= pow(LargeFloat(10), kMaximumResultDigits)) return make_precision_error();
  return Access::make_numeric(static_cast<LargeInteger>(coefficient), scale);
}

LargeFloat compute_log(const LargeFloat& value) { return log(value); }
LargeFloat compute_exp(const LargeFloat& value) { return exp(value); }
QuadFloat compute_log(QuadFloat value) {
  // Near 1, too many digits cancel. NaN makes evaluate_formula() use LargeFloat.
  return std::abs(static_cast<double>(value) - 1) < 1e-3 ? __builtin_nanf128("") : __builtin_logf128(value);
}
QuadFloat compute_exp(QuadFloat value) { return __builtin_expf128(value); }

QuadFloat convert_to_quad_float(const Numeric& number) {
  const std::optional<Int128> coefficient = Access::get_small_coefficient(number, number.get_scale());
  if (!coefficient || number.get_scale() > Access::kMaximumSmallDigits) return __builtin_nanf128("");
  return static_cast<QuadFloat>(*coefficient) / static_cast<QuadFloat>(get_power_of_ten(number.get_scale()));
}

double convert_to_double(const Numeric& number) {
  const auto value = static_cast<double>(convert_to_quad_float(number));
  return std::isnan(value) ? static_cast<double>(convert_to_float(number)) : value;
}

// formula takes the function that converts its operands. The relative error of its QuadFloat result is below 1e-28,
// so that result is used if it has at most 24 digits and is not near a rounding tie.
Result<Numeric> evaluate_formula(int32_t scale, auto formula) {
  if (scale <= Access::kMaximumSmallDigits) {
    const QuadFloat scaled = formula(convert_to_quad_float) * static_cast<QuadFloat>(get_power_of_ten(scale));
    const QuadFloat rounded = __builtin_roundf128(scaled);
    if (std::abs(static_cast<double>(scaled)) < 1e24 && std::abs(static_cast<double>(scaled - rounded)) < 0.499)
      return Numeric(static_cast<Int128>(rounded), scale);
  }
  return round_float(formula(convert_to_float), scale);
}

// magnitude estimates the decimal logarithm of the result.
int32_t choose_scale(double magnitude, int32_t input_scale) {
  const double scale = kMinimumSignificantDigits - std::trunc(magnitude);
  return static_cast<int32_t>(std::min<double>(std::max<double>(scale, input_scale), kMaximumResultScale));
}

// The absolute value of a nonzero number, truncated to group_count digits in base 10,000, as mantissa * 10^exponent.
std::pair<double, int32_t> approximate_number(const Numeric& number, size_t group_count) {
  DecimalDigits decimal = number.get_significant_digits();
  const size_t first_group_size = ((decimal.exponent - 1) & 3) + 1;
  const size_t available_count = 1 + (std::max(decimal.digits.size(), first_group_size) - first_group_size + 3) / 4;
  decimal.digits.resize(first_group_size + 4 * (std::min(group_count, available_count) - 1), '0');
  return {std::stod(decimal.digits), decimal.exponent - static_cast<int32_t>(decimal.digits.size())};
}

// PostgreSQL's estimate of the decimal logarithm of the natural logarithm of a positive number.
int32_t estimate_logarithm_magnitude(const Numeric& number) {
  if (number >= Numeric(9, 1) && number <= Numeric(11, 1)) {
    const Numeric difference = *subtract_numerics(number, Numeric(1));
    return difference.get_sign() == 0 ? 0 : difference.get_significant_digits().exponent - 1;
  }
  const auto [mantissa, exponent] = approximate_number(number, 2);
  return static_cast<int32_t>(std::log10(std::fabs(std::log(mantissa) + exponent * std::numbers::ln10)));
}

Status check_logarithm_argument(const Numeric& number) {
  if (number.get_sign() <= 0) {
    return make_error(ErrorCode::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                      number.get_sign() == 0 ? "zero" : "a negative number");
  }
  // Near 1, the leading digits cancel.
  if (estimate_logarithm_magnitude(number) < -kGuardDigits / 2) return make_precision_error();
  return Ok{};
}

Result<Numeric> compute_integer_power(const Numeric& base, int32_t exponent, int32_t input_scale) {
  const auto [mantissa, base_exponent] = base.get_sign() == 0 ? std::pair(1.0, 0) : approximate_number(base, 4);
  const double magnitude = exponent * (std::log10(mantissa) + base_exponent);
  if (magnitude > Access::kMaximumIntegerDigits) return Access::make_overflow_error();
  if (magnitude + 1 < -kMaximumResultScale) return Numeric(0, kMaximumResultScale);
  const int32_t scale = choose_scale(magnitude, input_scale);
  const int64_t factor_count = std::abs(int64_t{exponent});
  const int32_t digit_count = std::max(base.get_significant_digits().exponent, 1) + base.get_scale();
  if (factor_count * digit_count > kMaximumExactDigits)
    return round_float(pow(convert_to_float(base), exponent), scale);
  LargeInteger dividend = pow(get_coefficient(base), factor_count);
  LargeInteger divisor = Access::compute_power_of_ten(base.get_scale() * factor_count);
  if (exponent < 0) std::swap(dividend, divisor);
  return Access::make_numeric(dividend * Access::compute_power_of_ten(scale + 1) / divisor, scale + 1)
      .round_to_scale(scale);
}

}  // namespace

Numeric compute_square_root_at_scale(const Numeric& number, int32_t scale) {
  if (number.is_nan()) return number;
  const int32_t square_scale = 2 * (scale + 1);
  const Numeric square = number.round_to_scale(square_scale, Numeric::Rounding::kTowardZero);
  return Access::make_numeric(sqrt(get_coefficient(square)), scale + 1).round_to_scale(scale);
}

Result<Numeric> compute_numeric_square_root(const Numeric& number) {
  if (number.get_sign() < 0)
    return Error{ErrorCode::kInvalidArgumentForPower, "cannot take square root of a negative number"};
  const int32_t leading_exponent = number.get_sign() == 0 ? 0 : approximate_number(number, 1).second;
  const int32_t magnitude = leading_exponent / 2 + 1;
  return compute_square_root_at_scale(number, choose_scale(magnitude, number.get_scale()));
}

Result<Numeric> compute_numeric_exponential(const Numeric& exponent) {
  if (exponent.is_nan()) return exponent;
  if (exponent >= Numeric(kMaximumExponent)) return Access::make_overflow_error();
  if (exponent <= Numeric(-kMaximumExponent)) return Numeric(0, kMaximumResultScale);
  const int32_t scale = choose_scale(convert_to_double(exponent) * std::numbers::log10e, exponent.get_scale());
  return evaluate_formula(scale, [&](auto convert) { return compute_exp(convert(exponent)); });
}

Result<Numeric> compute_numeric_natural_logarithm(const Numeric& number) {
  if (number.is_nan()) return number;
  SIDEDB_TRY(check_logarithm_argument(number));
  return evaluate_formula(choose_scale(estimate_logarithm_magnitude(number), number.get_scale()),
                          [&](auto convert) { return compute_log(convert(number)); });
}

Result<Numeric> compute_numeric_logarithm(const Numeric& base, const Numeric& number) {
  if (base.is_nan() || number.is_nan()) return Numeric::make_nan();
  SIDEDB_TRY(check_logarithm_argument(base));
  SIDEDB_TRY(check_logarithm_argument(number));
  if (base == Numeric(1)) return Error{ErrorCode::kDivisionByZero, "division by zero"};
  const int32_t magnitude = estimate_logarithm_magnitude(number) - estimate_logarithm_magnitude(base);
  return evaluate_formula(choose_scale(magnitude, std::max(base.get_scale(), number.get_scale())),
                          [&](auto convert) { return compute_log(convert(number)) / compute_log(convert(base)); });
}

Result<Numeric> compute_numeric_power(const Numeric& base, const Numeric& exponent) {
  if (base.is_nan() || exponent.is_nan())
    return base == Numeric(1) || exponent == Numeric(0) ? Numeric(1) : Numeric::make_nan();
  if (base.get_sign() == 0 && exponent.get_sign() < 0) {
    return Error{ErrorCode::kInvalidArgumentForPower, "zero raised to a negative power is undefined"};
  }
  const int32_t input_scale = std::max(base.get_scale(), exponent.get_scale());
  const bool is_integer = exponent == exponent.round_to_scale(0);
  if (const auto integer = exponent.get_scaled_integer(); is_integer && integer && std::in_range<int32_t>(*integer)) {
    return compute_integer_power(base, static_cast<int32_t>(*integer), input_scale);
  }
  if (base.get_sign() == 0) return Numeric(0).round_to_scale(kMinimumSignificantDigits);
  if (base.get_sign() < 0 && !is_integer) {
    return Error{ErrorCode::kInvalidArgumentForPower,
                 "a negative number raised to a non-integer power yields a complex result"};
  }
  const bool is_negative = base.get_sign() < 0 && get_coefficient(exponent.round_to_scale(0)) % 2 != 0;
  const Numeric magnitude = base.get_sign() < 0 ? base.negate() : base;
  SIDEDB_TRY(check_logarithm_argument(magnitude));
  // PostgreSQL chooses the scale from a product with about 8 significant digits.
  const int32_t estimate_scale = std::max(8 - estimate_logarithm_magnitude(magnitude), 0);
  SIDEDB_ASSIGN(const Numeric rounded_logarithm,
                evaluate_formula(estimate_scale, [&](auto convert) { return compute_log(convert(magnitude)); }));
  SIDEDB_ASSIGN(const Numeric estimate, multiply_numerics(rounded_logarithm, exponent));
  const double logarithm = convert_to_double(estimate.round_to_scale(estimate_scale));
  // PostgreSQL leaves a margin for the error of the estimate.
  if (logarithm > kMaximumExponent + 20) return Access::make_overflow_error();
  if (logarithm <= -kMaximumExponent) return Numeric(0, kMaximumResultScale);
  return evaluate_formula(choose_scale(logarithm * std::numbers::log10e, input_scale), [&](auto convert) {
    const auto power = compute_exp(compute_log(convert(magnitude)) * convert(exponent));
    return is_negative ? -power : power;
  });
}

}  // namespace sidedb
