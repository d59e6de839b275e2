// Parses a translated query with DuckDB, and rewrites the expressions whose meaning differs from PostgreSQL's.
#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

// Returns a SELECT or an EXPLAIN of one, or throws. The parameters become constants if they have values. Otherwise
// those with a type are cast to it. parameter_types grows to the highest parameter, and takes the types of their casts.
duckdb::unique_ptr<duckdb::SQLStatement> parse_query(const QueryRequest& request, std::vector<TypeId>& parameter_types,
                                                     std::span<const Value> parameter_values = {});

// CREATE MACRO statements for the operators that DuckDB lacks.
extern const char* const kCompatibilityMacros;

}  // namespace sidedb
