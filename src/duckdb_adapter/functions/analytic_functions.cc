// The signatures of the aggregates and window functions that only the scan endpoint has. DuckDB computes them.
#include "duckdb_adapter/functions/scan_functions.h"

namespace sidedb {

void register_analytic_functions(FunctionRegistry& registry) {
  using enum TypeId;
  const auto add_signature = [&](std::string_view name, std::vector<TypeId> parameter_types, TypeId result_type) {
    registry.add_function({.name = name,
                           .parameter_types = std::move(parameter_types),
                           .result_type = result_type,
                           .aggregate = Aggregate()});
  };
  for (const std::string_view name : {"stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp"}) {
    for (const TypeId type : {kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble})
      add_signature(name, {type}, is_float_type(type) ? kDouble : kNumeric);
  }
  for (const std::string_view name : {"corr", "covar_pop", "covar_samp", "regr_intercept", "regr_slope"})
    add_signature(name, {kDouble, kDouble}, kDouble);
  for (const std::string_view name : {"bit_and", "bit_or"}) {
    for (const TypeId type : {kSmallint, kInteger, kBigint}) add_signature(name, {type}, type);
  }
  add_signature("string_agg", {kText, kText}, kText);
  registry.add_function({"string_agg", {kBytea, kBytea}, kBytea});

  // The first parameter of an ordered-set aggregate is its WITHIN GROUP key.
  add_signature("mode", {kAnyType}, kAnyType);
  add_signature("percentile_disc", {kAnyType, kDouble}, kAnyType);
  for (const TypeId type : {kDouble, kInterval}) add_signature("percentile_cont", {type, kDouble}, type);

  for (const std::string_view name : {"row_number", "rank", "dense_rank"}) add_signature(name, {}, kBigint);
  for (const std::string_view name : {"percent_rank", "cume_dist"}) add_signature(name, {}, kDouble);
  add_signature("ntile", {kInteger}, kInteger);
  for (const std::string_view name : {"first_value", "last_value", "lag", "lead"})
    add_signature(name, {kAnyType}, kAnyType);
  for (const std::string_view name : {"nth_value", "lag", "lead"}) add_signature(name, {kAnyType, kInteger}, kAnyType);
  for (const std::string_view name : {"lag", "lead"}) add_signature(name, {kAnyType, kInteger, kAnyType}, kAnyType);
}

}  // namespace sidedb
