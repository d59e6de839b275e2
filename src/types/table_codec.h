// Encodes the rows and keys of one table. For index entries and generated columns, see sql/rows/row_builder.h.
#pragma once

#include <span>

#include "catalog/schema.h"
#include "types/key_encoding.h"

namespace sidedb {

// The columns of a primary key or an index. Immutable. In all methods, cells has one cell per table column.
class KeyCodec {
 public:
  struct Part {
    size_t column_index = 0;  // in Table::columns; the expressions of an index follow those
    std::string column_name;
    KeyPartFormat format;
  };

  KeyCodec(const Table& table, std::string key_name, std::span<const KeyColumn> columns);

  // For building a search key or a prefix with append_key_part().
  std::span<const Part> get_parts() const { return parts_; }
  // kProgramLimitExceeded if it appends more than kMaximumKeyBytes; kNotNullViolation for NULL in a part without a
  // NULL marker.
  Status append_key(std::string& output, std::span<const Cell> cells) const;
  bool has_null(std::span<const Cell> cells) const;
  // The bytes of key after the last part: for an index entry, its primary key. kDataCorrupted if key is too short.
  Result<std::string_view> get_key_suffix(std::string_view key) const;
  // "(a, b)=(1, x)", for error messages.
  std::string format_key(std::span<const Cell> cells) const;

 private:
  std::string key_name_;
  std::vector<Part> parts_;
};

// Immutable, and independent of the Table that it was built from. Build it once per plan or load, not per row. In all
// methods, cells has one cell per table column.
class TableCodec {
 public:
  explicit TableCodec(const Table& table);

  void append_row(std::string& output, std::span<const Cell> cells) const;
  // The cells view row, or this object for a column that row does not store. kDataCorrupted if row is malformed.
  Status decode_row(std::string_view row, std::span<Cell> cells) const;

  // It has no parts if the table has a hidden key.
  const KeyCodec& get_primary_key_codec() const { return primary_key_; }

  Status append_primary_key(std::string& output, std::span<const Cell> cells) const {
    return primary_key_.append_key(output, cells);
  }

 private:
  std::vector<ColumnId> column_ids_;
  std::vector<StoredCell> absent_values_;
  KeyCodec primary_key_;
};

}  // namespace sidedb
