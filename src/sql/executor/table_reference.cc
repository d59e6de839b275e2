#include "sql/executor/table_reference.h"

#include <algorithm>

namespace sidedb {

Status TableReference::load_row(RowFrame& frame, KeyedRow row) const {
  const DetachableSection section(row.row.get_memory_bytes());
  RowReader reader(*row.row);
  for (const auto& [column_index, slot, is_only_row_field] : column_slots) {
    const Column& column = table->columns[column_index];
    while (reader.get_column() < column.id && reader.read_next()) {
    }
    if (reader.has_failed()) return make_error(ErrorCode::kDataCorrupted, "malformed row in table \"{}\"", table->name);
    frame.slots[slot] = reader.get_column() == column.id
                            ? convert_cell_to_value(column.type, reader.get_cell())
                            : convert_cell_to_value(column.type, column.absent_value.get_cell());
  }
  frame.rows[row_index] = std::move(row);
  return Ok{};
}

Status TableReference::decode_row(std::string_view row, CellList& cells) const {
  cells.resize(table->columns.size());
  return codec.decode_row(row, cells);
}

std::optional<size_t> TableReference::find_column_index(size_t slot) const {
  const auto found = std::ranges::find(column_slots, slot, &ColumnSlot::slot);
  if (found == column_slots.end()) return std::nullopt;
  return found->column_index;
}

}  // namespace sidedb
