// Runs prepared queries at a given snapshot, and passes their rows to any ResultWriter. It needs no SQL session.
#pragma once

#include "scan/executor_selector.h"
#include "scan/suspended_queries.h"

namespace sidedb {

struct RowExecutorPortal;

class QueryExecution {
 public:
  // context outlives the object, which outlives its portals.
  explicit QueryExecution(QueryContext& context) : context_(context) {}

  // DuckDB's refusal may depend on parameters, on the rows, or on a view that was replaced after the statement was
  // prepared. So the row executor takes over whenever it comes before the first row. It also decides whether the error
  // of a subquery or a cursor is real, because it computes only the rows that are needed.
  Task<Result<ExecutionResult>> start_portal_at(Portal& portal, ResultWriter& writer, SnapshotPointer snapshot);
  // Continues a portal whose last execution was suspended.
  Task<Result<ExecutionResult>> resume_portal(Portal& portal, ResultWriter& writer);

 private:
  using PendingRows = Future<Result<EncodedRows>>;

  // Call it in the portal's first execution, whose search path and privileges apply.
  Task<> create_fallback(Portal& portal);
  Task<Result<ExecutionResult>> resume_cursor(Portal& portal, ResultWriter& writer);
  // DuckDB has raised error during an execution with row_limit, possibly for a row that is not needed yet.
  Task<Result<ExecutionResult>> recover_cursor(Portal& portal, ResultWriter& writer, uint64_t row_limit, Error error);
  // Returns error if the row executor does not begin with the rows that DuckDB has returned.
  Task<Result<ExecutionResult>> continue_on_row_executor(Portal& portal, ResultWriter& writer, Error error);
  // The row executor checks privileges against its engine's catalog, so that must have QueryContext::access.
  CatalogPointer attach_newest_access(const SnapshotPointer& snapshot) const;
  std::unique_ptr<RowExecutorPortal> create_row_executor(Portal plan_portal, const SnapshotPointer& snapshot);
  Task<Result<ExecutionResult>> run_row_executor(Portal& portal, ResultWriter& writer);
  Task<Result<ExecutionResult>> start_and_execute_query(Portal& portal, ResultWriter& writer);
  Task<Result<ExecutionResult>> execute_query(Portal& portal, ResultWriter& writer);
  // The call refers to query and to the context, so it must end before either does.
  Task<> abandon_fetch(RunningQuery& query, PendingRows rows, Error error);

  QueryContext& context_;
  ExecutorSelector selector_{context_};
  SuspendedQueries suspended_queries_{context_.services.session_memory, context_.services.settings.memory_bytes};
};

}  // namespace sidedb
