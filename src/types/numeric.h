// Numeric: an exact decimal number or NaN, with the result scales and the rounding of PostgreSQL's numeric type.
#pragma once

#include <array>
#include <compare>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace sidedb {

using Int128 = __int128;

// exponent is between 0 and 38.
inline Int128 get_power_of_ten(int32_t exponent) {
  static constexpr auto kPowers = [] {
    std::array<Int128, 39> powers{1};
    for (size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
    return powers;
  }();
  return kPowers[exponent];
}

// A finite number as 0.digits times 10^exponent. digits has no leading or trailing zero, so it is empty for zero.
struct DecimalDigits {
  std::string digits;
  int32_t exponent = 0;
};

// The value is coefficient / 10^scale. Immutable; it allocates only if the coefficient has more than 38 digits.
// Infinities are not supported.
class Numeric {
 public:
  enum class Rounding : uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

  Numeric() = default;
  // scale is not negative.
  explicit Numeric(Int128 coefficient, int32_t scale = 0) : coefficient_(coefficient), scale_(scale) {}
  static Numeric make_nan();
  static Result<Numeric> parse_text(std::string_view text);

  bool is_nan() const { return is_nan_; }
  // The number of digits displayed after the decimal point.
  int32_t get_scale() const { return scale_; }
  // -1, 0 or 1; 0 for NaN.
  int get_sign() const;
  // The value times 10^scale, rounded. nullopt for NaN or if it is outside int64_t.
  std::optional<int64_t> get_scaled_integer(int32_t scale = 0) const;
  // Of the absolute value.
  DecimalDigits get_significant_digits() const;
  void append_text(std::string& output) const;

  Numeric negate() const;
  // Rounds or pads to scale digits after the decimal point; a negative scale rounds before it.
  Numeric round_to_scale(int32_t scale, Rounding rounding = Rounding::kHalfAwayFromZero) const;
  // Rounds to numeric(precision, scale); kNumericValueOutOfRange if the result has too many digits.
  Result<Numeric> fit_to_precision(int32_t precision, int32_t scale) const;

  // Errors are kNumericValueOutOfRange and kDivisionByZero.
  friend Result<Numeric> add_numerics(const Numeric& left, const Numeric& right);
  friend Result<Numeric> subtract_numerics(const Numeric& left, const Numeric& right);
  friend Result<Numeric> multiply_numerics(const Numeric& left, const Numeric& right);
  friend Result<Numeric> divide_numerics(const Numeric& left, const Numeric& right);
  friend Result<Numeric> compute_numeric_remainder(const Numeric& left, const Numeric& right);

  // By value, whatever the scales. NaN equals NaN and is greater than every number.
  friend std::weak_ordering operator<=>(const Numeric& left, const Numeric& right);
  friend bool operator==(const Numeric& left, const Numeric& right) { return (left <=> right) == 0; }

 private:
  friend struct NumericAccess;
  struct LargeCoefficient;

  Int128 coefficient_ = 0;  // unused if large_coefficient_ is set
  std::shared_ptr<const LargeCoefficient> large_coefficient_;
  int32_t scale_ = 0;
  bool is_nan_ = false;
};

}  // namespace sidedb
