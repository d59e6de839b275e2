// The implementation of PlanFragment.
#pragma once

#include <duckdb/main/database.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

std::unique_ptr<PlanFragment> create_duckdb_fragment(duckdb::DuckDB& database, FragmentRequest request);

}  // namespace sidedb
