// The functions, operators and aggregates of the scan endpoint: the primary's, except those that need a session, and
// further ones for analysis.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

// (count, sum, sum of squares, is_sample, takes_root): the variance or standard deviation of numerics.
constexpr std::string_view kNumericVarianceFunction = "VARIANCE";
constexpr std::string_view kSeriesFunction = "generate_series";

const FunctionRegistry& get_scan_functions();

// The parts of get_scan_functions().
void register_mathematical_functions(FunctionRegistry& registry);
void register_analytic_functions(FunctionRegistry& registry);

}  // namespace sidedb
