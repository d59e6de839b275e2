#include "scan/scan_session.h"

#include <ranges>

#include "scan/copy_load.h"
#include "scan/duckdb_calls.h"
#include "scan/query_execution.h"
#include "scan/snapshot_manager.h"
#include "sql/binder/bind_context.h"
#include "sql/session/lock_statement.h"

namespace sidedb {
namespace {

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

// The statement that was prepared last, if nothing has been executed or sent since. So it began before the snapshot.
struct Preparation {
  std::weak_ptr<const WireStatement> statement;
  SnapshotPointer snapshot;
};

class ScanSession final : public BaseSession {
 public:
  ScanSession(const ScanServices& services, SessionContext& connection)
      : BaseSession(connection), context_{services, connection, get_transaction()} {
    ++context_.services.metrics.connections;
  }
  ~ScanSession() override { --context_.services.metrics.connections; }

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
    begin_implicit_transaction();
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await snapshots_.acquire_snapshot());
    SIDEDB_CO_TRY(co_await selector_.prepare_query(*statement, snapshot));
    if (snapshots_.reads_latest_position()) preparation_ = {statement, snapshot};
    co_return statement;
  }

  Task<Status> wait_before_write() override {
    preparation_ = {};
    end_command();
    co_return Ok{};
  }

  void interrupt(const Error& error) override {
    is_load_canceled_ = true;
    context_.interrupt(error);
  }

  void clear_interrupt() override { context_.interruption.reset(); }

 private:
  Task<Result<ExecutionResult>> execute_statement(Portal& portal, ResultWriter& writer) override {
    Preparation preparation = std::exchange(preparation_, {});
    const ParseNode& node = get_parsed_statement(portal).get_node();
    if (node.node_case == PG_QUERY__NODE__NODE_COPY_STMT) return execute_load(*node.copy_stmt, writer);
    if (node.node_case == PG_QUERY__NODE__NODE_LOCK_STMT) return execute_lock(*node.lock_stmt);
    if (portal.state && dynamic_cast<UnstartedPortal*>(portal.state.get()) == nullptr)
      return execution_.resume_portal(portal, writer);
    const bool is_just_prepared =
        preparation.statement.lock() == portal.statement && snapshots_.reads_latest_position();
    return run_new_portal(portal, writer, is_just_prepared ? std::move(preparation.snapshot) : nullptr);
  }

  // If DDL has changed the result's columns since prepared_snapshot, which may be null, the statement reads that one.
  Task<Result<ExecutionResult>> run_new_portal(Portal& portal, ResultWriter& writer,
                                               SnapshotPointer prepared_snapshot) {
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await snapshots_.acquire_snapshot());
    if (const auto* unstarted = static_cast<const UnstartedPortal*>(portal.state.get()))
      SIDEDB_CO_TRY(
          unstarted->check_search_path(get_connection().get_settings().get_search_path(), snapshot->get_catalog()));
    if (!prepared_snapshot ||
        prepared_snapshot->get_catalog().schema_version == snapshot->get_catalog().schema_version) {
      prepared_snapshot.reset();
      co_return co_await execution_.start_portal_at(portal, writer, snapshot);
    }
    auto parameters = portal.parameters;
    const Result<ExecutionResult> result = co_await execution_.start_portal_at(portal, writer, snapshot);
    if (result || result.get_error().message != make_changed_result_error().message) co_return result;
    portal.parameters = std::move(parameters);
    SIDEDB_CO_TRY(co_await snapshots_.update_access_for_position(*prepared_snapshot, /*is_latest=*/false));
    co_return co_await execution_.start_portal_at(portal, writer, prepared_snapshot);
  }

  Task<Status> start_portal(Portal& portal) override {
    if (!portal.statement->is_empty &&
        get_parsed_statement(portal).get_node().node_case == PG_QUERY__NODE__NODE_SELECT_STMT)
      portal.state = std::make_unique<UnstartedPortal>(get_connection().get_settings().get_search_path());
    co_return Ok{};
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
    Result<ExecutionResult> result = co_await load_from_client(context_.services.load_driver, statement,
                                                               get_connection(), writer, is_load_canceled_);
    if (context_.interruption && result.has_error(ErrorCode::kLoadAborted)) co_return *context_.interruption;
    co_return result;
  }

  // Only checks names and privileges, because a query's position keeps its tables as they are. As in PostgreSQL, the
  // transaction's snapshot is left to its first query.
  Task<Result<ExecutionResult>> execute_lock(const PgQuery__LockStmt& statement) {
    if (get_lock_mode(statement) != TableLockMode::kAccessShare) {
      co_return make_unsupported_error("LOCK in a mode other than ACCESS SHARE on the scan endpoint");
    }
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await snapshots_.pin_position_and_update_access());
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement, relations)) {
      SIDEDB_CO_ASSIGN(
          const CatalogRelation relation,
          resolve_relation(snapshot->get_catalog(), {node->range_var->schemaname, node->range_var->relname},
                           get_connection().get_settings().get_search_path()));
      SIDEDB_CO_TRY(
          check_may_lock(context_.get_authorization(), snapshot->get_catalog(), relation, TableLockMode::kAccessShare));
    }
    co_return ExecutionResult{"LOCK TABLE"};
  }

  Task<Status> refresh_authorization() override { return snapshots_.refresh_access(); }
  Task<Result<SqlType>> resolve_type_name(const PgQuery__TypeName& type_name) override {
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await snapshots_.acquire_snapshot());
    co_return resolve_type(type_name, snapshot->get_catalog(), get_connection().get_settings().get_search_path());
  }
  void begin_transaction() override {}
  Task<Status> commit_transaction() override {
    snapshots_.release_position();
    co_return Ok{};
  }
  void roll_back_transaction() override { snapshots_.release_position(); }

  QueryContext context_;
  SnapshotManager snapshots_{context_};
  ExecutorSelector selector_{context_};
  QueryExecution execution_{context_};
  Preparation preparation_;
  std::atomic<bool> is_load_canceled_ = false;
};

}  // namespace

std::vector<SettingDefinition> list_scan_settings(const Settings& settings) {
  std::vector<SettingDefinition> definitions = list_copy_load_settings();
  definitions.push_back({"in_hot_standby", "on", /*validate=*/nullptr, /*is_reported=*/true,
                         "Tells drivers that choose among several hosts that this is not the primary."});
  definitions.push_back({kSnapshotSetting, "0", validate_unsigned_setting, /*is_reported=*/false,
                         "The log position that statements read; 0 for the latest."});
  definitions.push_back({kSnapshotTimeSetting, "", validate_text_setting, /*is_reported=*/false,
                         "The time whose position statements read."});
  definitions.push_back({kSnapshotLoadSetting, "", validate_text_setting, /*is_reported=*/false,
                         "The label of the load before whose publish statements read."});
  definitions.push_back(define_distribution_setting(settings));
  return definitions;
}

std::unique_ptr<SessionHandler> create_scan_session(const ScanServices& services, SessionContext& connection) {
  return std::make_unique<ScanSession>(services, connection);
}

}  // namespace sidedb
