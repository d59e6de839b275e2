// UNION, INTERSECT and EXCEPT. Both inputs of a node produce their rows in the slots of columns, and so does the node.
#pragma once

#include "sql/executor/plan_node.h"

namespace sidedb {

enum class SetOperator : uint8_t { kUnion, kIntersect, kExcept };

// The rows of the previous iteration of a recursive union.
struct WorkingTable {
  size_t iteration_slot = 0;  // changes with every iteration, so that a materialization can depend on it
};

struct SetOperationOptions {
  SetOperator set_operator = SetOperator::kUnion;
  bool keeps_duplicates = false;
  // If set, the right input of the union is repeated until it produces no new row.
  std::shared_ptr<const WorkingTable> working_table;
};

PlanNodePointer make_set_operation_node(PlanNodePointer left, PlanNodePointer right, std::vector<SortKey> columns,
                                        SetOperationOptions options);
PlanNodePointer make_working_table_node(std::shared_ptr<const WorkingTable> table, std::vector<size_t> slots);

}  // namespace sidedb
