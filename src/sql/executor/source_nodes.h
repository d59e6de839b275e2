// The plan nodes that generate rows without reading a table.
#pragma once

#include "sql/executor/plan_node.h"

namespace sidedb {

// A call of a set-returning function, or any other expression, which yields one row.
struct SetCall {
  ExpressionPointer expression;
  size_t first_slot = 0;
  size_t column_count = 1;
};

// A row has one expression for each of slots.
PlanNodePointer make_values_node(std::vector<ExpressionList> rows, std::vector<size_t> slots);
// Produces the n-th rows of all calls together, with NULL for a call that has fewer, and with n in ordinality_slot.
PlanNodePointer make_function_node(std::vector<SetCall> calls, std::optional<size_t> ordinality_slot = std::nullopt);

}  // namespace sidedb
