// The table function through which DuckDB reads SideDB's tables, with projection and filter pushdown.
#pragma once

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include "types/sql_type.h"

namespace sidedb {

constexpr const char* kTableScanFunction = "sidedb_scan";

// Registers the function, and makes it the only way to resolve a table name: in the catalog of the query's TableSource.
void register_table_scan(duckdb::ExtensionLoader& loader);

// The declared type of the table column that binding passes through unchanged in plan, if there is one.
std::optional<SqlType> find_declared_type(duckdb::LogicalOperator& plan, duckdb::ColumnBinding binding);

}  // namespace sidedb
