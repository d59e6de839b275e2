#include "scan/duckdb_calls.h"

#include "scan/fragments/query_coordinator.h"
#include "sql/system/system_relation.h"

namespace sidedb {
namespace {

// In the order of DistributionMode.
constexpr std::string_view kDistributionModes[] = {"off", "auto", "always"};
constexpr Duration kShortCallDuration = 200ms;
// Beside them, a query starts again until the queue timeout if other queries have taken the memory.
constexpr size_t kMaximumMemoryRetryCount = 3;
constexpr Duration kContentionRetryDelay = 200ms;

// kInsufficientResources after the queue timeout.
Task<Result<Semaphore::Permit>> wait_for_thread(Semaphore& threads, Duration timeout) {
  // A permit that arrives after the timeout is released with the future.
  std::optional<Semaphore::Permit> thread = co_await start_task(threads.acquire()).wait_for(timeout);
  if (thread) co_return *std::move(thread);
  co_return make_error(ErrorCode::kInsufficientResources,
                       "the scan worker is busy: the statement waited scan_queue_timeout_ms ({}) for a thread",
                       timeout / 1ms);
}

DistributionMode get_distribution_mode(QueryContext& context) {
  const std::string name = context.connection.get_settings().get_setting(kDistributionSetting)->value;
  return static_cast<DistributionMode>(std::ranges::find(kDistributionModes, name) - kDistributionModes);
}

std::map<std::string_view, Value> list_session_functions(QueryContext& context, const TableSource& snapshot) {
  SessionContext& connection = context.connection;
  const SearchPath& path = connection.get_settings().get_search_path();
  const auto schema =
      std::ranges::find_if(path, [&](const std::string& name) { return has_schema(snapshot.get_catalog(), name); });
  const Value transaction_time = Value::make_integer(context.transaction.start_timestamp);
  const std::string server_version = connection.get_settings().get_setting("server_version")->value;
  return {{"sidedb_snapshot_lsn", Value::make_integer(static_cast<int64_t>(snapshot.get_lsn().value))},
          {"now", transaction_time},
          {"transaction_timestamp", transaction_time},
          {"statement_timestamp", Value::make_integer(context.transaction.statement_timestamp)},
          {"version", Value::make_string(fmt::format("PostgreSQL {} compatible, SideDB {}", server_version,
                                                     context.is_for_primary ? "primary" : "scan worker"))},
          {"current_user", Value::make_string(context.get_authorization().get_current_user_name())},
          {"session_user", Value::make_string(context.get_authorization().get_session_user_name())},
          {"current_database", Value::make_string(connection.get_startup_request().database)},
          {"current_schema", schema == path.end() ? Value() : Value::make_string(*schema)},
          {"pg_backend_pid", Value::make_integer(connection.get_process_id())},
          {"pg_is_in_recovery", Value::make_boolean(!context.is_for_primary)}};
}

QueryRequest create_request(QueryContext& context, const ScanStatement& statement, SnapshotPointer snapshot,
                            std::shared_ptr<SettingNames> setting_names = nullptr) {
  QueryRequest request{statement.tree, snapshot, context.connection.get_settings().get_text_options(),
                       list_session_functions(context, *snapshot)};
  request.get_setting = [&context](std::string_view name) {
    return context.create_cursor_context().get_setting_value(name);
  };
  if (setting_names)
    request.add_setting_dependency = [names = std::move(setting_names)](std::string_view name) {
      names->emplace(name);
    };
  request.literal_time_zone = statement.time_zone;
  request.check_privileges = std::bind_front(&SessionAuthorization::check_requirements, &context.get_authorization());
  request.search_path = context.connection.get_settings().get_search_path();
  return request;
}

std::unique_ptr<RunningQuery> create_query(QueryContext& context, QueryRequest request) {
  std::shared_ptr<const StageDispatcher> dispatcher = request.dispatcher;
  return std::make_unique<RunningQuery>(context.services.engine.create_query(std::move(request)),
                                        context.services.query_pool, context.services.metrics, std::move(dispatcher));
}

}  // namespace

SettingDefinition define_distribution_setting(const Settings& settings) {
  const auto validate_mode = [](std::string_view name, std::string_view value) {
    return validate_choice_setting(name, value, kDistributionModes);
  };
  return {kDistributionSetting, settings.force_distribution != 0 ? "always" : "auto", validate_mode,
          /*is_reported=*/false, "Which queries use all scan workers: large ones, all or none."};
}

bool has_schema(const Catalog& catalog, const std::string& name) {
  return name == kCatalogSchemaName || name == kInformationSchemaName || catalog.find_schema(name) != nullptr;
}

Task<Result<QueryDescription>> describe_query(QueryContext& context, const ScanStatement& statement,
                                              SnapshotPointer snapshot) {
  const std::unique_ptr<RunningQuery> query =
      create_query(context, create_request(context, statement, std::move(snapshot)));
  QueryDescription description;
  const auto describe = [&](Query& running) -> Status {
    SIDEDB_ASSIGN(description, running.describe(statement.parameter_types));
    return Ok{};
  };
  SIDEDB_CO_TRY(co_await run_query_call(context, *query, describe));
  co_return description;
}

Task<Result<std::unique_ptr<RunningQuery>>> start_query(QueryContext& context, ScanStatement& statement,
                                                        std::span<const Value> parameters, SnapshotPointer snapshot,
                                                        std::shared_ptr<SettingNames> setting_names) {
  const Catalog& catalog = snapshot->get_catalog();
  const uint64_t search_path_hash = context.connection.get_settings().get_search_path_hash();
  if (catalog.schema_version != statement.schema_version || search_path_hash != statement.search_path_hash) {
    SIDEDB_CO_ASSIGN(const QueryDescription description, co_await describe_query(context, statement, snapshot));
    if (description.columns != statement.columns) co_return make_changed_result_error();
    statement.tables = description.tables;
    statement.has_fallible_subquery = description.has_fallible_subquery;
    statement.has_row_order = description.has_row_order;
    statement.has_collecting_aggregate = description.has_collecting_aggregate;
    statement.schema_version = catalog.schema_version;
    statement.search_path_hash = search_path_hash;
  }
  std::shared_ptr<const StageDispatcher> dispatcher;
  if (statement.table_reference_count > 0)
    dispatcher = create_stage_dispatcher(context.services.fragments, snapshot, get_distribution_mode(context));
  // Only the order of joins and the distribution depend on the estimates.
  if (statement.table_reference_count > 1 || dispatcher)
    co_await context.services.snapshots.refresh_row_counts(catalog);
  // Two tables have only one order of joins.
  if (statement.tables.size() > 2) co_await context.services.snapshots.refresh_statistics(snapshot, statement.tables);
  QueryRequest request = create_request(context, statement, snapshot, std::move(setting_names));
  request.dispatcher = std::move(dispatcher);
  const auto start = [&](Query& running) { return running.start(statement.parameter_types, parameters); };
  std::unique_ptr<RunningQuery> query = create_query(context, request);
  Status status = co_await run_query_call(context, *query, start);
  const ScanServices& services = context.services;
  const TimePoint deadline = get_monotonic_time() + services.queue_timeout;
  Semaphore::Permit turn;
  for (size_t retry_count = 0; status.has_error(ErrorCode::kOutOfMemory);) {
    const Error error = status.get_error();
    const bool starts_sorting = !request.spills_aggregate_inputs &&
                                (statement.has_collecting_aggregate || has_reason(error, kAggregateStatesTooLarge));
    const bool is_contended = has_reason(error, kBuffersContended);
    const bool is_alone = services.metrics.active_queries == 1 && services.fragments.metrics.active_fragments == 0;
    query.reset();
    if (starts_sorting) {
      request.dispatcher = nullptr;
      request.spills_aggregate_inputs = true;
    } else {
      // Each query that spills pins some buffers, and which one finds none left is chance. Those that did start again
      // one at a time, so that fewer run at once. A query that ran alone may have had a join that left too little for
      // a grouping.
      if (is_contended && request.spills_early && get_monotonic_time() < deadline) {
        turn = {};
        co_await sleep_for(kContentionRetryDelay);
      } else {
        if (!is_contended && !has_reason(error, kBuffersExhausted)) break;
        if (retry_count >= (is_alone && !is_contended ? 1 : kMaximumMemoryRetryCount)) break;
        ++retry_count;
      }
      request.spills_early = true;
      if (!turn) {
        SIDEDB_CO_ASSIGN(
            turn, co_await context.run_interruptibly(wait_for_thread(services.memory_retry, services.queue_timeout)));
      }
    }
    query = create_query(context, request);
    status = co_await run_query_call(context, *query, start);
    if (starts_sorting && status.has_error(ErrorCode::kFeatureNotSupported)) co_return error;
  }
  SIDEDB_CO_TRY(status);
  co_return query;
}

Task<Status> run_query_call(QueryContext& context, RunningQuery& query, std::function<Status(Query&)> call) {
  const ScanServices& services = context.services;
  SIDEDB_CO_ASSIGN(Semaphore::Permit thread,
                   co_await context.run_interruptibly(wait_for_thread(services.query_threads, services.queue_timeout)));
  if (context.interruption) co_return *context.interruption;
  context.wake_waiter = [&query](const Error& error) { query.interrupt(error); };
  const auto pending_call = start_task(query.run_call(std::move(call)));
  std::optional<Status> status;
  std::optional<Future<Semaphore::Permit>> other_thread;
  // A call that waits for fragments makes room for other statements.
  while (thread.get() != &services.coordinator_threads) {
    status = co_await pending_call.wait_for(kShortCallDuration);
    if (status) break;
    if (query.is_distributed() && !other_thread) other_thread = start_task(services.coordinator_threads.acquire());
    if (other_thread && other_thread->is_ready()) thread = co_await *other_thread;
  }
  if (!status) status = co_await pending_call;
  context.wake_waiter = nullptr;
  co_return *std::move(status);
}

}  // namespace sidedb
