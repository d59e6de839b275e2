// Serializes the expression of a Routine for another scan worker, which runs the same executable.
#pragma once

#include <optional>

#include "sql/expression/expression.h"

namespace sidedb {

// Returns nullopt if expression is very large, or calls a function that no registry has.
std::optional<std::string> encode_routine_expression(const Expression& expression);
Result<ExpressionPointer> decode_routine_expression(std::string_view bytes);

}  // namespace sidedb
