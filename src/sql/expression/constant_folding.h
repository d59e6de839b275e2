// PostgreSQL's planner evaluates the subexpressions that consist of constants and parameters, so their errors do not
// depend on the rows. Plans here are shared between parameter values, so each execution does that first.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/expression/expression.h"

namespace sidedb {

// The first error of a constant subexpression, apart from those that a constant condition makes unreachable. Only the
// parameters of context are used.
Status check_constant_subexpressions(const Expression& expression, ExecutionContext& context);

}  // namespace sidedb
