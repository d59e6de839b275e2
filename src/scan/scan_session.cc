#include "scan/scan_session.h"

#include <absl/strings/numbers.h>

#include <ranges>
#include <set>

#include "catalog/access_change.h"
#include "common/error_reason.h"
#include "pgwire/frontend_messages.h"
#include "scan/copy_load.h"
#include "scan/cursor_context.h"
#include "scan/fragments/query_coordinator.h"
#include "scan/suspended_queries.h"
#include "sql/binder/statement_binder.h"
#include "sql/parser/expression_text.h"
#include "sql/session/lock_statement.h"
#include "sql/session/plan_execution.h"
#include "sql/session/setting_statements.h"
#include "sql/system/catalog_engine.h"
#include "sql/system/system_relation.h"

namespace sidedb {
namespace {

constexpr std::string_view kSnapshotSetting = "sidedb.snapshot_lsn";
constexpr std::string_view kDistributionSetting = "sidedb.distribution";
// In the order of DistributionMode.
constexpr std::string_view kDistributionModes[] = {"off", "auto", "always"};
constexpr Duration kShortCallDuration = 200ms;
constexpr Duration kLsnPollInterval = 20ms;
// A query whose client takes longer to read some rows counts as suspended.
constexpr Duration kSlowClientDelay = 200ms;
// Beyond this many rows without an order, the two executors are unlikely to begin with the same ones.
constexpr uint64_t kMaximumUnorderedReplayRowCount = 100'000;
constexpr size_t kMaximumMemoryRetryCount = 3;
// A row limit of at least this stands for FETCH ALL.
constexpr uint64_t kMinimumUnboundedRowLimit = uint64_t{1} << 50;

// One with a plan runs on the row executor of src/sql instead of DuckDB.
struct ScanStatement : SqlStatement {
  size_t table_reference_count = 0;
  bool has_fallible_subquery = false;
  bool has_row_order = false;
  bool has_collecting_aggregate = false;
  uint64_t schema_version = 0;  // of the last catalog under which the query had `columns`
};

// All that a statement on the row executor refers to. So it can continue after later statements and transactions.
struct RowExecutorPortal : PortalState {
  RowExecutorPortal(const ScanServices& services, CursorContext session_context, const SnapshotPointer& snapshot,
                    CatalogPointer catalog)
      : context(std::move(session_context)),
        pacer(services.bulk_budget, context.get_computation_control()),
        reader(services.snapshots.create_row_reader(snapshot, pacer)),
        engine(create_catalog_engine(std::move(catalog), snapshot->get_lsn(), &reader)),
        settings(services.settings),
        transaction(context.get_transaction()),
        session{*engine, context, settings, transaction} {
    settings.statement_row_budget = UINT64_MAX;
    session.yield_statement = [this] { return pacer.yield_statement(); };
  }

  Task<Status> prepare_for_commit() override {
    if (must_complete_at_commit) {
      pacer.end_wait();
      co_return co_await plan_portal.state->prepare_for_commit();
    }
    context.detach_settings();
    co_return Ok{};
  }

  ReadSettings list_read_settings() const override { return plan_portal.state->list_read_settings(); }

  CursorContext context;
  bool must_complete_at_commit = false;  // it is a cursor WITH HOLD that may change the session's settings
  StatementPacer pacer;
  SnapshotRowReader reader;
  const std::unique_ptr<EngineSession> engine;
  Settings settings;
  TransactionProperties transaction;
  SessionState session;
  Portal plan_portal;  // for execute_plan()
  Error memory_error =
      make_error(ErrorCode::kOutOfMemory,
                 "the statement runs on the row executor, which does not spill, and exceeds memory_bytes ({})",
                 settings.memory_bytes);
};

// The parameters on which the result of a query depends.
using SettingNames = std::set<std::string>;

// A multiset of DataRow messages.
struct RowChecksum {
  void add_rows(std::string_view messages) {
    for (; const std::optional<FrontendMessage> row = split_message(messages); ++row_count)
      sum += compute_checksum(row->body);
  }
  bool operator==(const RowChecksum&) const = default;

  uint64_t row_count = 0;
  uint64_t sum = 0;
};

// DuckDB computes rows before they are fetched, and with the settings of its start. Where that would show, a cursor
// continues on the row executor, provided that this begins with the rows that the client has received.
struct CursorFallback {
  explicit CursorFallback(const CursorContext& session_context)
      : initial_context(session_context), context(session_context) {
    initial_context.detach_settings();
  }

  CursorContext initial_context;
  CursorContext context;                            // that of the next row
  std::unique_ptr<RowExecutorPortal> row_executor;  // before its first row; null if it cannot run the query
};

struct ScanPortal : PortalState {
  explicit ScanPortal(SuspendedQueries& session_queries) : suspended_queries(session_queries) {}
  ~ScanPortal() override { end_query(); }

  void end_query() {
    if (query) suspended_queries.remove_query(*query);
    query.reset();
    snapshot.reset();
    fallback.reset();
  }

