// Builds and writes the rows of one table, enforcing NOT NULL and the primary key and maintaining its indexes.
#pragma once

#include "sql/executor/table_reference.h"
#include "sql/expression/expression.h"

namespace sidedb {

// The new values of a row.
struct RowAssignments {
  ExpressionList column_values;  // one per column, of its type; null keeps the old cell
  bool changes_keys = true;      // false if no column of the primary key or of an index is assigned
};

// It lives for one execution of a statement.
class TableWriter {
 public:
  TableWriter(const TableReference& reference, ExecutionContext& context)
      : reference_(reference), table_(*reference.table), context_(context) {}

  // Evaluates column_values in the current frame. old_row supplies the cells of null expressions.
  Task<Result<RowPointer>> build_row(const ExpressionList& column_values, std::string_view old_row = {});
  // Generates a new one if the table has a hidden key.
  Result<std::string> compute_primary_key(std::string_view row);
  // Locks key and returns its newest row. Only a check for uniqueness may ignore the snapshot.
  Task<Result<RowPointer>> lock_key(std::string_view key, bool ignore_snapshot);
  Error make_duplicate_key_error(std::string_view row);

  // The key of the row, or of old_row, is locked.
  Status insert_row(const KeyedRow& row) { return replace_row({}, row); }
  Status delete_row(const KeyedRow& old_row) { return replace_row(old_row, {}); }
  // old_row is the current row of the reference. Returns the new one.
  Task<Result<KeyedRow>> update_row(const KeyedRow& old_row, const RowAssignments& assignments);

 private:
  // Either row may be null.
  Status replace_row(const KeyedRow& old_row, const KeyedRow& new_row);
  Result<std::string> compute_index_key(size_t index_position, const KeyedRow& row, const CellList& cells) const;

  const TableReference& reference_;
  const Table& table_;
  ExecutionContext& context_;
  CellList cells_;
  CellArena arena_;
};

}  // namespace sidedb
