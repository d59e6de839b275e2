#include "sql/rows/enum_columns.h"

#include "catalog/user_object_lookup.h"
#include "types/enum_value.h"

namespace sidedb {

EnumColumns::EnumColumns(const Table& table) {
  for (const UserObjectPointer& object : table.environment.objects) {
    for (size_t i = 0; i < table.columns.size() && object->get_enum() != nullptr; ++i) {
      const TypeId type = table.columns[i].type.id;
      if (type == get_type_id(*object) || get_element_type(type) == get_type_id(*object))
        definitions_[i] = {type, encode_enum_definition(*object)};
    }
  }
}

Status EnumColumns::resolve_cell(size_t column_index, Cell& cell, CellArena& arena) const {
  const auto found = definitions_.find(column_index);
  if (found == definitions_.end() || cell.kind != CellKind::kBytes) return Ok{};
  const auto& [type, definition] = found->second;
  if (is_enum_type(type)) {
    SIDEDB_ASSIGN(cell.bytes, resolve_enum_bytes(definition, cell.bytes));
    return Ok{};
  }
  SIDEDB_ASSIGN(const Value array, resolve_enum_value(definition, type, convert_cell_to_value({type}, cell)));
  cell.bytes = arena.allocate_string().append(array.get_string());
  return Ok{};
}

Status EnumColumns::resolve_cells(std::span<Cell> cells, CellArena& arena) const {
  for (const auto& [column_index, definition] : definitions_)
    SIDEDB_TRY(resolve_cell(column_index, cells[column_index], arena));
  return Ok{};
}

}  // namespace sidedb
