// The signatures of the aggregates and window functions that only the scan endpoint has. DuckDB computes them.
#include "duckdb_adapter/functions/scan_functions.h"

#include "sql/parser/parse_nodes.h"
#include "types/numeric_math.h"

namespace sidedb {
namespace {

// A product is rounded to 16,383 digits after the point.
constexpr int32_t kMaximumExactlySquaredScale = 8191;

Result<Value> compute_numeric_variance(const FunctionCall& call) {
  const int64_t count = call.get_integer(0);
  const int64_t degree_count = call.arguments[3].get_boolean() ? count - 1 : count;
  if (degree_count == 0) return Value();
  if (call.get_numeric(1).is_nan()) return call.arguments[1];
  if (call.get_numeric(1).get_scale() > kMaximumExactlySquaredScale)
    return make_unsupported_error(
        fmt::format("the variance of numerics with a scale above {}", kMaximumExactlySquaredScale));
  SIDEDB_ASSIGN(const Numeric squared_sum, multiply_numerics(call.get_numeric(1), call.get_numeric(1)));
  SIDEDB_ASSIGN(const Numeric weighted_squares, multiply_numerics(Numeric(count), call.get_numeric(2)));
  SIDEDB_ASSIGN(const Numeric dividend, subtract_numerics(weighted_squares, squared_sum));
  if (dividend.get_sign() <= 0) return Value::make_numeric(Numeric());
  SIDEDB_ASSIGN(const Numeric variance, divide_numerics(dividend, Numeric(Int128{count} * degree_count)));
  return Value::make_numeric(
      call.arguments[4].get_boolean() ? compute_square_root_at_scale(variance, variance.get_scale()) : variance);
}

}  // namespace

void register_analytic_functions(FunctionRegistry& registry) {
  using enum TypeId;
  const auto add_signature = [&](std::string_view name, std::vector<TypeId> parameter_types, TypeId result_type) {
    registry.add_aggregate(name, std::move(parameter_types), result_type, {});
  };
  for (const std::string_view name : {"stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp"}) {
    for (const TypeId type : {kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble})
      add_signature(name, {type}, is_float_type(type) ? kDouble : kNumeric);
  }
  for (const std::string_view name : {"corr", "covar_pop", "covar_samp", "regr_intercept", "regr_slope"})
    add_signature(name, {kDouble, kDouble}, kDouble);
  registry.add_function({kNumericVarianceFunction,
                         {kBigint, kNumeric, kNumeric, kBoolean, kBoolean},
                         kNumeric,
                         compute_numeric_variance});

  // The first parameter of an ordered-set aggregate is its WITHIN GROUP key.
  add_signature("mode", {kAnyType}, kAnyType);
  add_signature("percentile_disc", {kAnyType, kDouble}, kAnyType);
  for (const TypeId type : {kDouble, kInterval}) add_signature("percentile_cont", {type, kDouble}, type);
  registry.add_function({"percentile_disc", {kAnyType, get_array_type(kDouble)}});
  for (const TypeId type : {kDouble, kInterval})
    registry.add_function({"percentile_cont", {type, get_array_type(kDouble)}});

  for (const std::string_view name : {"row_number", "rank", "dense_rank"}) add_signature(name, {}, kBigint);
  for (const std::string_view name : {"percent_rank", "cume_dist"}) add_signature(name, {}, kDouble);
  add_signature("ntile", {kInteger}, kInteger);
  for (const std::string_view name : {"first_value", "last_value", "lag", "lead"})
    add_signature(name, {kAnyType}, kAnyType);
  for (const std::string_view name : {"nth_value", "lag", "lead"}) add_signature(name, {kAnyType, kInteger}, kAnyType);
  for (const std::string_view name : {"lag", "lead"}) add_signature(name, {kAnyType, kInteger, kAnyType}, kAnyType);
}

}  // namespace sidedb
