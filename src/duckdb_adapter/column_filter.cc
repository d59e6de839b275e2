#include "duckdb_adapter/column_filter.h"

#include <duckdb/storage/table/column_segment.hpp>

namespace sidedb {
namespace {

// The cost of decompressing and testing a string, relative to that of an integer or a dictionary code.
constexpr double kStringCost = 10;

// Without a branch, which selectivities near one half would mispredict.
template <typename Predicate>
void retain_rows(std::vector<uint32_t>& rows, Predicate is_retained) {
  uint32_t* const data = rows.data();
  const size_t row_count = rows.size();
  size_t retained_count = 0;
  for (size_t i = 0; i < row_count; ++i) {
    data[retained_count] = data[i];
    retained_count += is_retained(i);
  }
  rows.resize(retained_count);
}

}  // namespace

ColumnFilter::ColumnFilter(duckdb::ClientContext& context, const Column& column, const duckdb::TableFilter& filter)
    : filter_(&filter),
      state_(duckdb::TableFilterState::Initialize(context, filter)),
      bounds_(compute_filter_bounds(column, filter)),
      converter_(column.type),
      vector_memory_(duckdb::Allocator::Get(context), converter_.get_type()) {}

void ColumnFilter::filter_rows(DecodedColumn& cells, std::vector<uint32_t>& rows) {
  const size_t row_count = rows.size();
  const bool has_strings = cells.has_kind(CellKind::kBytes) && !has_dictionary(cells);
  if (bounds_.is_exact && cells.has_only_kind(CellKind::kInteger)) {
    filter_integers(cells, rows);
  } else if (has_dictionary(cells)) {
    filter_codes(cells, rows);
  } else {
    filter_vector(cells, rows);
  }
  cost_ += static_cast<double>(row_count) * (has_strings ? kStringCost : 1);
  removed_row_count_ += static_cast<double>(row_count - rows.size());
}

void ColumnFilter::filter_integers(const DecodedColumn& cells, std::vector<uint32_t>& rows) const {
  const auto minimum = std::get<int64_t>(bounds_.bounds.minimum.value_or(std::numeric_limits<int64_t>::min()));
  const auto maximum = std::get<int64_t>(bounds_.bounds.maximum.value_or(std::numeric_limits<int64_t>::max()));
  if (minimum > maximum) return rows.clear();
  const uint64_t width = static_cast<uint64_t>(maximum) - static_cast<uint64_t>(minimum);
  const int64_t* const integers = cells.integers.data();
  retain_rows(rows,
              [=](size_t i) { return static_cast<uint64_t>(integers[i]) - static_cast<uint64_t>(minimum) <= width; });
}

void ColumnFilter::filter_codes(DecodedColumn& cells, std::vector<uint32_t>& rows) {
  ConvertedDictionary& dictionary = *converter_.convert_dictionary(cells, rows.size());
  if (dictionary.matches.empty()) evaluate_filter(dictionary.values, dictionary.null_code + 1, dictionary.matches);
  retain_rows(
      rows, [matches = dictionary.matches.data(), codes = cells.codes.data()](size_t i) { return matches[codes[i]]; });
}

void ColumnFilter::filter_vector(DecodedColumn& cells, std::vector<uint32_t>& rows) {
  duckdb::Vector vector(vector_memory_);
  converter_.convert_cells(cells, rows.size(), vector, 0, StringOwnership::kView);
  evaluate_filter(vector, rows.size(), matches_);
  retain_rows(rows, [matches = matches_.data()](size_t i) { return matches[i]; });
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
