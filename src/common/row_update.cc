#include "common/row_update.h"

#include "common/row.h"

namespace sidedb {

std::string update_row_columns(std::string_view row, std::string_view new_cells) {
  std::string updated;
  updated.reserve(row.size() + new_cells.size());
  RowWriter writer(updated);
  RowReader old_reader(row);
  bool has_old_cell = old_reader.read_next();
  for (RowReader new_reader(new_cells); new_reader.read_next();) {
    for (; has_old_cell && old_reader.get_column() <= new_reader.get_column(); has_old_cell = old_reader.read_next()) {
      if (old_reader.get_column() < new_reader.get_column())
        writer.append_cell(old_reader.get_column(), old_reader.get_cell());
    }
    writer.append_cell(new_reader.get_column(), new_reader.get_cell());
  }
  for (; has_old_cell; has_old_cell = old_reader.read_next())
    writer.append_cell(old_reader.get_column(), old_reader.get_cell());
  return updated;
}

}  // namespace sidedb
