// Roots, powers and logarithms of numerics, correctly rounded to the scales that PostgreSQL chooses. They take up to
// milliseconds. A result that is not exact and needs more than 120 significant digits is kFeatureNotSupported.
#pragma once

#include "types/numeric.h"

namespace sidedb {

// number is NaN or not negative.
Numeric compute_square_root_at_scale(const Numeric& number, int32_t scale);

Result<Numeric> compute_numeric_square_root(const Numeric& number);
Result<Numeric> compute_numeric_exponential(const Numeric& exponent);
Result<Numeric> compute_numeric_natural_logarithm(const Numeric& number);
Result<Numeric> compute_numeric_logarithm(const Numeric& base, const Numeric& number);
Result<Numeric> compute_numeric_power(const Numeric& base, const Numeric& exponent);

}  // namespace sidedb