  Task<Status> prepare_for_commit() override {
    if (fallback) fallback->context.detach_settings();
    co_return Ok{};
  }

  ReadSettings list_read_settings() const override {
    ReadSettings settings;
    for (const std::string& name : *setting_names) settings.names.emplace(name == kTimeZoneRules ? "TimeZone" : name);
    return settings;
  }

  void add_sent_rows(std::string_view messages, const DataRowEncoder& encoder) {
    if (sent_rows.row_count == 0) {
      sent_formats.assign(encoder.formats.begin(), encoder.formats.end());
      sent_text_options = encoder.text_options;
    }
    sent_rows.add_rows(messages);
  }

  // kFeatureNotSupported if the query depends on a parameter that has changed since it started.
  Status check_settings() const {
    if (!fallback) return Ok{};
    for (std::string_view name : *setting_names) {
      if (name == kTimeZoneRules) {
        if (are_time_zones_equivalent(fallback->initial_context.get_settings().get_time_zone(),
                                      fallback->context.get_settings().get_time_zone()))
          continue;
        name = "TimeZone";
      }
      const Result<std::string> initial_value = fallback->initial_context.get_setting_value(name);
      const Result<std::string> value = fallback->context.get_setting_value(name);
      if (initial_value.is_ok() == value.is_ok() && (!value || *initial_value == *value)) continue;
      Error error =
          make_error(ErrorCode::kFeatureNotSupported,
                     "the cursor cannot continue, because parameter \"{}\" has changed since it started", name);
      error.hint =
          "The scan endpoint computes rows before they are fetched. Set the parameter before opening the cursor.";
      return error;
    }
    return Ok{};
  }

  SuspendedQueries& suspended_queries;
  const std::shared_ptr<SettingNames> setting_names = std::make_shared<SettingNames>();
  // These three are null once the query has ended.
  std::unique_ptr<RunningQuery> query;
  SnapshotPointer snapshot;
  std::unique_ptr<CursorFallback> fallback;  // also null during the portal's first execution
  bool has_sent_rows = false;
  uint64_t execution_row_count = 0;  // written by the latest execution
  bool is_cursor = false;            // its first execution had a row limit
  // Only for a cursor. The encoding is that of its first row.
  RowChecksum sent_rows;
  std::vector<WireFormat> sent_formats;
  TextOptions sent_text_options;
};

bool has_schema(const Catalog& catalog, const std::string& name) {
  return name == kCatalogSchemaName || name == kInformationSchemaName || catalog.find_schema(name) != nullptr;
}

// A portal between its Bind and its first execution, if other requests come in between.
struct UnstartedPortal : PortalState {
  explicit UnstartedPortal(SearchPath bind_search_path) : search_path(std::move(bind_search_path)) {}

  // kFeatureNotSupported if names may resolve differently under current_path.
  Status check_search_path(const SearchPath& current_path, const Catalog& catalog) const {
    const auto existing_schemas =
        std::views::filter([&](const std::string& name) { return has_schema(catalog, name); });
    if (std::ranges::equal(search_path | existing_schemas, current_path | existing_schemas)) return Ok{};
    return make_unsupported_error("a change of search_path between Bind and Execute on the scan endpoint");
  }

  const SearchPath search_path;
};

using PendingRows = Future<Result<EncodedRows>>;
using PlanPointer = std::shared_ptr<const Plan>;

// A SCROLL cursor buffers the rows of DuckDB in their binary format, which has only the OID of such a value.
bool has_object_names(const ResultColumn& column) {
  return is_object_reference_type(column.type.id) || is_object_reference_type(get_element_type(column.type.id));
}

// Whether DuckDB may have raised error in a subquery that PostgreSQL would not have evaluated for that row.
bool may_be_guarded(const Error& error, const ScanStatement& statement) {
  return error.code == ErrorCode::kCardinalityViolation ||
         (statement.has_fallible_subquery && is_data_exception(error.code));
}

// The statement that was prepared last, if nothing has been executed or sent since. So it began before the snapshot.
struct Preparation {
  std::weak_ptr<const WireStatement> statement;
  SnapshotPointer snapshot;
};

class ScanSession final : public BaseSession {
 public:
  ScanSession(const ScanServices& services, SessionContext& connection) : BaseSession(connection), services_(services) {
    ++services_.metrics.connections;
  }
  ~ScanSession() override { --services_.metrics.connections; }

