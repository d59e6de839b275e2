// Variances, covariances and regressions, and the ordered-set aggregates.
#include "sql/functions/function.h"
#include "sql/functions/moments.h"
#include "sql/parser/parse_nodes.h"
#include "types/numeric_math.h"

namespace sidedb {
namespace {

// A product is rounded to 16,383 digits after the point.
constexpr int32_t kMaximumExactlySquaredScale = 8191;

// arguments are those of kNumericVarianceFunction.
Result<Value> compute_numeric_variance(std::span<const Value> arguments) {
  const int64_t count = arguments[0].get_integer();
  const int64_t degree_count = arguments[3].get_boolean() ? count - 1 : count;
  if (degree_count == 0) return Value();
  if (arguments[1].get_numeric().is_nan()) return arguments[1];
  if (arguments[1].get_numeric().get_scale() > kMaximumExactlySquaredScale)
    return make_unsupported_error(
        fmt::format("the variance of numerics with a scale above {}", kMaximumExactlySquaredScale));
  SIDEDB_ASSIGN(const Numeric squared_sum, multiply_numerics(arguments[1].get_numeric(), arguments[1].get_numeric()));
  SIDEDB_ASSIGN(const Numeric weighted_squares, multiply_numerics(Numeric(count), arguments[2].get_numeric()));
  SIDEDB_ASSIGN(const Numeric dividend, subtract_numerics(weighted_squares, squared_sum));
  if (dividend.get_sign() <= 0) return Value::make_numeric(Numeric());
  SIDEDB_ASSIGN(const Numeric variance, divide_numerics(dividend, Numeric(Int128{count} * degree_count)));
  return Value::make_numeric(arguments[4].get_boolean() ? compute_square_root_at_scale(variance, variance.get_scale())
                                                        : variance);
}

struct NumericMoments {
  Numeric sum;
  Numeric squares;
};

template <typename State>
State& get_moments(AggregateState& state) {
  return state.moments.has_value() ? std::any_cast<State&>(state.moments) : state.moments.emplace<State>();
}

Status advance_numeric_moments(AggregateState& state, std::span<const Value> arguments) {
  auto& [sum, squares] = get_moments<NumericMoments>(state);
  const Numeric& value = arguments[0].get_numeric();
  // PostgreSQL's intermediate values are unbounded.
  const Result<Numeric> square = multiply_numerics(value, value);
  if (!square) return make_unsupported_error("the variance of numerics whose squares overflow");
  SIDEDB_ASSIGN(sum, add_numerics(sum, value));
  SIDEDB_ASSIGN(squares, add_numerics(squares, *square));
  return Ok{};
}

Status advance_moments(AggregateState& state, std::span<const Value> arguments) {
  get_moments<Moments>(state).add_row(arguments[0].get_float());
  return Ok{};
}

Status advance_joint_moments(AggregateState& state, std::span<const Value> arguments) {
  get_moments<JointMoments>(state).add_row(arguments[0].get_float(), arguments[1].get_float());
  return Ok{};
}

template <bool kIsSample, bool kTakesRoot>
Result<Value> finalize_numeric_variance(TypeId /*type*/, const AggregateState& state) {
  if (state.input_count == 0) return Value();
  const auto& [sum, squares] = std::any_cast<const NumericMoments&>(state.moments);
  return compute_numeric_variance(std::array{Value::make_integer(state.input_count), Value::make_numeric(sum),
                                             Value::make_numeric(squares), Value::make_boolean(kIsSample),
                                             Value::make_boolean(kTakesRoot)});
}

template <typename State, Value (State::*kCompute)() const>
Result<Value> finalize_moments(TypeId /*type*/, const AggregateState& state) {
  if (state.input_count == 0) return Value();
  const auto& moments = std::any_cast<const State&>(state.moments);
  if (moments.is_overflowed()) return make_float_overflow_error();
  return (moments.*kCompute)();
}

template <bool kIsSample, bool kTakesRoot>
void add_variance(FunctionRegistry& registry, std::string_view name) {
  using enum TypeId;
  for (const TypeId type : {kSmallint, kInteger, kBigint, kNumeric}) {
    registry.add_aggregate(name, {type}, kNumeric,
                           {.finalize = finalize_numeric_variance<kIsSample, kTakesRoot>,
                            .state_type = kNumeric,
                            .advance = advance_numeric_moments});
  }
  for (const TypeId type : {kReal, kDouble}) {
    registry.add_aggregate(name, {type}, kDouble,
                           {.finalize = finalize_moments<Moments, &Moments::compute_variance<kIsSample, kTakesRoot>>,
                            .state_type = kDouble,
                            .advance = advance_moments});
  }
}

template <Value (JointMoments::*kCompute)() const>
void add_binary_aggregate(FunctionRegistry& registry, std::string_view name) {
  registry.add_aggregate(name, {TypeId::kDouble, TypeId::kDouble}, TypeId::kDouble,
                         {.finalize = finalize_moments<JointMoments, kCompute>, .advance = advance_joint_moments});
}

// The WITHIN GROUP keys of call that are not NULL, in their order.
std::vector<const Value*> list_ordered_values(const FunctionCall& call) {
  std::vector<const Value*> values;
  for (size_t i = 0; i < call.arguments.size(); i += call.expression.arguments.size()) {
    if (!call.arguments[i].is_null()) values.push_back(&call.arguments[i]);
  }
  return values;
}

Result<Value> collect_mode(const FunctionCall& call) {
  const std::vector<const Value*> values = list_ordered_values(call);
  Value mode;
  size_t mode_count = 0;
  for (size_t begin = 0, end = 0; begin < values.size(); begin = end) {
    while (end < values.size() && compare_values(call.get_argument_type(0), *values[begin], *values[end]) == 0) ++end;
    if (end - begin <= mode_count) continue;
    mode = *values[begin];
    mode_count = end - begin;
  }
  return mode;
}

Result<Value> collect_discrete_percentile(const FunctionCall& call) {
  SIDEDB_TRY(check_percentile(call.arguments[1]));
  const std::vector<const Value*> values = list_ordered_values(call);
  if (values.empty() || call.arguments[1].is_null()) return Value();
  const auto row_number = static_cast<size_t>(std::ceil(call.get_float(1) * static_cast<double>(values.size())));
  return *values[std::max<size_t>(row_number, 1) - 1];
}

Result<Value> collect_continuous_percentile(const FunctionCall& call) {
  SIDEDB_TRY(check_percentile(call.arguments[1]));
  const std::vector<const Value*> values = list_ordered_values(call);
  if (values.empty() || call.arguments[1].is_null()) return Value();
  const double position = call.get_float(1) * static_cast<double>(values.size() - 1);
  const double fraction = position - std::floor(position);
  const Value& lower = *values[static_cast<size_t>(position)];
  if (fraction == 0) return lower;
  const Value& upper = *values[static_cast<size_t>(position) + 1];
  if (call.get_result_type() == TypeId::kDouble)
    return Value::make_float(lower.get_float() + fraction * (upper.get_float() - lower.get_float()));
  SIDEDB_ASSIGN(Interval offset, negate_interval(lower.get_interval()));
  SIDEDB_ASSIGN(offset, add_intervals(upper.get_interval(), offset));
  SIDEDB_ASSIGN(offset, multiply_interval(offset, fraction));
  return wrap_result(add_intervals(offset, lower.get_interval()));
}

}  // namespace

Error make_float_overflow_error() {
  return make_checked_float(TypeId::kDouble, INFINITY, /*is_infinity_valid=*/false, /*is_zero_valid=*/true).get_error();
}

Status check_percentile(const Value& fraction) {
  if (fraction.is_null() || (fraction.get_float() >= 0 && fraction.get_float() <= 1)) return Ok{};
  return make_error(ErrorCode::kNumericValueOutOfRange, "percentile value {} is not between 0 and 1",
                    fraction.get_float());
}

void register_statistical_aggregates(FunctionRegistry& registry) {
  using enum TypeId;
  add_variance<false, false>(registry, "var_pop");
  add_variance<false, true>(registry, "stddev_pop");
  for (const std::string_view name : {"var_samp", "variance"}) add_variance<true, false>(registry, name);
  for (const std::string_view name : {"stddev_samp", "stddev"}) add_variance<true, true>(registry, name);
  registry.add_function({kNumericVarianceFunction,
                         {kBigint, kNumeric, kNumeric, kBoolean, kBoolean},
                         kNumeric,
                         [](const FunctionCall& call) { return compute_numeric_variance(call.arguments); }});
  add_binary_aggregate<&JointMoments::compute_covariance<false>>(registry, "covar_pop");
  add_binary_aggregate<&JointMoments::compute_covariance<true>>(registry, "covar_samp");
  add_binary_aggregate<&JointMoments::compute_correlation>(registry, "corr");
  add_binary_aggregate<&JointMoments::compute_slope>(registry, "regr_slope");
  add_binary_aggregate<&JointMoments::compute_intercept>(registry, "regr_intercept");

  registry.add_aggregate("mode", {kAnyElement}, kAnyElement, {.collect = collect_mode, .is_ordered_set = true});
  registry.add_aggregate("percentile_disc", {kAnyElement, kDouble}, kAnyElement,
                         {.collect = collect_discrete_percentile, .is_ordered_set = true});
  registry.add_function({"percentile_disc", {kAnyElement, get_array_type(kDouble)}});
  for (const TypeId type : {kDouble, kInterval}) {
    registry.add_aggregate("percentile_cont", {type, kDouble}, type,
                           {.collect = collect_continuous_percentile, .is_ordered_set = true});
    registry.add_function({"percentile_cont", {type, get_array_type(kDouble)}});
  }
}

}  // namespace sidedb
