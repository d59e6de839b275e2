// Converts decoded cells to DuckDB vectors. Every object belongs to one scan thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <duckdb/common/types/vector.hpp>

#include "storage/encoding/decoded_column.h"
#include "storage/scan/code_set.h"
#include "types/sql_type.h"

namespace sidedb {

// A dictionary's values, followed by NULL. It owns its strings.
struct ConvertedDictionary {
  uint64_t id = 0;
  uint32_t null_code = 0;
  duckdb::Vector values;
  std::unique_ptr<CodeSet> matches;  // for a filtered column; null until it is needed
};

enum class StringOwnership : uint8_t { kCopy, kView /* valid as long as the DecodedColumn's strings */ };

class ColumnConverter {
 public:
  // logical_type is that of type, or the exact numeric type for any numeric.
  ColumnConverter(SqlType type, duckdb::LogicalType logical_type);

  const duckdb::LogicalType& get_type() const { return logical_type_; }
  // Writes row_count cells to the flat vector, from offset on, where it has no NULLs yet. cells has no dictionary.
  void convert_cells(DecodedColumn& cells, size_t row_count, duckdb::Vector& vector, size_t offset,
                     StringOwnership ownership) const;
  // For cells that have a dictionary: returns it, and gives the NULL rows its null_code.
  const std::shared_ptr<ConvertedDictionary>& convert_dictionary(DecodedColumn& cells, size_t row_count);
  void convert_integers(std::span<const int64_t> integers, duckdb::Vector& vector, size_t offset) const;

 private:
  void convert_bytes(std::string_view bytes, duckdb::Vector& vector, size_t row) const;

  SqlType type_;
  duckdb::LogicalType logical_type_;
  bool is_plain_string_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<ConvertedDictionary>> dictionaries_;
};

inline bool has_dictionary(const DecodedColumn& cells) {
  return cells.has_kind(CellKind::kBytes) && cells.dictionary != nullptr;
}

// Fills one output vector from several blocks. It is a dictionary vector if they all share one dictionary.
class VectorBuilder {
 public:
  VectorBuilder(SqlType type, duckdb::LogicalType logical_type) : converter_(type, std::move(logical_type)) {}

  // vector is flat and empty when offset is 0.
  void append_cells(DecodedColumn& cells, size_t row_count, duckdb::Vector& vector, size_t offset);
  // Instead of append_cells(): makes the flat and empty vector a constant one.
  void set_constant(int64_t cell, duckdb::Vector& vector) const;
  void finish_vector(duckdb::Vector& vector, size_t row_count);

 private:
  ColumnConverter converter_;
  // If set, the rows appended so far are only in codes_.
  std::shared_ptr<ConvertedDictionary> dictionary_;
  duckdb::SelectionVector codes_;
};

}  // namespace sidedb
