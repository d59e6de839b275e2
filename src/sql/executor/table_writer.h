// Builds and writes the rows of one table, enforcing its constraints and maintaining its indexes.
#pragma once

#include "sql/executor/table_reference.h"
#include "sql/expression/expression.h"

namespace sidedb {

class TableTriggers;

// The new values of a row.
struct RowAssignments {
  ExpressionList column_values;  // one per column, of its type; null keeps the old cell
  bool changes_keys = true;      // false if no column of the primary key, an index or a foreign key is assigned
};

// It lives for one execution of a statement.
class TableWriter {
 public:
  // constraints is the table's if has_constraints() holds for it, and otherwise null.
  TableWriter(const TableReference& reference, ExecutionContext& context,
              std::shared_ptr<const TableConstraints> constraints);

  const TableConstraints* get_constraints() const { return constraints_.get(); }
  // Evaluates column_values in the current frame, and checks NOT NULL and CHECK constraints. old_row supplies the cells
  // of null expressions. The result is null if a trigger skips the row.
  Task<Result<RowPointer>> build_row(const ExpressionList& column_values, const RowPointer* old_row = nullptr);
  // Generates a new one if the table has a hidden key.
  Result<std::string> compute_primary_key(std::string_view row);
  // Locks key for an insert or an update, and returns its newest row. Only a check for uniqueness may ignore the
  // snapshot.
  Task<Result<RowPointer>> lock_key(std::string_view key, bool ignore_snapshot);
  // Locks key for a new row, and returns its newest row. kSerializationFailure if it has none but the transaction's
  // snapshot has one, because a key cannot show both that row and the new one.
  Task<Result<RowPointer>> lock_new_key(std::string_view key);
  Error make_duplicate_key_error(std::string_view row);

  // Either row may be null; their keys are locked. If the table has constraints, TableConstraints::prepare_write()
  // comes first.
  Status replace_row(const KeyedRow& old_row, const KeyedRow& new_row);
  // old_row is the current row of the reference. Returns the new one, whose row is null if a trigger has skipped it.
  Task<Result<KeyedRow>> update_row(const KeyedRow& old_row, const RowAssignments& assignments);
  // Returns false if a trigger has skipped it.
  Task<Result<bool>> delete_row(const KeyedRow& old_row);
  bool has_triggers() const { return triggers_ != nullptr; }
  // These precede and follow the rows of each operation of a statement, if has_triggers().
  Task<Status> begin_operation(TriggerFlag operation);
  Task<Status> end_operation(TriggerFlag operation);
  // Follows the write of a row, if has_triggers(). update_row() and delete_row() call it themselves.
  Task<Status> add_row_events(const RowPointer& old_row, const RowPointer& new_row);
  // After update_row() has failed with kUniqueViolation: whether updating old_row first would free a unique value that
  // the rejected row needs.
  Task<Result<bool>> frees_rejected_value(const KeyedRow& old_row, const RowAssignments& assignments);

 private:
  // Fails if a routine has changed old_row since the statement locked it.
  Status check_row_is_unchanged(const KeyedRow& old_row) const;
  // The encoded primary key and unique index values of row.
  Result<std::vector<std::string>> list_unique_values(const RowPointer& row);
  // Computes the generated columns of row, and checks NOT NULL.
  Status complete_row(std::string& row);
  Error make_null_value_error(const Column& column, std::string_view row);
  // For a violation whose detail shows row: a role without SELECT sees only the columns that it has assigned.
  Error hide_unreadable_columns(Error error, std::string_view row);
  Result<std::string> compute_index_key(size_t index_position, const KeyedRow& row, const CellList& cells) const;

  const TableReference& reference_;
  const Table& table_;
  ExecutionContext& context_;
  std::shared_ptr<const TableConstraints> constraints_;
  const TableTriggers* triggers_;  // of constraints_; null unless one is enabled
  RowPointer rejected_row_;        // the latest new row of update_row() that was a duplicate
  CellList cells_;
  CellArena arena_;
};

}  // namespace sidedb
