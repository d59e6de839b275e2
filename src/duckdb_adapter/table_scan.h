// The table function through which DuckDB reads SideDB's tables, with projection and filter pushdown.
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>

namespace sidedb {

constexpr const char* kTableScanFunction = "sidedb_scan";

// The function's argument is the name of a table in the catalog of the query's TableSource.
void register_table_scan(duckdb::ExtensionLoader& loader);

}  // namespace sidedb
