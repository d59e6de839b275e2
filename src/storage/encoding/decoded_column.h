// The cells of one column for a sequence of rows.
#pragma once

#include <vector>

#include "common/row.h"
#include "storage/encoding/dictionary.h"

namespace sidedb {

// Reuse one object per column, so that decoding does not allocate. The arrays may be longer than the row count.
// Entries of `integers`, `codes` and `strings` whose row has another kind are unspecified, but codes are in range.
struct DecodedColumn {
  std::vector<CellKind> kinds;
  // Bit (1 << kind) is set for each kind that may occur. With a single bit set, `kinds` need not be read.
  uint8_t kind_mask = 0;
  std::vector<int64_t> integers;  // if has_kind(kInteger)
  // If has_kind(kBytes): `codes` when dictionary is set, otherwise `strings`.
  const Dictionary* dictionary = nullptr;
  std::vector<uint32_t> codes;
  // They point into the encoded input or `buffer`, so they are valid until the next decoding into this object.
  std::vector<std::string_view> strings;
  std::unique_ptr<char[]> buffer;
  size_t buffer_capacity = 0;

  bool has_kind(CellKind kind) const { return (kind_mask >> static_cast<int>(kind) & 1) != 0; }
  bool has_only_kind(CellKind kind) const { return kind_mask == 1 << static_cast<int>(kind); }

  // Stores value, whose bytes must stay valid, in the absent cells.
  void replace_absent_cells(size_t row_count, const Cell& value);

  Cell get_cell(size_t index) const {
    if (kinds[index] == CellKind::kInteger) return Cell::make_integer(integers[index]);
    if (kinds[index] != CellKind::kBytes) return Cell{kinds[index]};
    return Cell::make_bytes(dictionary != nullptr ? dictionary->get_values()[codes[index]] : strings[index]);
  }
};

}  // namespace sidedb
