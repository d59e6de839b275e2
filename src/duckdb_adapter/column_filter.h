// Applies one filter of a table scan to decoded cells.
#pragma once

#include <duckdb/planner/table_filter.hpp>

#include "catalog/schema.h"
#include "duckdb_adapter/join_key_set.h"
#include "storage/scan/cell_filter.h"

namespace sidedb {

// Belongs to one scan thread.
class ColumnFilter {
 public:
  virtual ~ColumnFilter() = default;

  // Called once per block. False lets all rows of the block pass, which only an optional filter may do.
  virtual bool is_worthwhile() { return true; }
  // If there is a result, it may screen the rows before they are decoded.
  virtual CellFilter* find_cell_filter() { return nullptr; }
  // cells has one cell per element of rows. Removes the rows whose cell fails the filter. tested_count includes the
  // rows that screening has removed.
  void filter_rows(DecodedColumn& cells, std::vector<uint32_t>& rows, size_t tested_count) {
    const size_t retained_count = retain_matches(cells, rows);
    statistics_.record_rows(cells, tested_count, retained_count);
    rows.resize(retained_count);
  }

  // The observed cost of removing one row. Filters run in ascending order of it.
  double estimate_removal_cost() const { return statistics_.estimate_removal_cost(); }

 private:
  // Moves the rows that pass to the front, and returns their count.
  virtual size_t retain_matches(DecodedColumn& cells, std::span<uint32_t> rows) = 0;

  FilterStatistics statistics_;
};

// type is as for ColumnConverter. filter must outlive the result.
std::unique_ptr<ColumnFilter> create_column_filter(duckdb::ClientContext& context, const Column& column,
                                                   duckdb::LogicalType type, const duckdb::TableFilter& filter);
// An optional filter. keys must outlive the result.
std::unique_ptr<ColumnFilter> create_key_filter(const JoinKeySet& keys);

}  // namespace sidedb
