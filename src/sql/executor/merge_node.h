// The plan node of MERGE. It produces one row for each row that it writes.
#pragma once

#include "sql/executor/plan_node.h"
#include "sql/executor/table_writer.h"

namespace sidedb {

enum class MergeCommand : uint8_t { kNothing, kInsert, kUpdate, kDelete };

struct MergeAction {
  bool is_matched = false;
  ExpressionPointer condition;  // may be null
  MergeCommand command = MergeCommand::kNothing;
  RowAssignments assignments;  // kInsert has a value for each column
};

// input joins the source with target, whose row is null without a match. It has read all rows before its first one.
PlanNodePointer make_merge_node(PlanNodePointer input, TableReference& target, const ExpressionPointer& join_condition,
                                std::vector<MergeAction> actions);

}  // namespace sidedb
