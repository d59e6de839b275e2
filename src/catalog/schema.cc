#include "catalog/schema.h"

#include <algorithm>
#include <set>

#include "common/check.h"

namespace sidedb {

bool Index::is_plain() const {
  return predicate.empty() &&
         std::ranges::all_of(columns, [](const KeyColumn& part) { return part.expression.empty(); });
}

std::vector<ColumnId> Index::list_read_columns() const {
  std::set<ColumnId> ids(expression_columns.begin(), expression_columns.end());
  for (const KeyColumn& part : columns) {
    if (part.column) ids.insert(part.column);
  }
  return {ids.begin(), ids.end()};
}

const Column* Table::find_column(std::string_view column_name) const {
  const auto column = std::ranges::find(columns, column_name, &Column::name);
  return column == columns.end() ? nullptr : &*column;
}

size_t Table::get_column_index(ColumnId column) const {
  const auto position = std::ranges::lower_bound(columns, column, {}, &Column::id);
  SIDEDB_CHECK(position != columns.end() && position->id == column, "table {} has no column {}", name, column);
  return position - columns.begin();
}

std::vector<MapId> Table::list_maps() const {
  std::vector<MapId> maps{id};
  for (const Index& index : indexes) maps.push_back(index.id);
  return maps;
}

}  // namespace sidedb
