// Replaces the casts and functions whose DuckDB semantics differ from PostgreSQL's.
#pragma once

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include "duckdb_adapter/query_state.h"
#include "duckdb_adapter/type_mapping.h"

namespace sidedb {

// sidedb_apply_modifier(value, modifier) rounds, pads or truncates as an explicit cast does.
constexpr const char* kApplyModifierFunction = "sidedb_apply_modifier";
// sidedb_normalize(value) is equal for exactly those values that compare as equal.
constexpr const char* kNormalizeFunction = "sidedb_normalize";

// DuckDB's core functions must have been loaded.
void register_casts(duckdb::ExtensionLoader& loader);
void register_number_functions(duckdb::ExtensionLoader& loader);
void register_sum_aggregates(duckdb::ExtensionLoader& loader);
void register_datetime_functions(duckdb::ExtensionLoader& loader);
void register_shared_functions(duckdb::ExtensionLoader& loader);
void register_jsonb_operators(duckdb::ExtensionLoader& loader);
void register_dense_join_rule(duckdb::ExtensionLoader& loader);
void register_group_dictionary_rule(duckdb::ExtensionLoader& loader);

// A function that is computed row by row, as Result<Value> compute(std::span<const Value>, TimeZone).
template <typename Function>
duckdb::ScalarFunction make_row_function(const char* name, duckdb::vector<duckdb::LogicalType> argument_types,
                                         const duckdb::LogicalType& result_type, Function compute) {
  duckdb::ScalarFunction function(
      name, std::move(argument_types), result_type,
      [compute](duckdb::DataChunk& input, duckdb::ExpressionState& state, duckdb::Vector& result) {
        const TimeZone time_zone = QueryState::get_request(state.GetContext()).text_options.time_zone;
        evaluate_rows(input.data, input.size(), result,
                      [&](std::span<const Value> arguments) { return compute(arguments, time_zone); });
      });
  duckdb::BaseScalarFunction::SetReturnsError(function);
  return function;
}

// Adds overload to the existing function of its name, in place of one with the same argument types.
inline void replace_overload(duckdb::ExtensionLoader& loader, duckdb::ScalarFunction overload) {
  auto& overloads = loader.GetFunction(overload.name).functions.functions;
  std::erase_if(overloads, [&](const duckdb::ScalarFunction& other) { return other.arguments == overload.arguments; });
  overloads.push_back(std::move(overload));
}

}  // namespace sidedb
