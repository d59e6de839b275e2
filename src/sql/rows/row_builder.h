// Derives all that is stored for a row from its cells: the generated columns, the encoded row, and its index entries.
// Transactions, loads, DDL and the sweep of stale entries all use it, so they agree on every byte.
#pragma once

#include "sql/rows/cell_expression.h"
#include "types/table_codec.h"

namespace sidedb {

// A row's value in an index is its entry without the primary key.
enum class IndexValueKind : uint8_t {
  kNone,  // the row does not satisfy the predicate
  kRepeatable,
  kUnique,  // no other row may have it
};

// Immutable, and independent of the Table that it was built from. In all methods, cells has one cell per table column.
class IndexCodec {
 public:
  IndexCodec(const Table& table, const Index& index);

  // The column_index of an expression is the number of table columns plus its position in get_expressions().
  const KeyCodec& get_key_codec() const { return key_; }
  std::span<const CellExpression> get_expressions() const { return expressions_; }
  const std::optional<CellExpression>& get_predicate() const { return predicate_; }

  // These two append nothing for a row without an entry.
  Result<IndexValueKind> append_value(std::string& output, std::span<const Cell> cells) const;
  Status append_entry(std::string& output, std::span<const Cell> cells, std::string_view primary_key) const;
  // As KeyCodec::format_key().
  std::string format_value(std::span<const Cell> cells) const;

 private:
  Result<IndexValueKind> append_parts(std::string& output, std::span<const Cell> extended_cells) const;
  // cells, followed by the results of the expressions.
  Result<std::vector<Cell>> extend_cells(std::span<const Cell> cells, CellArena& arena) const;

  KeyCodec key_;
  bool is_unique_;
  bool are_nulls_distinct_;
  std::vector<CellExpression> expressions_;
  std::optional<CellExpression> predicate_;
};

// Build it once per plan or load, not per row. index_position is a position in Table::indexes.
class RowBuilder : public TableCodec {
 public:
  explicit RowBuilder(const Table& table);

  bool has_generated_columns() const { return !generated_columns_.empty(); }
  // Replaces the cells of the generated columns, which then view arena. It does not check NOT NULL.
  Status compute_generated_cells(std::span<Cell> cells, CellArena& arena) const;

  const IndexCodec& get_index_codec(size_t index_position) const { return indexes_[index_position]; }
  // Appends nothing for a row without an entry.
  Status append_index_key(std::string& output, size_t index_position, std::span<const Cell> cells,
                          std::string_view primary_key) const {
    return indexes_[index_position].append_entry(output, cells, primary_key);
  }
  // Appends the row's key in each of Table::list_maps(), and its end in output. A key is empty if there is no entry.
  Status append_map_keys(std::string& output, std::vector<size_t>& end_offsets, std::span<const Cell> cells,
                         std::string_view primary_key) const;
  Result<std::string_view> extract_primary_key(size_t index_position, std::string_view index_key) const {
    return indexes_[index_position].get_key_codec().get_key_suffix(index_key);
  }

 private:
  std::vector<std::pair<size_t, CellExpression>> generated_columns_;  // with their positions in Table::columns
  std::vector<IndexCodec> indexes_;
};

}  // namespace sidedb
