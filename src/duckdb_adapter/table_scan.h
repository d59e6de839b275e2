// The table function through which DuckDB reads SideDB's tables, with projection and filter pushdown.
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "duckdb_adapter/join_key_set.h"
#include "duckdb_adapter/query_engine.h"

namespace sidedb {

constexpr const char* kTableScanFunction = "sidedb_scan";

// The type as which a scan of request yields column.
SqlType get_scanned_type(const QueryRequest& request, const Column& column);

struct ScanTarget {
  std::shared_ptr<const Table> table;
  KeyRange range;               // holds the key of every row that passes the scan's filters
  bool is_range_exact = false;  // the filters drop no row in range
};

// scan calls kTableScanFunction.
ScanTarget get_scan_target(const duckdb::LogicalGet& scan);
// Lets the scan drop the rows whose integer in the table's column at `position` is not in keys, once those are
// complete.
void add_key_filter(duckdb::LogicalGet& scan, size_t position, std::shared_ptr<const JoinKeySet> keys);
// Passes the plan's scans of DECIMAL columns to QueryRequest::add_decimal_scan. An optimizer rule calls it.
// is_repeated: plan is part of a recursive query.
void report_decimal_scans(duckdb::ClientContext& context, duckdb::LogicalOperator& plan, bool is_repeated = false);

// The function's arguments are the id of a table in the catalog of the query's TableSource, and optionally an index in
// QueryRequest::scan_ranges.
void register_table_scan(duckdb::ExtensionLoader& loader);

}  // namespace sidedb
