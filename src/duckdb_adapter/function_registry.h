// The functions, aggregates and optimizer rules that are added to DuckDB, and the names by which translated queries
// call them.
#pragma once

#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include "duckdb_adapter/query_state.h"
#include "duckdb_adapter/type_mapping.h"

namespace sidedb {

// Followed by an operator's symbol or an aggregate's name, it names the variant with PostgreSQL's errors and rounding.
constexpr std::string_view kFunctionPrefix = "sidedb_";
// sidedb_evaluate(index, arguments...) runs a routine of the query.
constexpr const char* kRoutineFunction = "sidedb_evaluate";
// Their results are equal for exactly those values that are equal in SQL, and have the same order.
constexpr const char* kNumericKeyFunction = "sidedb_numeric_key";
constexpr const char* kIntervalKeyFunction = "sidedb_interval_key";
constexpr const char* kTrimPaddingFunction = "sidedb_trim_padding";
constexpr const char* kSortKeyFunction = "sidedb_sort_key";  // value, type OID
constexpr const char* kAddDaysFunction = "sidedb_add_days";
constexpr const char* kSubtractDaysFunction = "sidedb_subtract_days";
constexpr const char* kTruncateToMonthFunction = "sidedb_truncate_to_month";
constexpr const char* kMergeAverageFunction = "sidedb_merge_average";  // sum, count

// DuckDB's core functions must have been loaded.
void register_key_functions(duckdb::ExtensionLoader& loader);
void register_routine_function(duckdb::ExtensionLoader& loader);
void register_number_functions(duckdb::ExtensionLoader& loader);
void register_sum_aggregates(duckdb::ExtensionLoader& loader);
void register_statistical_aggregates(duckdb::ExtensionLoader& loader);
void register_datetime_functions(duckdb::ExtensionLoader& loader);
void register_dense_join_rule(duckdb::ExtensionLoader& loader);
void register_join_key_filter_rule(duckdb::ExtensionLoader& loader);
void register_decimal_arithmetic_rule(duckdb::ExtensionLoader& loader);
void register_partial_aggregation_rule(duckdb::ExtensionLoader& loader);
void register_sorted_aggregation_rule(duckdb::ExtensionLoader& loader);
void register_state_pool_rule(duckdb::ExtensionLoader& loader);
void register_lookup_join_rule(duckdb::ExtensionLoader& loader);
void register_ordered_partition_rule(duckdb::ExtensionLoader& loader);

}  // namespace sidedb
