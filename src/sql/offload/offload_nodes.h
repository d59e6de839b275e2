// Plan nodes that continue on the scan workers when their input exceeds the row budget.
#pragma once

#include "sql/executor/plan.h"

namespace sidedb {

// plan is the one that gets the node.

// input is a whole SELECT, and plan has its columns. Offloading is impossible once the consumer has a row, so the node
// buffers the first ones.
PlanNodePointer make_query_offload_node(PlanNodePointer input, const Plan& plan);
// input is the query of an INSERT. It computes all rows before its first, in the slots from first_slot on.
PlanNodePointer make_insert_offload_node(PlanNodePointer input, const Plan& plan, size_t first_slot,
                                         std::vector<TypeId> types);
// input finds and locks all rows of target that an UPDATE or DELETE changes, before it produces the first. Workers only
// tell which keys can match, and input then runs again on those, so locks and rechecks work as always.
PlanNodePointer make_target_offload_node(PlanNodePointer input, const Plan& plan, const TableReference& target);

}  // namespace sidedb
