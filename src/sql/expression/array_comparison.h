// operand symbol ANY (array), and ALL.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/expression/expression.h"

namespace sidedb {

// True for = ANY and <> ALL with an operand of the elements' type.
bool is_membership_test(const Expression& comparison);

// comparison is a kAny or kAll node, and operand and array are the values of its arguments.
Result<Value> compare_with_elements(const Expression& comparison, const Value& operand, const Value& array,
                                    ExecutionContext& context);

// Evaluates such a node, which is not asynchronous. An array that is the same for every row is evaluated once per
// context, and hashed if it is searched repeatedly.
Result<Value> evaluate_array_comparison(const Expression& comparison, ExecutionContext& context);

constexpr int64_t kMinimumHashedElementCount = 16;

// The value of a kIn node that is not asynchronous, if its items are the same for every row and it is searched
// repeatedly. Otherwise nullopt.
Result<std::optional<Value>> search_hashed_list(const Expression& list, ExecutionContext& context);

}  // namespace sidedb
