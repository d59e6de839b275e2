// The implementation of Query.
#pragma once

#include <duckdb/main/database.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

std::unique_ptr<Query> create_duckdb_query(duckdb::DuckDB& database, QueryRequest request);

}  // namespace sidedb
