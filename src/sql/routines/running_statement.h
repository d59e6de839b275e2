// The statements that a session is running. There are several while a function or trigger runs its own.
#pragma once

#include "sql/executor/plan.h"

namespace sidedb {

// It is the session's innermost statement while it exists.
class RunningStatement {
 public:
  // plan is null for DO and CALL. Both are null for DDL, in which a function may not write.
  RunningStatement(SessionState& session, const Plan* plan, ExecutionContext* context)
      : session_(session), plan_(plan), context_(context), enclosing_(std::exchange(session.running_statement, this)) {}
  RunningStatement(const RunningStatement&) = delete;
  RunningStatement& operator=(const RunningStatement&) = delete;
  ~RunningStatement() { session_.running_statement = enclosing_; }

  ExecutionContext* get_context() const { return context_; }
  bool is_nested() const { return enclosing_ != nullptr; }
  // For a table outside the plan whose definition the statement relies on until its end, as that of a foreign key.
  void add_reached_table(ObjectId table);
  // Of this statement and of the enclosing ones.
  bool uses_table(const Table& table) const;
  // Precedes a write of this statement, which the scans of the enclosing ones must not see. old_row is null for an
  // insert.
  Status hide_write(const TableReference& reference, std::string_view key, const RowPointer& old_row) const;
  // Counts them as memory of the outermost statement.
  Status count_notice_bytes(size_t byte_count);

 private:
  SessionState& session_;
  const Plan* plan_;
  ExecutionContext* context_;
  RunningStatement* enclosing_;
  absl::InlinedVector<ObjectId, 8> reached_tables_;
  MemoryCharge notice_memory_;
};

}  // namespace sidedb
