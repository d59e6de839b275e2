// operand symbol ANY (array), and ALL.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/expression/expression.h"

namespace sidedb {

// comparison is a kAny or kAll node, and operand and array are the values of its arguments.
Result<Value> compare_with_elements(const Expression& comparison, const Value& operand, const Value& array,
                                    ExecutionContext& context);

}  // namespace sidedb
