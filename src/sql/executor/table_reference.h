// One use of a table in a statement, and the frame slots of the columns that the statement reads from it.
#pragma once

#include <set>
#include "sql/executor/execution_context.h"
#include "sql/rows/row_builder.h"

namespace sidedb {

using CellList = absl::InlinedVector<Cell, 32>;

struct ColumnSlot {
  size_t column_index = 0;  // in Table::columns
  size_t slot = 0;
  bool is_only_row_field = false;  // the statement reads the column only as a part of the whole row
};

// The binder adds column slots; it is immutable afterwards.
struct TableReference {
  std::shared_ptr<const Table> table;
  std::string name;      // the alias, if it has one
  size_t row_index = 0;  // in RowFrame::rows
  RowBuilder codec;
  std::vector<ColumnSlot> column_slots;  // in column order
  bool returns_written_rows = false;     // the statement has RETURNING
  bool is_scanned = false;
  TableLockMode lock_mode = TableLockMode::kAccessShare;  // kRowShare if it locks rows, kRowExclusive if it writes them
  std::set<size_t> assigned_columns;                      // the indexes of the columns that an INSERT or UPDATE names

  std::set<size_t> updated_columns;  // those that a SET clause names

  bool are_rows_locked() const { return lock_mode != TableLockMode::kAccessShare; }

  // As load_row(), for a row that the statement has just written. Does nothing if no expression will read it.
  Status load_written_row(RowFrame& frame, KeyedRow row) const {
    return returns_written_rows ? load_row(frame, std::move(row)) : Ok{};
  }
  // Makes row the current one in frame, decoding only the referenced columns.
  Status load_row(RowFrame& frame, KeyedRow row) const;
  // key belongs to the index at index_position, or without one to the table.
  Result<std::string_view> extract_primary_key(std::optional<size_t> index_position, std::string_view key) const {
    return index_position ? codec.extract_primary_key(*index_position, key) : key;
  }
  // The cells view row.
  Status decode_row(std::string_view row, CellList& cells) const;
  // The index of the column that slot holds, if it is one of this reference.
  std::optional<size_t> find_column_index(size_t slot) const;
};

}  // namespace sidedb
