// Tests decoded cells against ColumnBounds, on page servers and on scan workers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/decoded_column.h"
#include "storage/scan_request.h"

namespace sidedb {

// Keeps the elements of rows for whose position is_retained() is true, and returns their count. It has no branch,
// which selectivities near one half would mispredict.
template <typename Row, typename Predicate>
size_t retain_rows(std::span<Row> rows, Predicate is_retained) {
  size_t retained_count = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    rows[retained_count] = rows[i];
    retained_count += is_retained(i);
  }
  return retained_count;
}

// The observed work of one filter of a conjunction.
class FilterStatistics {
 public:
  void record_rows(const DecodedColumn& cells, size_t row_count, size_t retained_count);
  // Filters run in ascending order of it.
  double estimate_removal_cost() const { return cost_ / (removed_row_count_ + 1); }

 private:
  double cost_ = 0;
  double removed_row_count_ = 0;
};

// Not thread-safe.
class CellFilter {
 public:
  explicit CellFilter(ColumnBounds bounds) : bounds_(std::move(bounds)) {}

  // cells has one cell per element of rows. Keeps the rows whose cell is within the bounds or absent, because that
  // stands for a default value that storage does not know, and returns their count. Row is uint16_t or uint32_t.
  template <typename Row>
  size_t filter_rows(const DecodedColumn& cells, std::span<Row> rows);

 private:
  bool matches_string(std::string_view value) const;
  const uint8_t* match_dictionary(const Dictionary& dictionary);
  // Sets string_matches_.
  void match_strings(const DecodedColumn& cells, size_t row_count);

  ColumnBounds bounds_;
  absl::flat_hash_map<uint64_t, std::vector<uint8_t>> dictionary_matches_;  // by dictionary id and code
  std::vector<uint8_t> string_matches_;
};

}  // namespace sidedb
