// Evaluates small expressions over integers, such as most filters and counters, without Values for their inner nodes.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/expression/expression.h"

namespace sidedb {

// kNone unless the arguments of expression have an operation too.
IntegerOperation find_integer_operation(const Expression& expression);

// Returns false for a leaf, an expression without an operation, a NULL and an overflow. The general evaluator handles
// those.
bool try_evaluate_integer(const Expression& expression, const ExecutionContext& context, int64_t& result);

}  // namespace sidedb
