#include "duckdb_adapter/column_filter.h"

#include <duckdb/common/types/vector_cache.hpp>
#include <duckdb/planner/table_filter_state.hpp>
#include <duckdb/storage/table/column_segment.hpp>

#include "duckdb_adapter/column_bounds.h"
#include "duckdb_adapter/column_converter.h"

namespace sidedb {
namespace {

// A key filter that removes less than this fraction of a block's rows skips the next blocks.
constexpr size_t kMinimumRemovalDivisor = 4;
constexpr size_t kMaximumSkippedBlockCount = 64;

class KeyFilter final : public ColumnFilter {
 public:
  explicit KeyFilter(const JoinKeySet& keys) : keys_(keys) {}

  bool is_worthwhile() override { return keys_.is_complete() && ++block_count_ > skipped_block_count_; }

 private:
  size_t retain_matches(DecodedColumn& cells, std::span<uint32_t> rows) override {
    const size_t retained_count = keys_.filter_rows(cells, rows);
    const bool is_selective = (rows.size() - retained_count) * kMinimumRemovalDivisor >= rows.size();
    skipped_block_count_ = is_selective ? 0 : std::min(2 * skipped_block_count_ + 1, kMaximumSkippedBlockCount);
    block_count_ = 0;
    return retained_count;
  }

  const JoinKeySet& keys_;
  size_t block_count_ = 0;  // since the last filtered one
  size_t skipped_block_count_ = 0;
};

class PushedFilter final : public ColumnFilter {
 public:
  PushedFilter(duckdb::ClientContext& context, const Column& column, duckdb::LogicalType type,
               const duckdb::TableFilter& filter)
      : filter_(&filter),
        state_(duckdb::TableFilterState::Initialize(context, filter)),
        converter_(column.type, std::move(type)),
        vector_memory_(duckdb::Allocator::Get(context), converter_.get_type()) {
    if (auto [bounds, is_exact] = compute_filter_bounds(column, filter); is_exact)
      exact_filter_.emplace(std::move(bounds));
  }

  CellFilter* find_cell_filter() override { return exact_filter_ ? &*exact_filter_ : nullptr; }

 private:
  size_t retain_matches(DecodedColumn& cells, std::span<uint32_t> rows) override {
    if (exact_filter_ && !cells.has_kind(CellKind::kAbsent)) return exact_filter_->filter_rows(cells, rows);
    return has_dictionary(cells) ? filter_codes(cells, rows) : filter_vector(cells, rows);
  }
  size_t filter_codes(DecodedColumn& cells, std::span<uint32_t> rows);
  size_t filter_vector(DecodedColumn& cells, std::span<uint32_t> rows);
  // Sets matches to 1 for each row of vector that passes, and to 0 for the others.
  void evaluate_filter(duckdb::Vector& vector, size_t row_count, std::vector<uint8_t>& matches);

  const duckdb::TableFilter* filter_;
  duckdb::unique_ptr<duckdb::TableFilterState> state_;
  std::optional<CellFilter> exact_filter_;  // set if bounds express all of filter_
  ColumnConverter converter_;
  duckdb::VectorCache vector_memory_;
  std::vector<uint8_t> matches_;
};

size_t PushedFilter::filter_codes(DecodedColumn& cells, std::span<uint32_t> rows) {
  ConvertedDictionary& dictionary = *converter_.convert_dictionary(cells, rows.size());
  if (!dictionary.matches) {
    evaluate_filter(dictionary.values, dictionary.null_code + 1, matches_);
    dictionary.matches = std::make_unique<CodeSet>();
    for (uint32_t code = 0; code < matches_.size(); ++code) {
      if (matches_[code] != 0) dictionary.matches->add_code(code);
    }
  }
  uint8_t flags[kMaximumFilteredRows];
  dictionary.matches->test_codes({cells.codes.data(), rows.size()}, flags);
  return compact_rows(rows.data(), flags, rows.size());
}

size_t PushedFilter::filter_vector(DecodedColumn& cells, std::span<uint32_t> rows) {
  duckdb::Vector vector(vector_memory_);
  converter_.convert_cells(cells, rows.size(), vector, 0, StringOwnership::kView);
  evaluate_filter(vector, rows.size(), matches_);
  return retain_rows(rows, [matches = matches_.data()](size_t i) { return matches[i]; });
}

void PushedFilter::evaluate_filter(duckdb::Vector& vector, size_t row_count, std::vector<uint8_t>& matches) {
  matches.assign(row_count, 0);
  // DuckDB's selection code assumes at most one standard vector, and a dictionary may be larger.
  for (size_t offset = 0; offset < row_count; offset += STANDARD_VECTOR_SIZE) {
    const size_t slice_size = std::min<size_t>(STANDARD_VECTOR_SIZE, row_count - offset);
    duckdb::Vector slice(vector, offset, offset + slice_size);
    duckdb::UnifiedVectorFormat format;
    slice.ToUnifiedFormat(slice_size, format);
    duckdb::SelectionVector selection;
    duckdb::idx_t match_count = slice_size;
    duckdb::ColumnSegment::FilterSelection(selection, slice, format, *filter_, *state_, slice_size, match_count);
    for (size_t i = 0; i < match_count; ++i) matches[offset + selection.get_index(i)] = 1;
  }
}

}  // namespace

std::unique_ptr<ColumnFilter> create_column_filter(duckdb::ClientContext& context, const Column& column,
                                                   duckdb::LogicalType type, const duckdb::TableFilter& filter) {
  return std::make_unique<PushedFilter>(context, column, std::move(type), filter);
}

std::unique_ptr<ColumnFilter> create_key_filter(const JoinKeySet& keys) { return std::make_unique<KeyFilter>(keys); }

}  // namespace sidedb
