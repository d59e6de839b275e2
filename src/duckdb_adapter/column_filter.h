// Applies one pushed-down filter to decoded cells. It belongs to one scan thread.
#pragma once

#include <duckdb/common/types/vector_cache.hpp>
#include <duckdb/planner/table_filter_state.hpp>

#include "duckdb_adapter/column_bounds.h"
#include "duckdb_adapter/column_converter.h"
#include "storage/cell_filter.h"

namespace sidedb {

class ColumnFilter {
 public:
  // type is as for ColumnConverter. filter must outlive this object.
  ColumnFilter(duckdb::ClientContext& context, const Column& column, duckdb::LogicalType type,
               const duckdb::TableFilter& filter);

  // cells has one cell per element of rows. Removes the rows whose cell fails the filter.
  void filter_rows(DecodedColumn& cells, std::vector<uint32_t>& rows);

  // The observed cost of removing one row. Filters run in ascending order of it.
  double estimate_removal_cost() const { return statistics_.estimate_removal_cost(); }

 private:
  // These two return the number of rows that they keep.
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
  FilterStatistics statistics_;
};

}  // namespace sidedb