  Task<Result<WireStatementPointer>> prepare_statement(std::string_view sql,
                                                       std::span<const TypeId> parameter_types) override {
    auto statement = std::make_shared<ScanStatement>();
    SIDEDB_CO_TRY(parse_statement(sql, parameter_types, *statement));
    if (depends_on_session(*statement)) SIDEDB_CO_TRY(co_await describe_statement(*statement));
    if (statement->is_empty || is_session_statement(statement->get_node())) co_return statement;
    const PgQuery__Node__NodeCase type = statement->get_node().node_case;
    if (type == PG_QUERY__NODE__NODE_COPY_STMT || type == PG_QUERY__NODE__NODE_LOCK_STMT) co_return statement;
    SIDEDB_CO_TRY(check_is_query(statement->get_node()));
    statement->time_zone = get_connection().get_settings().get_time_zone();
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await acquire_snapshot());
    SIDEDB_CO_ASSIGN(QueryDescription description, co_await choose_executor(*statement, snapshot));
    statement->parameter_types = std::move(description.parameter_types);
    statement->columns = std::move(description.columns);
    statement->table_reference_count = description.table_reference_count;
    statement->has_fallible_subquery = description.has_fallible_subquery;
    statement->has_row_order = description.has_row_order;
    statement->has_collecting_aggregate = description.has_collecting_aggregate;
    statement->returns_rows = true;
    statement->schema_version = snapshot->get_catalog().schema_version;
    if (reads_latest_position()) preparation_ = {statement, snapshot};
    co_return statement;
  }

  Task<Status> wait_before_write() override {
    preparation_ = {};
    end_command();
    co_return Ok{};
  }

  void interrupt(const Error& error) override {
    interruption_ = error;
    is_load_canceled_ = true;
    if (wake_waiter_) wake_waiter_(error);
  }

  void clear_interrupt() override { interruption_.reset(); }

 private:
  Task<Result<ExecutionResult>> execute_statement(Portal& portal, ResultWriter& writer) override {
    Preparation preparation = std::exchange(preparation_, {});
    const ParseNode& node = get_parsed_statement(portal).get_node();
    if (node.node_case == PG_QUERY__NODE__NODE_COPY_STMT) return execute_load(*node.copy_stmt, writer);
    if (node.node_case == PG_QUERY__NODE__NODE_LOCK_STMT) return execute_lock(*node.lock_stmt);
    if (auto* result = dynamic_cast<PendingResult*>(portal.state.get())) return result->write_rows(writer);
    if (dynamic_cast<RowExecutorPortal*>(portal.state.get()) != nullptr) return run_row_executor(portal, writer);
    if (dynamic_cast<ScanPortal*>(portal.state.get()) != nullptr) return resume_cursor(portal, writer);
    const bool is_just_prepared = preparation.statement.lock() == portal.statement && reads_latest_position();
    return run_new_portal(portal, writer, is_just_prepared ? std::move(preparation.snapshot) : nullptr);
  }

  // If DDL has changed the result's columns since prepared_snapshot, which may be null, the statement reads that one.
  Task<Result<ExecutionResult>> run_new_portal(Portal& portal, ResultWriter& writer,
                                               SnapshotPointer prepared_snapshot) {
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await acquire_snapshot());
    if (const auto* unstarted = static_cast<const UnstartedPortal*>(portal.state.get()))
      SIDEDB_CO_TRY(
          unstarted->check_search_path(get_connection().get_settings().get_search_path(), snapshot->get_catalog()));
    if (!prepared_snapshot ||
        prepared_snapshot->get_catalog().schema_version == snapshot->get_catalog().schema_version) {
      prepared_snapshot.reset();
      co_return co_await choose_and_run_executor(portal, writer, snapshot);
    }
    auto parameters = portal.parameters;
    const Result<ExecutionResult> result = co_await choose_and_run_executor(portal, writer, snapshot);
    if (result || result.get_error().message != make_changed_result_error().message) co_return result;
    portal.parameters = std::move(parameters);
    SIDEDB_CO_TRY(co_await update_access_for_position(*prepared_snapshot, /*is_latest=*/false));
    co_return co_await choose_and_run_executor(portal, writer, prepared_snapshot);
  }

  Task<Status> start_portal(Portal& portal) override {
    if (!portal.statement->is_empty && get_node_type(portal) == PG_QUERY__NODE__NODE_SELECT_STMT)
      portal.state = std::make_unique<UnstartedPortal>(get_connection().get_settings().get_search_path());
    co_return Ok{};
  }

