// The self-describing row format of the log, the primary's cache and point reads. Storage needs no schema: it sees only
// column ids and cells. types/ maps SQL values to cells.
//
// A row is a sequence of cells in ascending column order. Each starts with varint(column id delta << 2 | kind),
// followed by a zigzag varint (kInteger) or a length-prefixed string (kBytes).
#pragma once

#include "common/bytes.h"
#include "common/ids.h"

namespace sidedb {

enum class CellKind : uint8_t {
  kAbsent,  // the row does not store the column, for example because the column was added later
  kNull,
  kInteger,
  kBytes,
};

// A view: it does not own bytes.
struct Cell {
  CellKind kind = CellKind::kAbsent;
  int64_t integer = 0;
  std::string_view bytes;

  static Cell make_null() { return {CellKind::kNull}; }
  static Cell make_integer(int64_t value) { return {CellKind::kInteger, value}; }
  static Cell make_bytes(std::string_view value) { return {CellKind::kBytes, 0, value}; }
  bool operator==(const Cell&) const = default;
};

// Appends one row to output, which must outlive the writer.
class RowWriter {
 public:
  explicit RowWriter(std::string& output) : output_(output) {}

  // column must be greater than that of the previous call.
  void append_cell(ColumnId column, const Cell& cell) {
    if (cell.kind == CellKind::kAbsent) return;
    append_varint(output_, uint64_t{column.value - previous_column_.value} << 2 | static_cast<uint8_t>(cell.kind));
    previous_column_ = column;
    if (cell.kind == CellKind::kInteger) append_varint(output_, encode_zigzag(cell.integer));
    if (cell.kind == CellKind::kBytes) append_length_prefixed(output_, cell.bytes);
  }
  // cells, of which the last is of last_column, followed a cell of get_last_column() in their row.
  void append_encoded_cells(std::string_view cells, ColumnId last_column) {
    output_ += cells;
    previous_column_ = last_column;
  }
  ColumnId get_last_column() const { return previous_column_; }

 private:
  std::string& output_;
  ColumnId previous_column_;
};

// Iterates over the cells of a row, which must outlive the reader and the cells.
class RowReader {
 public:
  explicit RowReader(std::string_view row) : reader_(row) {}

  // Moves to the next cell. Returns false at the end of the row or at malformed bytes.
  [[gnu::always_inline]] bool read_next() {
    if (reader_.is_at_end()) return false;
    const uint64_t tag = reader_.read_varint();
    column_.value += static_cast<uint32_t>(tag >> 2);
    cell_ = Cell{static_cast<CellKind>(tag & 3)};
    if (cell_.kind == CellKind::kInteger) cell_.integer = decode_zigzag(reader_.read_varint());
    if (cell_.kind == CellKind::kBytes) cell_.bytes = reader_.read_length_prefixed();
    return !reader_.has_failed();
  }

  ColumnId get_column() const { return column_; }
  const Cell& get_cell() const { return cell_; }
  std::string_view get_remaining() const { return reader_.get_remaining(); }
  bool has_failed() const { return reader_.has_failed(); }

 private:
  ByteReader reader_;
  ColumnId column_;
  Cell cell_;
};

}  // namespace sidedb
