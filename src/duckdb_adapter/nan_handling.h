// DuckDB's DECIMAL has no NaN. So a query first reads numeric(p, s) columns as DECIMAL, and starts again with the exact
// numeric type (type_mapping.h) if a scan meets a NaN. It can start again only before its first row. If scans are
// unfinished at that point, the page servers are asked for NaNs first; they answer from the bounds of their pages.
#pragma once

#include <atomic>
#include <functional>

#include "duckdb_adapter/query_engine.h"

namespace sidedb {

// Thrown by a scan. It never reaches a client.
constexpr ErrorCode kNanInDecimal{pack_sqlstate("XXD01")};

// A table scan that reads DECIMAL columns.
struct DecimalScan {
  std::shared_ptr<const Table> table;
  std::vector<ColumnId> columns;
  KeyRange range;
  std::vector<KeyRange> ranges{KeyRange()};  // as in TableScan
  std::atomic<bool> has_started = false;
  std::atomic<int64_t> unfinished_thread_count = 0;
};

using QueryFactory = std::function<std::unique_ptr<Query>(QueryRequest)>;

// Calls create_query once, and a second time with QueryRequest::reads_exact_numerics if there is a NaN.
std::unique_ptr<Query> create_nan_aware_query(QueryRequest request, QueryFactory create_query);

}  // namespace sidedb
