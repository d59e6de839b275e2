// The statements that a session is running. There are several while a function or trigger runs its own.
#pragma once

#include "sql/executor/plan.h"

namespace sidedb {

// It is the session's innermost statement while it exists. It continues the enclosing statement's count of examined
// rows, so that they share one row budget.
class RunningStatement {
 public:
  // plan is null for DO and TRUNCATE. Both are null for other DDL, in which a function may not write.
  RunningStatement(SessionState& session, const Plan* plan, ExecutionContext* context);
  RunningStatement(const RunningStatement&) = delete;
  RunningStatement& operator=(const RunningStatement&) = delete;
  ~RunningStatement();

  ExecutionContext* get_context() const { return context_; }
  bool may_write() const { return may_write_; }
  // For a table outside the plan whose definition the statement relies on until its end, as that of a foreign key.
  void add_reached_table(ObjectId table);
  // Of this statement and of the enclosing ones. It ignores a reference of the plan with a weaker lock than
  // minimum_mode.
  bool uses_table(const Table& table, TableLockMode minimum_mode) const;

 private:
  uint64_t& get_examined_row_count() {
    return context_ != nullptr ? context_->examined_row_count : examined_row_count_;
  }

  SessionState& session_;
  const Plan* plan_;
  ExecutionContext* context_;
  RunningStatement* enclosing_;
  bool may_write_;
  uint64_t examined_row_count_ = 0;  // without a context
  absl::InlinedVector<ObjectId, 8> reached_tables_;
};

}  // namespace sidedb
