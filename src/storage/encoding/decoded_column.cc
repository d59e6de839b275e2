#include "storage/encoding/decoded_column.h"

#include <algorithm>

namespace sidedb {

void DecodedColumn::replace_absent_cells(size_t row_count, const Cell& value) {
  if (has_only_kind(CellKind::kAbsent)) kinds.assign(std::max(kinds.size(), row_count), CellKind::kAbsent);
  if (value.kind == CellKind::kInteger && integers.size() < row_count) integers.resize(row_count);
  if (value.kind == CellKind::kBytes && strings.size() < row_count) strings.resize(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    const Cell cell = kinds[row] == CellKind::kAbsent ? value : get_cell(row);
    kinds[row] = cell.kind;
    if (cell.kind == CellKind::kInteger) integers[row] = cell.integer;
    if (cell.kind == CellKind::kBytes) strings[row] = cell.bytes;
  }
  dictionary = nullptr;
  kind_mask = (kind_mask & ~(1 << static_cast<int>(CellKind::kAbsent))) | 1 << static_cast<int>(value.kind);
}

}  // namespace sidedb
