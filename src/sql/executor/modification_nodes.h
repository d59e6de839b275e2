// The plan nodes of INSERT, UPDATE and DELETE. Each produces the affected rows, for RETURNING as the current row of
// target. Their input must not read the target table after its first row, because reads see the transaction's own
// writes, unless the plan runs in a view.
#pragma once

#include "sql/executor/plan_node.h"
#include "sql/executor/table_writer.h"

namespace sidedb {

enum class ConflictAction : uint8_t { kFail, kDoNothing, kUpdate };

struct ConflictClause {
  ConflictAction action = ConflictAction::kFail;
  // The unique keys whose conflicts action applies to.
  bool is_primary_key_arbiter = false;
  std::vector<size_t> arbiter_indexes;  // positions in Table::indexes followed by Table::pending_indexes
  // For kUpdate.
  const TableReference* excluded = nullptr;  // receives the proposed row
  ExpressionPointer predicate;               // may be null
  RowAssignments assignments;
  bool has_subquery = false;  // in assignments or predicate
};

// Inserts all of rows for each input row. A row has one expression per column.
PlanNodePointer make_insert_node(PlanNodePointer input, const TableReference& target, std::vector<ExpressionList> rows,
                                 ConflictClause conflict_clause);
// The input's rows of target are locked.
PlanNodePointer make_update_node(PlanNodePointer input, const TableReference& target, RowAssignments assignments);
PlanNodePointer make_delete_node(PlanNodePointer input, const TableReference& target);

}  // namespace sidedb
