// Locks the rows of a query. Under READ COMMITTED a lock may find a newer version than the one that the query has read.
#pragma once

#include "sql/executor/plan_node.h"

namespace sidedb {

struct RowLockRequest {
  TableReference* reference = nullptr;
  RowLockMode mode = RowLockMode::kUpdate;
  LockConflictAction conflict_action = LockConflictAction::kWait;
};

// Decides whether a result row is still valid with newer versions of its locked rows.
struct Recheck {
  // The row is skipped unless it is true. It sets the columns of a left join that no longer matches to NULL. May be
  // null.
  ExpressionPointer predicate;
  // The inputs of the parts of the query that predicate does not cover. A change of one restarts the statement.
  std::vector<size_t> restart_slots;
  // If the statement cannot restart, the query runs again for the changed row alone. This has the slots of its result,
  // and is unset if the query is volatile.
  std::optional<FrameLayout> reevaluation_layout;
  std::vector<size_t> reevaluation_slots;  // only a change of one of these in a locked row can change restart_slots
};

// Locks each row, and continues with its newest version, which may have another key, if that exists and passes recheck.
// If recheck has restart_slots, the plan needs a restart node.
PlanNodePointer make_lock_node(PlanNodePointer input, std::vector<RowLockRequest> locks, Recheck recheck);
// Omits each row of which a function has written a locked row since its lock node produced it. PostgreSQL does so
// because it computes the select list before it locks.
PlanNodePointer make_written_row_filter(PlanNodePointer input, std::vector<RowLockRequest> locks);

}  // namespace sidedb
