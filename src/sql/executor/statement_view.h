// The engine's reads see a transaction's latest writes, but a statement must see neither its own nor those of the
// routines that it calls. If it could, it runs in a view. See journal/routine-visibility.md.
#pragma once

#include "sql/executor/plan.h"

namespace sidedb {

// While it exists, reads see only the writes before it. Within a view, as in a STABLE function, it keeps that one.
class StatementViewScope {
 public:
  explicit StatementViewScope(EngineSession& engine);
  StatementViewScope(const StatementViewScope&) = delete;
  StatementViewScope& operator=(const StatementViewScope&) = delete;
  ~StatementViewScope();

 private:
  EngineSession& engine_;
  std::shared_ptr<StatementView> view_;  // null unless this scope has entered one
};

// While it exists, reads see all writes and statements take their own snapshots, as in a VOLATILE function.
class LatestWritesScope {
 public:
  explicit LatestWritesScope(EngineSession& engine);
  LatestWritesScope(const LatestWritesScope&) = delete;
  LatestWritesScope& operator=(const LatestWritesScope&) = delete;
  ~LatestWritesScope() { engine_.leave_statement_view(); }

 private:
  EngineSession& engine_;
};

// Of the expressions that have been bound so far.
bool calls_volatile_routines(const Plan& plan);
// Whether a write to table may call a routine that the statement does not name: in a trigger or a CHECK constraint.
bool may_call_routines_on_write(const Table& table);
// For a row that a statement is about to change, and that a statement of one of its routines has written.
Error make_triggered_change_error();

// Runs input in a StatementViewScope, and sets ExecutionContext::calls_volatile_routines.
PlanNodePointer make_statement_view_node(PlanNodePointer input, bool calls_volatile_routines);
// Skips a row of reference that it has already produced.
PlanNodePointer make_distinct_target_node(PlanNodePointer input, const TableReference& reference);

}  // namespace sidedb
