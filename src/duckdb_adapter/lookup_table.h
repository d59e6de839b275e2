// The build side of a lookup join: a few rows in flat columns, indexed by an integer key. See journal/lookup-join.md.
#pragma once

#include <deque>

#include "duckdb_adapter/group_interner.h"

namespace sidedb {

// One thread builds it. After finish_table() it is immutable, and any thread may read it.
class LookupTable {
 public:
  static constexpr uint32_t kNoRow = UINT32_MAX;

  static bool supports_key(const duckdb::LogicalType& type);

  // No type is nested.
  LookupTable(duckdb::Allocator& allocator, std::span<const duckdb::LogicalType> column_types);

  // keys has one value for each row of columns. A row with a NULL key is never found.
  void add_rows(duckdb::Vector& keys, duckdb::DataChunk& columns);
  void finish_table();
  bool is_empty() const { return keys_.empty(); }

  // Writes a row with each of the keys, or kNoRow.
  void find_rows(duckdb::Vector& keys, std::span<uint32_t> rows) const;
  bool has_duplicate_keys() const { return has_duplicate_keys_; }
  // Another row with the same key, or kNoRow after the last.
  uint32_t get_next_row(uint32_t row) const { return next_rows_[row]; }
  // Makes output refer to the column's values in rows. Strings become a dictionary vector of their distinct values.
  void read_column(size_t column_index, std::span<const uint32_t> rows, duckdb::Vector& output) const;

 private:
  struct Column {
    duckdb::DataChunk values;               // by row, or the distinct ones if there is an interner
    std::optional<GroupInterner> interner;  // for strings
    std::vector<uint32_t> codes;            // with an interner: the index in values of each row
    std::vector<uint8_t> narrow_codes;      // the same if they fit, which saves cache misses
    std::string dictionary_id;
  };

  // Makes key - minimum_key_ the row of each key. Requires dense_rows_ without gaps or duplicates.
  void sort_rows_by_key();
  template <typename Key>
  void find_typed_rows(const duckdb::UnifiedVectorFormat& format, std::span<uint32_t> rows) const;

  mutable std::deque<Column> columns_;              // DuckDB slices only mutable vectors
  std::vector<std::pair<int64_t, uint32_t>> keys_;  // and their rows
  uint32_t row_count_ = 0;
  std::vector<uint32_t> next_rows_;
  bool has_duplicate_keys_ = false;
  // Dense keys use the array, which is indexed by key - minimum_key_ and ends with kNoRow. Others use the map.
  uint64_t minimum_key_ = 0;
  std::vector<uint32_t> dense_rows_;
  bool is_sorted_by_key_ = false;  // see sort_rows_by_key(); a probe then reads neither of the two
  absl::flat_hash_map<int64_t, uint32_t> sparse_rows_;
};

}  // namespace sidedb