  // DuckDB's refusal may depend on parameters, on the rows, or on a view that was replaced after the statement was
  // prepared. So the row executor takes over whenever it comes before the first row. It also decides whether the error
  // of a subquery or a cursor is real, because it computes only the rows that are needed.
  Task<Result<ExecutionResult>> choose_and_run_executor(Portal& portal, ResultWriter& writer,
                                                        SnapshotPointer snapshot) {
    auto& statement = static_cast<ScanStatement&>(*portal.statement);
    if (portal.is_scrollable && !statement.plan && std::ranges::any_of(statement.columns, has_object_names)) {
      const Result<PlanPointer> plan = plan_for_row_executor(statement, snapshot->get_catalog());
      if (plan && (*plan)->columns == statement.columns) statement.plan = *plan;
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
    const Result<PlanPointer> plan = plan_for_row_executor(statement, snapshot->get_catalog());
    if (!plan || (*plan)->columns != statement.columns) co_return result;
    statement.plan = *plan;
    auto state = create_row_executor({portal.statement, std::move(portal.parameters)}, snapshot);
    if (!is_refused && !is_guarded) state->memory_error = result.get_error();
    portal.state = std::move(state);
    result = co_await run_row_executor(portal, writer);
    statement.plan.reset();
    co_return result;
  }

  // Call it in the portal's first execution, whose search path and privileges apply.
  Task<> create_fallback(Portal& portal) {
    auto& scan = static_cast<ScanPortal&>(*portal.state);
    scan.fallback = std::make_unique<CursorFallback>(create_cursor_context());
    const auto statement = std::make_shared<ScanStatement>(static_cast<ScanStatement&>(*portal.statement));
    const Result<PlanPointer> plan = plan_for_row_executor(*statement, scan.snapshot->get_catalog());
    if (!plan || (*plan)->columns != statement->columns) co_return;
    statement->plan = *plan;
    auto executor = create_row_executor({statement, portal.parameters}, scan.snapshot);
    const Status status = co_await start_plan(executor->session, executor->plan_portal);
    if (status && executor->plan_portal.state) scan.fallback->row_executor = std::move(executor);
  }

  Task<Result<ExecutionResult>> resume_cursor(Portal& portal, ResultWriter& writer) {
    const uint64_t row_limit = writer.get_remaining_row_count();
    const Status settings_status = static_cast<ScanPortal&>(*portal.state).check_settings();
    if (!settings_status && row_limit > 0)
      co_return co_await continue_on_row_executor(portal, writer, settings_status.get_error());
    const Result<ExecutionResult> result = co_await execute_query(portal, writer);
    if (result) co_return result;
    co_return co_await recover_cursor(portal, writer, row_limit, result.get_error());
  }

  // DuckDB has raised error during an execution with row_limit, possibly for a row that is not needed yet.
  Task<Result<ExecutionResult>> recover_cursor(Portal& portal, ResultWriter& writer, uint64_t row_limit, Error error) {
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

  // Returns error if the row executor does not begin with the rows that DuckDB has returned.
  Task<Result<ExecutionResult>> continue_on_row_executor(Portal& portal, ResultWriter& writer, Error error) {
    const std::unique_ptr<PortalState> previous_state = std::move(portal.state);
    auto& scan = static_cast<ScanPortal&>(*previous_state);
    const std::unique_ptr<CursorFallback> fallback = std::move(scan.fallback);
    scan.end_query();
    const bool may_match = static_cast<ScanStatement&>(*portal.statement).has_row_order ||
                           scan.sent_rows.row_count <= kMaximumUnorderedReplayRowCount;
    if (!fallback || !fallback->row_executor || !may_match) co_return error;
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
      co_return interruption_.value_or(error);
    }
    executor.context.share_settings(fallback->context);
    co_return co_await run_row_executor(portal, writer);
  }

  // The row executor takes system relations, and whatever the translator refuses.
  Task<Result<QueryDescription>> choose_executor(ScanStatement& statement, SnapshotPointer snapshot) {
    bool names_system_relation = false;
    visit_nodes(statement.get_node(), [&](const ParseNode& node) {
      names_system_relation |=
          node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR &&
          find_system_relation(snapshot->get_catalog(), {node.range_var->schemaname, node.range_var->relname},
                               get_connection().get_settings().get_search_path()) != nullptr;
    });
    std::optional<Error> refusal;
    if (!names_system_relation) {
      Result<QueryDescription> translated = co_await describe_query(statement, snapshot);
      if (!translated.has_error(ErrorCode::kFeatureNotSupported)) co_return translated;
      refusal = translated.get_error();
    }
    const Result<PlanPointer> plan = plan_for_row_executor(statement, snapshot->get_catalog());
    if (plan) {
      statement.plan = *plan;
      co_return QueryDescription{(*plan)->parameter_types, (*plan)->columns};
    }
    if (!refusal || !plan.has_error(ErrorCode::kUndefinedFunction)) co_return plan.get_error();
    // Only the translator has sidedb_snapshot_lsn().
    refusal->detail = fmt::format("The row executor cannot run the statement either: {}.", plan.get_error().message);
    co_return *refusal;
  }

  Result<PlanPointer> plan_for_row_executor(ScanStatement& statement, const Catalog& catalog) {
    const Computation computation(get_connection().get_computation_control());
    BindOptions options{statement.time_zone, statement.parameter_types};
    options.search_path = &get_connection().get_settings().get_search_path();
    SIDEDB_ASSIGN(PlanPointer plan, plan_statement(statement.get_node(), catalog, options));
    if (!plan->writing_command.empty()) return make_read_only_error(plan->writing_command);
    return plan;
  }

  CursorContext create_cursor_context() { return {get_connection(), get_transaction()}; }

  std::unique_ptr<RowExecutorPortal> create_row_executor(Portal plan_portal, const SnapshotPointer& snapshot) {
    auto state = std::make_unique<RowExecutorPortal>(services_, create_cursor_context(), snapshot,
                                                     attach_newest_access(snapshot));
    state->plan_portal = std::move(plan_portal);
    return state;
  }

  Task<Result<ExecutionResult>> run_row_executor(Portal& portal, ResultWriter& writer) {
    auto& state = static_cast<RowExecutorPortal&>(*portal.state);
    auto* const pending_result = static_cast<PendingResult*>(state.plan_portal.state.get());
    if (pending_result == nullptr && !static_cast<ScanStatement&>(*portal.statement).plan->table_references.empty())
      co_await services_.snapshots.refresh_row_counts(*state.engine->get_catalog());
    state.pacer.end_wait();
    state.transaction.is_read_only = state.context.get_transaction().is_read_only;
    state.session.interruption = interruption_;
    wake_waiter_ = [&state](const Error& error) {
      state.session.interruption = error;
      state.reader.interrupt(error);
    };
    Task<Result<ExecutionResult>> execution = pending_result != nullptr
                                                  ? pending_result->write_rows(writer)
                                                  : execute_plan(state.session, state.plan_portal, writer);
    Result<ExecutionResult> result = co_await execution;
    wake_waiter_ = nullptr;
    if (result.has_error(ErrorCode::kOutOfMemory)) result = state.memory_error;
    if (result && result->is_suspended) {
      const auto& statement = static_cast<const ScanStatement&>(*portal.statement);
      if (portal.is_holdable && pending_result == nullptr)
        state.must_complete_at_commit = may_change_settings(statement.get_node(), *statement.plan);
      co_return result;
    }
    if (result) ++services_.metrics.completed_queries;
    portal.state.reset();  // with its snapshot
    co_return result;
  }

  Task<Result<ExecutionResult>> execute_load(const PgQuery__CopyStmt& statement, ResultWriter& writer) {
    if (get_transaction().is_read_only)
      co_return Error{ErrorCode::kReadOnlySqlTransaction, "cannot execute COPY FROM in a read-only transaction"};
    if (is_in_block()) {
      co_return Error{ErrorCode::kActiveSqlTransaction,
                      "COPY FROM on the scan endpoint is a bulk load and cannot run inside a transaction block", "",
                      "Send it alone in autocommit mode, or run it on the primary."};
    }
    is_load_canceled_ = false;
    Result<ExecutionResult> result =
        co_await load_from_client(services_.load_driver, statement, get_connection(), writer, is_load_canceled_);
    if (interruption_ && result.has_error(ErrorCode::kLoadAborted)) co_return *interruption_;
    co_return result;
  }

  // Only checks names and privileges, because a query's position keeps its tables as they are. As in PostgreSQL, the
  // transaction's snapshot is left to its first query.
  Task<Result<ExecutionResult>> execute_lock(const PgQuery__LockStmt& statement) {
    if (get_lock_mode(statement) != TableLockMode::kAccessShare) {
      co_return make_unsupported_error("LOCK in a mode other than ACCESS SHARE on the scan endpoint");
    }
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await pin_position_and_update_access());
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement, relations)) {
      SIDEDB_CO_ASSIGN(
          const CatalogRelation relation,
          resolve_relation(snapshot->get_catalog(), {node->range_var->schemaname, node->range_var->relname},
                           get_connection().get_settings().get_search_path()));
      SIDEDB_CO_TRY(
          check_may_lock(get_authorization(), snapshot->get_catalog(), relation, TableLockMode::kAccessShare));
    }
    co_return ExecutionResult{"LOCK TABLE"};
  }

  Task<Result<ExecutionResult>> start_and_execute_query(Portal& portal, ResultWriter& writer) {
    auto& state = static_cast<ScanPortal&>(*portal.state);
    SIDEDB_CO_ASSIGN(state.query, co_await start_query(static_cast<ScanStatement&>(*portal.statement),
                                                       portal.parameters, state.snapshot, state.setting_names));
    co_return co_await execute_query(portal, writer);
  }

  Task<Result<ExecutionResult>> execute_query(Portal& portal, ResultWriter& writer) {
    auto& state = static_cast<ScanPortal&>(*portal.state);
    const std::unique_ptr<RunningQuery>& query = state.query;
    state.execution_row_count = 0;
    const auto start_fetch = [&]() -> std::optional<PendingRows> {
      if (!query || writer.get_remaining_row_count() == 0) return std::nullopt;
      return start_task(run_query_call(
          *query, [encoder = writer.get_encoder(), limit = writer.get_remaining_row_count()](Query& running) {
            return running.fetch_rows(encoder, limit);
          }));
    };
    for (std::optional<PendingRows> next_rows = start_fetch(); next_rows;) {
      SIDEDB_CO_ASSIGN(const EncodedRows rows, co_await *next_rows);
      writer.write_encoded_rows(rows.messages, rows.row_count);
      state.execution_row_count += rows.row_count;
      if (state.is_cursor) state.add_sent_rows(rows.messages, writer.get_encoder());
      state.has_sent_rows |= rows.row_count > 0;
      if (rows.is_last) state.end_query();
      // The query produces the next rows while these are sent.
      next_rows = start_fetch();
      if (!writer.should_flush()) continue;
      ScopedTimer slow_client_timer;
      // If the query is aborted, its next call returns the error.
      if (query)
        slow_client_timer.start_timer(kSlowClientDelay, [&] { std::ignore = suspended_queries_.add_query(*query); });
      const Status flushed = co_await writer.flush();
      if (!flushed && next_rows) co_await abandon_fetch(*query, *next_rows, flushed.get_error());
      SIDEDB_CO_TRY(flushed);
    }
    ExecutionResult result{"SELECT", state.execution_row_count, /*is_suspended=*/query != nullptr};
    if (query) SIDEDB_CO_TRY(suspended_queries_.add_query(*query));
    if (!query) ++services_.metrics.completed_queries;
    if (get_node_type(portal) == PG_QUERY__NODE__NODE_EXPLAIN_STMT) result = {"EXPLAIN", {}, result.is_suspended};
    co_return result;
  }

  // The call refers to query and to this session, so it must end before either does.
  Task<> abandon_fetch(RunningQuery& query, PendingRows rows, Error error) {
    query.interrupt(error);
    if (wake_waiter_) wake_waiter_(error);
    std::ignore = co_await rows;
  }

  static PgQuery__Node__NodeCase get_node_type(const Portal& portal) {
    return static_cast<const ScanStatement&>(*portal.statement).get_node().node_case;
  }

  Task<Result<std::unique_ptr<RunningQuery>>> start_query(ScanStatement& statement, std::span<const Value> parameters,
                                                          SnapshotPointer snapshot,
                                                          std::shared_ptr<SettingNames> setting_names) {
    const Catalog& catalog = snapshot->get_catalog();
    const uint64_t search_path_hash = get_connection().get_settings().get_search_path_hash();
    if (catalog.schema_version != statement.schema_version || search_path_hash != statement.search_path_hash) {
      SIDEDB_CO_ASSIGN(const QueryDescription description, co_await describe_query(statement, snapshot));
      if (description.columns != statement.columns) co_return make_changed_result_error();
      statement.has_fallible_subquery = description.has_fallible_subquery;
      statement.has_row_order = description.has_row_order;
      statement.has_collecting_aggregate = description.has_collecting_aggregate;
      statement.schema_version = catalog.schema_version;
      statement.search_path_hash = search_path_hash;
    }
    std::shared_ptr<const StageDispatcher> dispatcher;
    if (statement.table_reference_count > 0)
      dispatcher = create_stage_dispatcher(services_.fragments, snapshot, get_distribution_mode());
    // Only the order of joins and the distribution depend on the estimates.
    if (statement.table_reference_count > 1 || dispatcher) co_await services_.snapshots.refresh_row_counts(catalog);
    QueryRequest request = create_request(statement, snapshot, std::move(setting_names));
    request.dispatcher = std::move(dispatcher);
    const auto start = [&](Query& running) { return running.start(statement.parameter_types, parameters); };
    std::unique_ptr<RunningQuery> query = create_query(request);
    Status status = co_await run_query_call(*query, start);
    if (status.has_error(ErrorCode::kOutOfMemory) && statement.has_collecting_aggregate) {
      request.dispatcher = nullptr;
      request.spills_aggregate_inputs = true;
      query = create_query(request);
      const Status retry_status = co_await run_query_call(*query, start);
      if (retry_status.has_error(ErrorCode::kFeatureNotSupported)) co_return status.get_error();
      status = retry_status;
    }
    // Each query that spills pins some buffers, and which one finds none left is chance. Those that did start again one
    // at a time, so that fewer run at once. A query that ran alone may have had a join that left too little for a
    // grouping.
    Semaphore::Permit turn;
    for (size_t count = 0; count < kMaximumMemoryRetryCount; ++count) {
      const bool is_alone = services_.metrics.active_queries == 1 && services_.fragments.metrics.active_fragments == 0;
      if (status || !has_reason(status.get_error(), kBuffersExhausted) || (is_alone && count > 0)) break;
      request.spills_early = true;
      query.reset();
      if (!turn) {
        SIDEDB_CO_ASSIGN(turn,
                         co_await run_interruptibly(wait_for_thread(services_.memory_retry, services_.queue_timeout)));
      }
      query = create_query(request);
      status = co_await run_query_call(*query, start);
    }
    SIDEDB_CO_TRY(status);
    co_return query;
  }

  Task<Result<QueryDescription>> describe_query(const ScanStatement& statement, SnapshotPointer snapshot) {
    const std::unique_ptr<RunningQuery> query = create_query(create_request(statement, std::move(snapshot)));
    co_return co_await run_query_call(*query,
                                      [&](Query& running) { return running.describe(statement.parameter_types); });
  }

  DistributionMode get_distribution_mode() const {
    const std::string name = get_connection().get_settings().get_setting(kDistributionSetting)->value;
    return static_cast<DistributionMode>(std::ranges::find(kDistributionModes, name) - kDistributionModes);
  }

  QueryRequest create_request(const ScanStatement& statement, SnapshotPointer snapshot,
                              std::shared_ptr<SettingNames> setting_names = nullptr) {
    QueryRequest request{statement.tree, snapshot, get_connection().get_settings().get_text_options(),
                         list_session_functions(*snapshot)};
    request.get_setting = [this](std::string_view name) { return create_cursor_context().get_setting_value(name); };
    if (setting_names)
      request.add_setting_dependency = [names = std::move(setting_names)](std::string_view name) {
        names->emplace(name);
      };
    request.literal_time_zone = statement.time_zone;
    request.check_privileges = std::bind_front(&SessionAuthorization::check_requirements, &get_authorization());
    request.search_path = get_connection().get_settings().get_search_path();
    return request;
  }

  std::unique_ptr<RunningQuery> create_query(QueryRequest request) {
    std::shared_ptr<const StageDispatcher> dispatcher = request.dispatcher;
    return std::make_unique<RunningQuery>(services_.engine.create_query(std::move(request)), services_.query_pool,
                                          services_.metrics, std::move(dispatcher));
  }

  std::map<std::string_view, Value> list_session_functions(const TableSource& snapshot) {
    SessionContext& connection = get_connection();
    const SearchPath& path = connection.get_settings().get_search_path();
    const auto schema =
        std::ranges::find_if(path, [&](const std::string& name) { return has_schema(snapshot.get_catalog(), name); });
    const Value transaction_time = Value::make_integer(get_transaction().start_timestamp);
    const std::string server_version = connection.get_settings().get_setting("server_version")->value;
    return {
        {"sidedb_snapshot_lsn", Value::make_integer(static_cast<int64_t>(snapshot.get_lsn().value))},
        {"now", transaction_time},
        {"transaction_timestamp", transaction_time},
        {"statement_timestamp", Value::make_integer(get_transaction().statement_timestamp)},
        {"version", Value::make_string(fmt::format("PostgreSQL {} compatible, SideDB scan worker", server_version))},
        {"current_user", Value::make_string(get_authorization().get_current_user_name())},
        {"session_user", Value::make_string(get_authorization().get_session_user_name())},
        {"current_database", Value::make_string(connection.get_startup_request().database)},
        {"current_schema", schema == path.end() ? Value() : Value::make_string(*schema)},
        {"pg_backend_pid", Value::make_integer(connection.get_process_id())},
        {"pg_is_in_recovery", Value::make_boolean(true)}};
  }

  SessionAuthorization& get_authorization() const { return get_connection().get_settings().get_authorization(); }

  void update_access(AccessPointer access) {
    access_ = std::move(access);
    get_connection().get_settings().update_access(access_);
    get_authorization().set_earlier_access(nullptr);
  }

  // The row executor checks privileges against its engine's catalog, so that must have the grants of
  // acquire_snapshot().
  CatalogPointer attach_newest_access(const SnapshotPointer& snapshot) const {
    if (snapshot->get_catalog().access == access_) return {snapshot, &snapshot->get_catalog()};
    auto catalog = std::make_shared<Catalog>(snapshot->get_catalog());
    catalog->access = access_;
    return catalog;
  }

  Task<Status> refresh_authorization() override {
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog,
                     co_await run_interruptibly(services_.load_driver.read_latest_catalog()));
    update_access(catalog->access);
    co_return Ok{};
  }

  // For a query. The first one fixes the snapshot of a transaction that has one.
  Task<Result<SnapshotPointer>> acquire_snapshot() {
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await pin_position_and_update_access());
    TransactionProperties& transaction = get_transaction();
    transaction.snapshot_object_id = snapshot->get_catalog().last_object_id;
    if (has_transaction_snapshot(transaction.isolation_level)) transaction_snapshot_ = snapshot;
    co_return snapshot;
  }

  bool reads_latest_position() const {
    return !transaction_snapshot_ && get_connection().get_settings().get_setting(kSnapshotSetting)->value == "0";
  }

  Task<Result<SnapshotPointer>> pin_position_and_update_access() {
    const bool is_latest = reads_latest_position();
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await pin_position());
    SIDEDB_CO_TRY(co_await update_access_for_position(*snapshot, is_latest));
    co_return snapshot;
  }

  // The session gets the newest grants, because an older position must not restore a revoked privilege.
  Task<Status> update_access_for_position(const TableSource& snapshot, bool is_latest) {
    if (is_latest || get_authorization().is_administrator()) {
      update_access(snapshot.get_catalog().access);
      co_return Ok{};
    }
    SIDEDB_CO_ASSIGN(const CatalogPointer newest,
                     co_await run_interruptibly(services_.load_driver.read_latest_catalog()));
    update_access(restore_dropped_access(newest->access, *snapshot.get_catalog().access, snapshot.get_lsn()));
    get_authorization().set_earlier_access(snapshot.get_catalog().access);
    co_return Ok{};
  }

  // The position of the next statement: the one that the session set, the transaction's, or the latest.
  Task<Result<SnapshotPointer>> pin_position() {
    begin_implicit_transaction();
    Lsn lsn;
    std::ignore = absl::SimpleAtoi(get_connection().get_settings().get_setting(kSnapshotSetting)->value, &lsn.value);
    if (transaction_snapshot_) {
      if (!lsn || lsn == transaction_snapshot_->get_lsn()) co_return transaction_snapshot_;
      co_return make_error(ErrorCode::kActiveSqlTransaction,
                           "{} cannot change after the first query of a REPEATABLE READ transaction", kSnapshotSetting);
    }
    SIDEDB_CO_ASSIGN(Lsn latest_lsn, co_await run_interruptibly(services_.snapshots.read_latest_lsn()));
    while (latest_lsn < lsn) {
      co_await sleep_for(kLsnPollInterval);
      SIDEDB_CO_ASSIGN(latest_lsn, co_await run_interruptibly(services_.snapshots.read_latest_lsn()));
    }
    co_return co_await run_interruptibly(services_.snapshots.pin_snapshot(lsn ? lsn : latest_lsn, /*is_recent=*/!lsn));
  }

  // After an interrupt, task continues in the background, so it must not refer to this session.
  template <typename T>
  Task<Result<T>> run_interruptibly(Task<Result<T>> task) {
    if (interruption_) co_return *interruption_;
    const Future<Result<T>> outcome;
    spawn([](Task<Result<T>> inner, Future<Result<T>> output) -> Task<> { output.set_value(co_await inner); }(
                                                                  std::move(task), outcome));
    wake_waiter_ = [&outcome](const Error& error) { outcome.set_value(error); };
    Result<T> result = co_await outcome;
    wake_waiter_ = nullptr;
    co_return result;
  }

  // kInsufficientResources after the queue timeout.
  static Task<Result<Semaphore::Permit>> wait_for_thread(Semaphore& threads, Duration timeout) {
    // A permit that arrives after the timeout is released with the future.
    std::optional<Semaphore::Permit> thread = co_await start_task(threads.acquire()).wait_for(timeout);
    if (thread) co_return *std::move(thread);
    co_return make_error(ErrorCode::kInsufficientResources,
                         "the scan worker is busy: the statement waited scan_queue_timeout_ms ({}) for a thread",
                         timeout / 1ms);
  }

  template <typename Function>
  Task<std::invoke_result_t<Function, Query&>> run_query_call(RunningQuery& query, Function function) {
    SIDEDB_CO_ASSIGN(Semaphore::Permit thread,
                     co_await run_interruptibly(wait_for_thread(services_.query_threads, services_.queue_timeout)));
    if (interruption_) co_return *interruption_;
    wake_waiter_ = [&query](const Error& error) { query.interrupt(error); };
    const auto call = start_task(query.run_call(std::move(function)));
    std::optional<std::invoke_result_t<Function, Query&>> result;
    std::optional<Future<Semaphore::Permit>> other_thread;
    // A call that waits for fragments makes room for other statements.
    while (thread.get() != &services_.coordinator_threads) {
      result = co_await call.wait_for(kShortCallDuration);
      if (result) break;
      if (query.is_distributed() && !other_thread) other_thread = start_task(services_.coordinator_threads.acquire());
      if (other_thread && other_thread->is_ready()) thread = co_await *other_thread;
    }
    if (!result) result = co_await call;
    wake_waiter_ = nullptr;
    co_return *std::move(result);
  }

  void begin_transaction() override {}
  Task<Status> commit_transaction() override {
    release_position();
    co_return Ok{};
  }
  void roll_back_transaction() override { release_position(); }

  void release_position() {
    transaction_snapshot_.reset();
    get_authorization().set_earlier_access(nullptr);
  }

  ScanServices services_;
  SuspendedQueries suspended_queries_{services_.session_memory, services_.settings.memory_bytes};
  SnapshotPointer transaction_snapshot_;  // if has_transaction_snapshot(), after the first query
  Preparation preparation_;
  AccessPointer access_;  // what the last snapshot's statement is checked against
  std::optional<Error> interruption_;
  std::atomic<bool> is_load_canceled_ = false;
  std::function<void(const Error&)> wake_waiter_;  // ends the pending wait, if there is one
};

}  // namespace

std::vector<SettingDefinition> list_scan_settings(const Settings& settings) {
  std::vector<SettingDefinition> definitions = list_copy_load_settings();
  definitions.push_back({"in_hot_standby", "on", /*validate=*/nullptr, /*is_reported=*/true,
                         "Tells drivers that choose among several hosts that this is not the primary."});
  definitions.push_back({kSnapshotSetting, "0", validate_unsigned_setting, /*is_reported=*/false,
                         "The log position that statements read; 0 for the latest."});
  const auto validate_mode = [](std::string_view name, std::string_view value) {
    return validate_choice_setting(name, value, kDistributionModes);
  };
  definitions.push_back({kDistributionSetting, settings.force_distribution != 0 ? "always" : "auto", validate_mode,
                         /*is_reported=*/false, "Which queries use all scan workers: large ones, all or none."});
  return definitions;
}

std::unique_ptr<SessionHandler> create_scan_session(const ScanServices& services, SessionContext& connection) {
  return std::make_unique<ScanSession>(services, connection);
}

}  // namespace sidedb
