// Translates DuckDB's pushed-down filters into bounds on stored cells and keys.
#pragma once

#include <duckdb/planner/table_filter.hpp>

#include "catalog/schema.h"
#include "duckdb_adapter/table_source.h"

namespace sidedb {

struct FilterBounds {
  // Every row that passes the filter is inside them.
  ColumnBounds bounds;
  // Every cell inside the bounds may pass, unless it is NULL.
  bool is_exact = false;
};

FilterBounds compute_filter_bounds(const Column& column, const duckdb::TableFilter& filter);

// A range that holds the key of every row within bounds.
KeyRange compute_key_range(const Table& table, const std::vector<ColumnBounds>& bounds);
// Whether every row in that range is within bounds.
bool is_key_range_exact(const Table& table, const std::vector<ColumnBounds>& bounds);
// For TableScan::index_ranges. Empty if the bounds fix the first column of the primary key.
std::vector<IndexRange> list_index_ranges(const Table& table, const std::vector<ColumnBounds>& bounds);

}  // namespace sidedb
