#include "sql/rows/enum_columns.h"

#include "catalog/user_object_lookup.h"
#include "types/enum_value.h"

namespace sidedb {

EnumColumns::EnumColumns(const Table& table) {
  for (size_t i = 0; i < table.columns.size(); ++i) {
    const TypeId type = table.columns[i].type.id;
    const TypeId scalar_type = is_array_type(type) ? get_element_type(type) : type;
    if (!is_enum_type(scalar_type)) continue;
    // A definition without labels refuses every value, which would otherwise be stored without its sort key.
    definitions_[i] = {type, "without a definition"};
    for (const UserObjectPointer& object : table.environment.objects) {
      if (object->get_enum() != nullptr && get_type_id(*object) == scalar_type)
        definitions_[i].second = encode_enum_definition(*object);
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
