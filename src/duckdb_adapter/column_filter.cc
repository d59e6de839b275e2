#include "duckdb_adapter/column_filter.h"

#include <duckdb/storage/table/column_segment.hpp>

namespace sidedb {

ColumnFilter::ColumnFilter(duckdb::ClientContext& context, const Column& column, duckdb::LogicalType type,
                           const duckdb::TableFilter& filter)
    : filter_(&filter),
      state_(duckdb::TableFilterState::Initialize(context, filter)),
      converter_(column.type, std::move(type)),
      vector_memory_(duckdb::Allocator::Get(context), converter_.get_type()) {
  if (auto [bounds, is_exact] = compute_filter_bounds(column, filter); is_exact)
    exact_filter_.emplace(std::move(bounds));
}

void ColumnFilter::filter_rows(DecodedColumn& cells, std::vector<uint32_t>& rows) {
  size_t retained_count = 0;
  if (exact_filter_ && !cells.has_kind(CellKind::kAbsent)) {
    retained_count = exact_filter_->filter_rows(cells, std::span(rows));
  } else {
    retained_count = has_dictionary(cells) ? filter_codes(cells, rows) : filter_vector(cells, rows);
  }
  statistics_.record_rows(cells, rows.size(), retained_count);
  rows.resize(retained_count);
}

size_t ColumnFilter::filter_codes(DecodedColumn& cells, std::span<uint32_t> rows) {
  ConvertedDictionary& dictionary = *converter_.convert_dictionary(cells, rows.size());
  if (dictionary.matches.empty()) evaluate_filter(dictionary.values, dictionary.null_code + 1, dictionary.matches);
  return retain_rows(
      rows, [matches = dictionary.matches.data(), codes = cells.codes.data()](size_t i) { return matches[codes[i]]; });
}

size_t ColumnFilter::filter_vector(DecodedColumn& cells, std::span<uint32_t> rows) {
  duckdb::Vector vector(vector_memory_);
  converter_.convert_cells(cells, rows.size(), vector, 0, StringOwnership::kView);
  evaluate_filter(vector, rows.size(), matches_);
  return retain_rows(rows, [matches = matches_.data()](size_t i) { return matches[i]; });
}

void ColumnFilter::evaluate_filter(duckdb::Vector& vector, size_t row_count, std::vector<uint8_t>& matches) {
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

}  // namespace sidedb
