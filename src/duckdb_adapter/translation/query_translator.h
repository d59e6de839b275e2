// Binds a query with the primary's binder, and writes a query for DuckDB that has the same result.
#pragma once

#include "duckdb_adapter/query_engine.h"
#include "duckdb_adapter/routine.h"

namespace sidedb {

struct TranslatedQuery {
  QueryDescription description;
  bool is_explain = false;
  std::string sql;
  std::vector<Routine> routines;                  // those that sql calls
  std::vector<duckdb::LogicalType> column_types;  // of the result of sql
};

// Infers the parameter types that are missing or kUnspecified. Without parameter_values, only the description is
// usable. kFeatureNotSupported for a query that DuckDB is not known to answer correctly.
TranslatedQuery translate_query(const QueryRequest& request, std::span<const TypeId> parameter_types,
                                std::optional<std::span<const Value>> parameter_values = {});

}  // namespace sidedb
