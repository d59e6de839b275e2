// A query that a scan worker has prepared.
#pragma once

#include "sql/session/sql_statement.h"

namespace sidedb {

// One with a plan runs on the row executor of src/sql instead of DuckDB.
struct ScanStatement : SqlStatement {
  size_t table_reference_count = 0;
  std::vector<MapId> tables;
  bool has_fallible_subquery = false;
  bool has_row_order = false;
  bool has_collecting_aggregate = false;
  uint64_t schema_version = 0;  // of the last catalog under which the query had `columns`
};

}  // namespace sidedb
