// The cells of one column that wait to be encoded, as parallel arrays.
#pragma once

#include <span>
#include <vector>

#include "common/row.h"

namespace sidedb {

// It does not own the byte strings. An element of the other arrays is unspecified unless its row has the matching kind.
struct ColumnCells {
  std::vector<CellKind> kinds;
  std::vector<int64_t> integers;
  // These two are empty until reserve_strings().
  std::vector<std::string_view> strings;
  std::vector<uint32_t> value_ids;  // zero, or the id that the column's encoder has given to the string

  // New rows are absent.
  void resize_rows(size_t row_count) {
    kinds.resize(row_count);
    integers.resize(row_count);
    if (!strings.empty()) reserve_strings();
  }
  void reserve_strings() {
    strings.resize(kinds.size());
    value_ids.resize(kinds.size());
  }
  void set_string(size_t row, std::string_view bytes, uint32_t value_id = 0) {
    if (strings.empty()) [[unlikely]]
      reserve_strings();
    strings[row] = bytes;
    value_ids[row] = value_id;
    kinds[row] = CellKind::kBytes;
  }
  void set_cell(size_t row, const Cell& cell) {
    if (cell.kind == CellKind::kBytes) return set_string(row, cell.bytes);
    integers[row] = cell.integer;
    kinds[row] = cell.kind;
  }
};

// Consecutive rows of a ColumnCells.
struct CellRange {
  CellRange(const ColumnCells& cells, size_t first_row, size_t row_count)
      : kinds(cells.kinds.data() + first_row, row_count),
        integers(cells.integers.data() + first_row),
        strings(cells.strings.empty() ? nullptr : cells.strings.data() + first_row),
        value_ids(cells.strings.empty() ? nullptr : cells.value_ids.data() + first_row) {}

  size_t get_row_count() const { return kinds.size(); }
  bool has_string(size_t row) const { return kinds[row] == CellKind::kBytes; }

  std::span<const CellKind> kinds;
  const int64_t* integers;
  const std::string_view* strings;
  const uint32_t* value_ids;
};

}  // namespace sidedb
