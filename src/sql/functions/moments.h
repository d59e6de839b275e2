// The states of the statistical aggregates of floating-point numbers, for both executors. For the same input order they
// round and overflow as in PostgreSQL, which accumulates deviations by the algorithm of Youngs and Cramer. They are
// trivially copyable, and their compute methods require at least one row and no overflow.
#pragma once

#include <cmath>

#include "types/value.h"

namespace sidedb {

struct Moments {
  double count = 0;
  double sum = 0;
  double squares = 0;  // of the deviations from the mean
  bool has_overflow = false;

  void add_to_sum(double term) {
    const bool are_operands_finite = std::isfinite(sum) && std::isfinite(term);
    sum += term;
    has_overflow |= are_operands_finite && std::isinf(sum);
  }
  // Adds value to count and sum. Returns its deviation from the new mean, times count.
  double add_value(double value) {
    add_to_sum(value);
    return value * ++count - sum;
  }
  // Adds term to a sum of products of deviations, which is NaN once an input is not finite.
  void add_deviation(double& deviations, double term, bool are_inputs_finite) {
    deviations = are_inputs_finite ? deviations + term : NAN;
    has_overflow |= std::isinf(deviations);
  }
  void add_squares(double term) { add_deviation(squares, term, std::isfinite(sum)); }

  void add_row(double value) {
    const double deviation = add_value(value);
    add_squares(count > 1 ? deviation * deviation / (count * (count - 1)) : 0);
  }
  // Both counts are positive, here and in add_state().
  double subtract_mean(const Moments& other) const { return sum / count - other.sum / other.count; }
  void add_state(const Moments& other) {
    const double difference = subtract_mean(other);
    const double term = count * other.count * difference * difference / (count + other.count);
    count += other.count;
    has_overflow |= other.has_overflow;
    add_to_sum(other.sum);
    squares += other.squares;
    add_squares(term);
  }

  bool is_overflowed() const { return has_overflow; }
  Value compute_average() const { return Value::make_float(sum / count); }
  template <bool kIsSample, bool kTakesRoot>
  Value compute_variance() const {
    if (kIsSample && count == 1) return {};
    const double variance = squares / (kIsSample ? count - 1 : count);
    return Value::make_float(kTakesRoot ? std::sqrt(variance) : variance);
  }
};

struct JointMoments {
  double count = 0;
  Moments x;
  Moments y;
  double products = 0;  // of the deviations from the means

  void add_product(double term) { x.add_deviation(products, term, std::isfinite(x.sum) && std::isfinite(y.sum)); }

  void add_row(double y_value, double x_value) {
    const double x_deviation = x.add_value(x_value);
    const double y_deviation = y.add_value(y_value);
    const double weight = ++count > 1 ? 1 / (count * (count - 1)) : 0;
    x.add_squares(x_deviation * x_deviation * weight);
    y.add_squares(y_deviation * y_deviation * weight);
    add_product(x_deviation * y_deviation * weight);
  }
  void add_state(const JointMoments& other) {
    const double term =
        count * other.count * x.subtract_mean(other.x) * y.subtract_mean(other.y) / (count + other.count);
    count += other.count;
    x.add_state(other.x);
    y.add_state(other.y);
    products += other.products;
    add_product(term);
  }

  bool is_overflowed() const { return x.has_overflow || y.has_overflow; }
  template <bool kIsSample>
  Value compute_covariance() const {
    return kIsSample && count == 1 ? Value() : Value::make_float(products / (kIsSample ? count - 1 : count));
  }
  Value compute_correlation() const {
    if (x.squares == 0 || y.squares == 0) return {};
    return Value::make_float(products / std::sqrt(x.squares * y.squares));
  }
  Value compute_slope() const { return x.squares == 0 ? Value() : Value::make_float(products / x.squares); }
  Value compute_intercept() const {
    return x.squares == 0 ? Value() : Value::make_float((y.sum - x.sum * products / x.squares) / count);
  }
};

}  // namespace sidedb
