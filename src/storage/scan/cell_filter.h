// Tests decoded cells against ColumnBounds, on page servers and on scan workers.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "common/result.h"
#include "storage/encoding/bit_unpacking.h"
#include "storage/encoding/column_chunk.h"
#include "storage/encoding/vectorization.h"
#include "storage/scan/code_set.h"
#include "storage/scan/scan_request.h"
#include "storage/scan/substring_screen.h"

namespace sidedb {

constexpr size_t kMaximumFilteredRows = 2048;

// Keeps the elements of rows for whose position is_retained() is true, and returns their count. It has no branch,
// which selectivities near one half would mispredict.
template <typename Row, typename Predicate>
size_t retain_rows(std::span<Row> rows, Predicate is_retained) {
  SIDEDB_CHECK(rows.size() <= kMaximumFilteredRows);
  uint8_t flags[kMaximumFilteredRows];
  run_vectorized([is_retained, row_count = rows.size(), &flags] {
    for (size_t i = 0; i < row_count; ++i) flags[i] = is_retained(i);
  });
  return compact_rows(rows.data(), flags, rows.size());
}

// The observed work of one filter of a conjunction.
class FilterStatistics {
 public:
  void record_rows(const DecodedColumn& cells, size_t row_count, size_t retained_count);
  void record_screened_rows(size_t row_count, size_t retained_count);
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
  // Tests rows of a chunk while they are compressed, and sets one flag for each: 0 only if filter_rows() would remove
  // it. Returns false if it cannot, which includes a malformed chunk.
  bool try_screen_rows(const ColumnChunk& chunk, RowSelection rows, uint8_t* flags);
  bool has_substring() const { return !bounds_.substring.empty(); }
  // Whether filter_rows() would keep every row whose flag try_screen_rows() sets.
  bool is_screen_exact() const {
    return bounds_.substring.size() <= SubstringScreen::kMaximumPatternBytes && !bounds_.minimum && !bounds_.maximum;
  }
  // As filter_rows(), for one cell.
  bool matches_cell(const Cell& cell) const;

 private:
  bool matches_string(std::string_view value) const;
  // Calls visit with the index of each matching string. The strings ascend within one block of memory.
  void visit_matches(std::span<const std::string_view> strings, absl::FunctionRef<void(size_t)> visit) const;
  const CodeSet& match_dictionary(const Dictionary& dictionary);
  // Sets string_matches_.
  void match_strings(const DecodedColumn& cells, size_t row_count);

  ColumnBounds bounds_;
  absl::node_hash_map<uint64_t, CodeSet> dictionary_matches_;  // by dictionary id
  uint64_t screen_dictionary_id_ = 0;
  std::shared_ptr<const SubstringScreen> screen_;  // for that dictionary
  std::vector<uint8_t> string_matches_;
};

}  // namespace sidedb
