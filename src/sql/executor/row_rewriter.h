// Writes a row from new cells and those of an old row. It copies each run of unchanged cells as bytes.
#pragma once

#include "catalog/schema.h"
#include "common/row.h"
#include "runtime/detachable_section.h"

namespace sidedb {

// Columns are added in ascending order. old_row and output outlive the object.
class RowRewriter {
 public:
  RowRewriter(std::string_view old_row, std::string& output) : reader_(old_row), output_(output), writer_(output) {}

  void add_new_cell(ColumnId column, const Cell& cell) {
    write_run();
    writer_.append_cell(column, cell);
  }

  void add_old_cell(const Column& column) {
    // The tag of a cell is relative to the previous column, so a run needs the same one in both rows.
    ColumnId previous_column;
    std::string_view cell_bytes;
    while (reader_.get_column() < column.id && !reader_.get_remaining().empty()) {
      previous_column = reader_.get_column();
      cell_bytes = reader_.get_remaining();
      reader_.read_next();
    }
    cell_bytes.remove_suffix(std::min(cell_bytes.size(), reader_.get_remaining().size()));
    if (reader_.get_column() != column.id) return add_new_cell(column.id, column.absent_value.get_cell());
    if (cell_bytes.empty() || previous_column != (run_.empty() ? writer_.get_last_column() : run_column_))
      return add_new_cell(column.id, reader_.get_cell());
    run_ = {run_.empty() ? cell_bytes.data() : run_.data(), run_.size() + cell_bytes.size()};
    run_column_ = column.id;
  }

  // Returns false if the old row is malformed.
  bool finish_row() {
    write_run();
    return !reader_.has_failed();
  }

 private:
  void write_run() {
    if (run_.empty()) return;
    const DetachableSection section(run_.size() + output_.size());
    writer_.append_encoded_cells(std::exchange(run_, {}), run_column_);
  }

  RowReader reader_;
  const std::string& output_;
  RowWriter writer_;
  std::string_view run_;  // of the old row; not written yet
  ColumnId run_column_;   // of the last cell in run_
};

}  // namespace sidedb
