#include "types/table_codec.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/varint_writer.h"
#include "types/text_format.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumCellHeaderBytes = 2 * kMaximumVarintBytes;

// What RowWriter writes for a cell, except the bytes of its string. Returns the end.
char* write_cell_header(char* output, uint32_t column_delta, const Cell& cell) {
  output = write_varint(output, uint64_t{column_delta} << 2 | static_cast<uint8_t>(cell.kind));
  if (cell.kind == CellKind::kNull) return output;
  return write_varint(output, cell.kind == CellKind::kInteger ? encode_zigzag(cell.integer) : cell.bytes.size());
}

}  // namespace

KeyCodec::KeyCodec(const Table& table, std::string key_name, std::span<const KeyColumn> columns)
    : key_name_(std::move(key_name)) {
  size_t expression_index = table.columns.size();
  for (const KeyColumn& key_column : columns) {
    KeyPartFormat format{key_column.expression_type, key_column.is_nullable, key_column.is_descending,
                         key_column.is_null_smallest};
    if (!key_column.expression.empty()) {
      parts_.push_back({expression_index++, key_column.expression, format});
      continue;
    }
    const auto column = std::ranges::find(table.columns, key_column.column, &Column::id);
    SIDEDB_CHECK(column != table.columns.end());
    format.type = column->type;
    parts_.push_back({static_cast<size_t>(column - table.columns.begin()), column->name, format});
  }
}

Status KeyCodec::append_key(std::string& output, std::span<const Cell> cells) const {
  const size_t initial_size = output.size();
  for (const Part& part : parts_) {
    const Cell& cell = cells[part.column_index];
    if (!part.format.is_nullable && is_null_cell(cell)) {
      return make_error(ErrorCode::kNotNullViolation, "null value in column \"{}\" violates not-null constraint",
                        part.column_name);
    }
    append_key_part(output, part.format, cell);
  }
  if (const size_t key_size = output.size() - initial_size; key_size > kMaximumKeyBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "index row size {} exceeds maximum {} for index \"{}\"",
                      key_size, kMaximumKeyBytes, key_name_);
  }
  return Ok{};
}

bool KeyCodec::has_null(std::span<const Cell> cells) const {
  return std::ranges::any_of(parts_, [&](const Part& part) { return is_null_cell(cells[part.column_index]); });
}

Result<std::string_view> KeyCodec::get_key_suffix(std::string_view key) const {
  for (const Part& part : parts_) {
    const std::optional<size_t> part_size = get_key_part_size(key, part.format);
    if (!part_size)
      return make_error(ErrorCode::kDataCorrupted, "a key of index \"{}\" ends within column \"{}\"", key_name_,
                        part.column_name);
    key.remove_prefix(*part_size);
  }
  return key;
}

std::string KeyCodec::format_key(std::span<const Cell> cells) const {
  std::vector<std::string_view> names;
  std::vector<std::string> values;
  for (const Part& part : parts_) {
    names.push_back(part.column_name);
    values.push_back(
        format_value(part.format.type.id, convert_cell_to_value(part.format.type, cells[part.column_index])));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

TableCodec::TableCodec(const Table& table) : primary_key_(table, table.primary_key_name, table.primary_key) {
  for (const Column& column : table.columns) {
    column_ids_.push_back(column.id);
    absent_values_.push_back(column.absent_value);
  }
}

[[gnu::flatten]] void TableCodec::append_row(std::string& output, std::span<const Cell> cells) const {
  SIDEDB_CHECK(cells.size() == column_ids_.size());
  // The cells are collected on the stack, since a call of append() costs more than a small cell.
  char buffer[1024];
  char* end = buffer;
  const ColumnId* column = column_ids_.data();
  ColumnId previous_column;
  for (const Cell& cell : cells) {
    const ColumnId id = *column++;
    if (cell.kind == CellKind::kAbsent) continue;
    end = write_cell_header(end, id.value - std::exchange(previous_column, id).value, cell);
    const std::string_view bytes = cell.kind == CellKind::kBytes ? cell.bytes : std::string_view();
    if (bytes.size() + kMaximumCellHeaderBytes > static_cast<size_t>(std::end(buffer) - end)) [[unlikely]] {
      output.append(buffer, std::exchange(end, buffer) - buffer).append(bytes);
    } else {
      end += bytes.copy(end, bytes.size());
    }
  }
  output.append(buffer, end - buffer);
}

Status TableCodec::decode_row(std::string_view row, std::span<Cell> cells) const {
  SIDEDB_CHECK(cells.size() == column_ids_.size());
  RowReader reader(row);
  bool has_cell = reader.read_next();
  for (size_t i = 0; i < cells.size(); ++i) {
    while (has_cell && reader.get_column() < column_ids_[i]) has_cell = reader.read_next();
    cells[i] = has_cell && reader.get_column() == column_ids_[i] ? reader.get_cell() : absent_values_[i].get_cell();
  }
  if (reader.has_failed())
    return make_error(ErrorCode::kDataCorrupted, "a stored row of {} bytes is malformed", row.size());
  return Ok{};
}

}  // namespace sidedb
