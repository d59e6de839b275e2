// Finds the run-time parameters that a call or a cast reads.
#pragma once

#include <span>

#include "pgwire/read_settings.h"
#include "sql/expression/expression.h"

namespace sidedb {

// function is null for a cast. The parameters that arguments read themselves are not added.
void collect_read_settings(const Function* function, TypeId result_type, std::span<const ExpressionPointer> arguments,
                           ReadSettings& settings);

}  // namespace sidedb
