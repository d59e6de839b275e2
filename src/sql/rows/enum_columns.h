// Applies resolve_enum_value() to the cells of rows that no bound expression computes: those of loads and rewrites.
#pragma once

#include <map>

#include "catalog/schema.h"
#include "types/cell.h"

namespace sidedb {

class EnumColumns {
 public:
  explicit EnumColumns(const Table& table);

  // It ignores a column of another type. The cell then views this object or arena.
  Status resolve_cell(size_t column_index, Cell& cell, CellArena& arena) const;
  Status resolve_cells(std::span<Cell> cells, CellArena& arena) const;

 private:
  std::map<size_t, std::pair<TypeId, std::string>> definitions_;  // by column index
};

}  // namespace sidedb
