// The functions, operators and aggregates of the scan endpoint: the primary's, except those that need a session, and
// further ones for analysis.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

// (count, sum, sum of squares, is_sample, takes_root): the variance or standard deviation of numerics.
constexpr std::string_view kNumericVarianceFunction = "VARIANCE";

const FunctionRegistry& get_scan_functions();

// A part of get_scan_functions().
void register_analytic_functions(FunctionRegistry& registry);

}  // namespace sidedb
