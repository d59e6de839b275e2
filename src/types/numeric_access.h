// The representation of Numeric, for its implementation files and the forms that it has inside DuckDB only.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>

#include "types/numeric.h"

namespace sidedb {

using LargeInteger =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

struct Numeric::LargeCoefficient {
  LargeInteger value;
};

struct NumericAccess {
  static constexpr int32_t kMaximumSmallDigits = 38;
  static constexpr int32_t kMaximumScale = 16'383;
  static constexpr int32_t kMaximumIntegerDigits = 131'072;

  static bool is_small(const auto& coefficient) {
    const Int128 limit = get_power_of_ten(kMaximumSmallDigits);
    return coefficient < limit && coefficient > -limit;
  }

  static LargeInteger compute_power_of_ten(int32_t exponent) {
    return exponent <= kMaximumSmallDigits ? LargeInteger(get_power_of_ten(exponent)) : pow(LargeInteger(10), exponent);
  }

  // The coefficient at scale, which is at least number's. nullopt if it has more than kMaximumSmallDigits digits.
  static std::optional<Int128> get_small_coefficient(const Numeric& number, int32_t scale) {
    const int32_t shift = scale - number.scale_;
    if (number.large_coefficient_ || shift > kMaximumSmallDigits) return std::nullopt;
    const Int128 limit = get_power_of_ten(kMaximumSmallDigits - shift);
    if (number.coefficient_ >= limit || number.coefficient_ <= -limit) return std::nullopt;
    return number.coefficient_ * get_power_of_ten(shift);
  }

  static LargeInteger get_large_coefficient(const Numeric& number, int32_t scale) {
    const LargeInteger factor = compute_power_of_ten(scale - number.scale_);
    return number.large_coefficient_ ? factor * number.large_coefficient_->value : factor * number.coefficient_;
  }

  static Numeric make_numeric(LargeInteger coefficient, int32_t scale) {
    if (is_small(coefficient)) return Numeric(static_cast<Int128>(coefficient), scale);
    Numeric number(0, scale);
    number.large_coefficient_ = std::make_shared<Numeric::LargeCoefficient>(std::move(coefficient));
    return number;
  }

  static Error make_overflow_error() {
    return make_error(ErrorCode::kNumericValueOutOfRange, "value overflows numeric format");
  }

  static Result<Numeric> make_checked_numeric(LargeInteger coefficient, int32_t scale) {
    const int32_t digit_limit = kMaximumIntegerDigits + scale;
    const LargeInteger magnitude = abs(coefficient);
    // A decimal digit takes more than 3 bits, so the power is computed only near the limit.
    if (magnitude != 0 && msb(magnitude) / 3 >= static_cast<size_t>(digit_limit) &&
        magnitude >= compute_power_of_ten(digit_limit)) {
      return make_overflow_error();
    }
    return make_numeric(std::move(coefficient), scale);
  }
};

}  // namespace sidedb
