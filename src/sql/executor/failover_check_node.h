// The reply to an UPDATE by primary key need not wait for the commits that wrote the row before. Its success must then
// hold whichever of those commits a failover loses.
#pragma once

#include "sql/executor/plan_node.h"
#include "sql/executor/table_writer.h"

namespace sidedb {

// input produces at most one row of target, which is locked. Once the consumer has applied assignments to it, the node
// tries them on each row that a failover may restore, and sets ExecutionContext::depends_on_undurable_row unless all
// succeed. assignments are not volatile, the table has no CHECK constraint, and the statement has no RETURNING.
PlanNodePointer make_failover_check_node(PlanNodePointer input, const TableReference& target,
                                         RowAssignments assignments);

}  // namespace sidedb
