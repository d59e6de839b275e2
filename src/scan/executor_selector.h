// Decides whether DuckDB or the row executor runs a query.
#pragma once

#include "scan/query_context.h"
#include "scan/scan_statement.h"

namespace sidedb {

class ExecutorSelector {
 public:
  using PlanPointer = std::shared_ptr<const Plan>;

  // context outlives the object.
  explicit ExecutorSelector(QueryContext& context) : context_(context) {}

  // Completes a statement that has its tree and time zone. It gets a plan if DuckDB cannot run it.
  Task<Status> prepare_query(ScanStatement& statement, SnapshotPointer snapshot);
  Result<PlanPointer> plan_for_row_executor(ScanStatement& statement, const Catalog& catalog);
  // For a statement that was prepared for DuckDB. Null unless the row executor can produce the same columns.
  PlanPointer find_fallback_plan(ScanStatement& statement, const Catalog& catalog);

 private:
  // The row executor takes system relations, and whatever the translator refuses.
  Task<Result<QueryDescription>> choose_executor(ScanStatement& statement, SnapshotPointer snapshot);

  QueryContext& context_;
};

// Whether DuckDB may have raised error in a subquery that PostgreSQL would not have evaluated for that row.
bool may_be_guarded(const Error& error, const ScanStatement& statement);

}  // namespace sidedb
