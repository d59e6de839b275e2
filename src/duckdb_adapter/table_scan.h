// The table function through which DuckDB reads SideDB's tables, with projection and filter pushdown.
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

constexpr const char* kTableScanFunction = "sidedb_scan";

// The type as which a scan of request yields column.
SqlType get_scanned_type(const QueryRequest& request, const Column& column);

// The function's argument is the name of a table in the catalog of the query's TableSource.
void register_table_scan(duckdb::ExtensionLoader& loader);

}  // namespace sidedb
