#include "scan/query_execution.h"

#include "scan/portal_states.h"

namespace sidedb {
namespace {

// A query whose client takes longer to read some rows counts as suspended.
constexpr Duration kSlowClientDelay = 200ms;
// Only a very wide row makes a fetch larger, and the next row need not be as wide.
constexpr size_t kMaximumChargedPrefetchBytes = size_t{1} << 20;
// Beyond this many rows without an order, the two executors are unlikely to begin with the same ones.
constexpr uint64_t kMaximumUnorderedReplayRowCount = 100'000;
// A row limit of at least this stands for FETCH ALL.
constexpr uint64_t kMinimumUnboundedRowLimit = uint64_t{1} << 50;

// A SCROLL cursor buffers the rows of DuckDB in their binary format, which has only the OID of such a value.
bool has_object_names(const ResultColumn& column) {
  return is_object_reference_type(column.type.id) || is_object_reference_type(get_element_type(column.type.id));
}

Task<Result<EncodedRows>> fetch_rows(QueryContext& context, RunningQuery& query, DataRowEncoder encoder,
                                     uint64_t row_limit) {
  EncodedRows rows;
  const auto fetch = [&](Query& running) -> Status {
    SIDEDB_ASSIGN(rows, running.fetch_rows(encoder, row_limit));
    return Ok{};
  };
  SIDEDB_CO_TRY(co_await run_query_call(context, query, fetch));
  co_return rows;
}

}  // namespace

Task<Result<ExecutionResult>> QueryExecution::resume_portal(Portal& portal, ResultWriter& writer) {
  if (auto* result = dynamic_cast<PendingResult*>(portal.state.get())) return result->write_rows(writer);
  if (dynamic_cast<RowExecutorPortal*>(portal.state.get()) != nullptr) return run_row_executor(portal, writer);
  return resume_cursor(portal, writer);
}

Task<Result<ExecutionResult>> QueryExecution::start_portal_at(Portal& portal, ResultWriter& writer,
                                                              SnapshotPointer snapshot) {
  auto& statement = static_cast<ScanStatement&>(*portal.statement);
  if (portal.is_scrollable && !statement.plan && std::ranges::any_of(statement.columns, has_object_names)) {
    statement.plan = selector_.find_fallback_plan(statement, snapshot->get_catalog());
  }
  if (statement.plan) {
    portal.state = create_row_executor(
        {portal.statement, std::move(portal.parameters), nullptr, /*is_holdable=*/false, portal.is_scrollable},
        snapshot);
    co_return co_await run_row_executor(portal, writer);
  }
  const uint64_t row_limit = writer.get_remaining_row_count();
  portal.state = std::make_unique<ScanPortal>(suspended_queries_);
  auto& scan = static_cast<ScanPortal&>(*portal.state);
  scan.snapshot = snapshot;
  scan.is_cursor = row_limit != kNoRowLimit;
  Result<ExecutionResult> result = co_await start_and_execute_query(portal, writer);
  if (scan.is_cursor && scan.query && (result || scan.has_sent_rows)) {
    co_await create_fallback(portal);
    if (!result) co_return co_await recover_cursor(portal, writer, row_limit, result.get_error());
  }
  if (result || scan.has_sent_rows) co_return result;
  const bool is_refused = result.has_error(ErrorCode::kFeatureNotSupported);
  const bool is_guarded = may_be_guarded(result.get_error(), statement);
  const bool may_be_unfetched = scan.is_cursor && is_data_exception(result.get_error().code);
  if (!is_refused && !is_guarded && !may_be_unfetched) co_return result;
  portal.state.reset();
  statement.plan = selector_.find_fallback_plan(statement, snapshot->get_catalog());
  if (!statement.plan) co_return result;
  ++context_.services.metrics.row_executor_fallbacks;
  auto state = create_row_executor({portal.statement, std::move(portal.parameters)}, snapshot);
  if (!is_refused && !is_guarded) state->memory_error = result.get_error();
  portal.state = std::move(state);
  result = co_await run_row_executor(portal, writer);
  statement.plan.reset();
  co_return result;
}

Task<> QueryExecution::create_fallback(Portal& portal) {
  auto& scan = static_cast<ScanPortal&>(*portal.state);
  scan.fallback = std::make_unique<CursorFallback>(context_.create_cursor_context());
  const auto statement = std::make_shared<ScanStatement>(static_cast<ScanStatement&>(*portal.statement));
  statement->plan = selector_.find_fallback_plan(*statement, scan.snapshot->get_catalog());
  if (!statement->plan) co_return;
  auto executor = create_row_executor({statement, portal.parameters}, scan.snapshot);
  const Status status = co_await start_plan(executor->session, executor->plan_portal);
  if (status && executor->plan_portal.state) scan.fallback->row_executor = std::move(executor);
}

Task<Result<ExecutionResult>> QueryExecution::resume_cursor(Portal& portal, ResultWriter& writer) {
  const uint64_t row_limit = writer.get_remaining_row_count();
  const Status settings_status = static_cast<ScanPortal&>(*portal.state).check_settings();
  if (!settings_status && row_limit > 0)
    co_return co_await continue_on_row_executor(portal, writer, settings_status.get_error());
  const Result<ExecutionResult> result = co_await execute_query(portal, writer);
  if (result) co_return result;
  co_return co_await recover_cursor(portal, writer, row_limit, result.get_error());
}

Task<Result<ExecutionResult>> QueryExecution::recover_cursor(Portal& portal, ResultWriter& writer, uint64_t row_limit,
                                                             Error error) {
  const bool may_be_unfetched = row_limit < kMinimumUnboundedRowLimit && is_data_exception(error.code);
  // A query that starts again after a NaN may be refused at its first fetch.
  const bool is_refused = error.code == ErrorCode::kFeatureNotSupported;
  if (!may_be_unfetched && !is_refused && !may_be_guarded(error, static_cast<ScanStatement&>(*portal.statement)))
    co_return error;
  const uint64_t written_row_count = static_cast<ScanPortal&>(*portal.state).execution_row_count;
  SIDEDB_CO_ASSIGN(ExecutionResult result, co_await continue_on_row_executor(portal, writer, std::move(error)));
  *result.row_count += written_row_count;
  co_return result;
}

Task<Result<ExecutionResult>> QueryExecution::continue_on_row_executor(Portal& portal, ResultWriter& writer,
                                                                       Error error) {
  const std::unique_ptr<PortalState> previous_state = std::move(portal.state);
  auto& scan = static_cast<ScanPortal&>(*previous_state);
  const std::unique_ptr<CursorFallback> fallback = std::move(scan.fallback);
  scan.end_query();
  const bool may_match = static_cast<ScanStatement&>(*portal.statement).has_row_order ||
                         scan.sent_rows.row_count <= kMaximumUnorderedReplayRowCount;
  if (!fallback || !fallback->row_executor || !may_match) co_return error;
  ++context_.services.metrics.row_executor_fallbacks;
  RowExecutorPortal& executor = *fallback->row_executor;
  portal.state = std::move(fallback->row_executor);
  executor.memory_error = error;
  executor.context.share_settings(fallback->initial_context);
  RowChecksum skipped_rows;
  NestedWriter skipper(writer, {portal.statement->columns, scan.sent_formats, scan.sent_text_options},
                       scan.sent_rows.row_count, std::bind_front(&RowChecksum::add_rows, &skipped_rows));
  const Result<ExecutionResult> replay = co_await run_row_executor(portal, skipper);
  if (!replay || !replay->is_suspended || skipped_rows != scan.sent_rows) {
    portal.state.reset();
    co_return context_.interruption.value_or(error);
  }
  executor.context.share_settings(fallback->context);
  co_return co_await run_row_executor(portal, writer);
}

CatalogPointer QueryExecution::attach_newest_access(const SnapshotPointer& snapshot) const {
  if (snapshot->get_catalog().access == context_.access) return {snapshot, &snapshot->get_catalog()};
  auto catalog = std::make_shared<Catalog>(snapshot->get_catalog());
  catalog->access = context_.access;
  return catalog;
}

std::unique_ptr<RowExecutorPortal> QueryExecution::create_row_executor(Portal plan_portal,
                                                                       const SnapshotPointer& snapshot) {
  auto state = std::make_unique<RowExecutorPortal>(context_.services, context_.create_cursor_context(), snapshot,
                                                   attach_newest_access(snapshot));
  state->plan_portal = std::move(plan_portal);
  return state;
}

Task<Result<ExecutionResult>> QueryExecution::run_row_executor(Portal& portal, ResultWriter& writer) {
  auto& state = static_cast<RowExecutorPortal&>(*portal.state);
  auto* const pending_result = static_cast<PendingResult*>(state.plan_portal.state.get());
  if (pending_result == nullptr && !static_cast<ScanStatement&>(*portal.statement).plan->table_references.empty())
    co_await context_.services.snapshots.refresh_row_counts(*state.engine->get_catalog());
  state.pacer.end_wait();
  state.transaction.is_read_only = state.context.get_transaction().is_read_only;
  state.session.interruption = context_.interruption;
  context_.wake_waiter = [&state](const Error& error) {
    state.session.interruption = error;
    state.reader.interrupt(error);
  };
  Task<Result<ExecutionResult>> execution = pending_result != nullptr
                                                ? pending_result->write_rows(writer)
                                                : execute_plan(state.session, state.plan_portal, writer);
  Result<ExecutionResult> result = co_await execution;
  context_.wake_waiter = nullptr;
  if (result.has_error(ErrorCode::kOutOfMemory)) result = state.memory_error;
  if (result && result->is_suspended) {
    const auto& statement = static_cast<const ScanStatement&>(*portal.statement);
    if (portal.is_holdable && pending_result == nullptr)
      state.must_complete_at_commit =
          std::ranges::any_of(statement.plan->volatile_functions, &Function::uses_session_state);
    co_return result;
  }
  if (result) ++context_.services.metrics.completed_queries;
  portal.state.reset();  // with its snapshot
  co_return result;
}

Task<Result<ExecutionResult>> QueryExecution::start_and_execute_query(Portal& portal, ResultWriter& writer) {
  auto& state = static_cast<ScanPortal&>(*portal.state);
  SIDEDB_CO_ASSIGN(state.query, co_await start_query(context_, static_cast<ScanStatement&>(*portal.statement),
                                                     portal.parameters, state.snapshot, state.setting_names));
  co_return co_await execute_query(portal, writer);
}

Task<Result<ExecutionResult>> QueryExecution::execute_query(Portal& portal, ResultWriter& writer) {
  auto& state = static_cast<ScanPortal&>(*portal.state);
  const std::unique_ptr<RunningQuery>& query = state.query;
  state.execution_row_count = 0;
  const auto start_fetch = [&]() -> std::optional<PendingRows> {
    if (!query || writer.get_remaining_row_count() == 0) return std::nullopt;
    return start_task(fetch_rows(context_, *query, writer.get_encoder(), writer.get_remaining_row_count()));
  };
  for (std::optional<PendingRows> next_rows = start_fetch(); next_rows;) {
    SIDEDB_CO_ASSIGN(EncodedRows rows, co_await *next_rows);
    writer.write_encoded_rows(rows.messages, rows.row_count);
    state.execution_row_count += rows.row_count;
    if (state.is_cursor) state.add_sent_rows(rows.messages, writer.get_encoder());
    state.has_sent_rows |= rows.row_count > 0;
    if (rows.is_last) state.end_query();
    // The query produces the next rows while these are sent.
    next_rows = start_fetch();
    if (!writer.should_flush()) continue;
    // next_rows outlasts an abort of the query, so it has its own charge. It is about as large as rows.
    const size_t prefetched_bytes = std::min(std::exchange(rows.messages, {}).size(), kMaximumChargedPrefetchBytes);
    MemoryCharge prefetch_memory;
    ScopedTimer slow_client_timer;
    if (query) {
      slow_client_timer.start_timer(kSlowClientDelay, [&] {
        std::ignore = prefetch_memory.add_bytes(writer.get_computation_control().get_memory(), prefetched_bytes);
        // If the query is aborted, its next call returns the error.
        std::ignore = suspended_queries_.add_query(*query);
      });
    }
    const Status flushed = co_await writer.flush();
    if (!flushed && next_rows) co_await abandon_fetch(*query, *next_rows, flushed.get_error());
    SIDEDB_CO_TRY(flushed);
  }
  ExecutionResult result{"SELECT", state.execution_row_count, /*is_suspended=*/query != nullptr};
  if (query) SIDEDB_CO_TRY(suspended_queries_.add_query(*query));
  if (!query) ++context_.services.metrics.completed_queries;
  if (get_parsed_statement(portal).get_node().node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT)
    result = {"EXPLAIN", {}, result.is_suspended};
  co_return result;
}

Task<> QueryExecution::abandon_fetch(RunningQuery& query, PendingRows rows, Error error) {
  query.interrupt(error);
  if (context_.wake_waiter) context_.wake_waiter(error);
  std::ignore = co_await rows;
}

}  // namespace sidedb
