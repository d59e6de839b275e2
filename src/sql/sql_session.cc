#include "sql/sql_session.h"

#include "catalog/databases.h"
#include "common/serialization.h"
#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/copy/copy_from.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/notifications.h"
#include "sql/session/lock_statement.h"
#include "sql/session/notification_statements.h"
#include "sql/session/plan_execution.h"
#include "sql/session/statement_effects.h"
#include "sql/session/uncommitted_ddl.h"

namespace sidedb {
namespace {

using StatementPointer = std::shared_ptr<SqlStatement>;

struct StatementRequest {
  std::string_view sql;
  std::span<const TypeId> parameter_types;
  bool has_extracted_literals = false;  // the parameters of sql stand for the client's literals
};

// A prepared statement, as a gateway keeps it for the next primary.
struct StatementRecord {
  std::string sql;
  std::vector<TypeId> parameter_types;
  bool returns_rows = false;
  std::vector<ResultColumn> columns;
  std::string time_zone;
  uint64_t maximum_plan_bytes = 0;
  std::optional<std::string> cursor_query;  // its serialized StatementRecord
};

// Neither sql nor a schema name has a NUL, so the key is unambiguous.
std::string make_cache_key(const StatementRequest& request, const SessionSettings& settings, ObjectId database) {
  constexpr size_t kTypicalSuffixBytes = 32;
  std::string key;
  key.reserve(request.sql.size() + request.parameter_types.size_bytes() + kTypicalSuffixBytes);
  key.append(request.sql).push_back('\0');
  append_fixed(key, database.value);
  append_fixed(key, request.has_extracted_literals);
  append_fixed(key, static_cast<uint32_t>(request.parameter_types.size()));
  for (const TypeId type : request.parameter_types) append_fixed(key, type);
  for (const std::string& schema_name : settings.get_search_path()) key.append(schema_name).push_back('\0');
  return key;
}

class SqlSession final : public BaseSession, public RestorableSession {
 public:
  SqlSession(std::unique_ptr<EngineSession> engine, const Settings& settings, StatementCache& statement_cache,
             SessionContext& connection)
      : BaseSession(connection),
        engine_(std::move(engine)),
        statement_cache_(statement_cache),
        state_{*engine_, connection, settings, get_transaction()},
        database_(
            find_database_id(*engine_->get_cluster_catalog()->access, connection.get_startup_request().database)) {
    engine_->set_database(database_);
    state_.statement_cache = &statement_cache;
  }

  ~SqlSession() override {
    engine_->close_notifications();
    if (temporary_schema_.empty() || engine_->get_catalog()->find_schema(temporary_schema_) == nullptr) return;
    if (get_transaction_start()) engine_->rollback();
    spawn(drop_objects_of_ended_session(std::move(engine_), std::move(temporary_schema_)));
  }

  Task<Result<WireStatementPointer>> prepare_statement(std::string_view sql,
                                                       std::span<const TypeId> parameter_types) override {
    get_authorization(state_);  // for "$user" in the search path
    while (true) {
      StatementPointer statement = find_cached_statement({sql, parameter_types});
      if (!statement && parameter_types.empty()) statement = prepare_with_extracted_literals(sql);
      if (!statement) {
        Result<StatementPointer> created = create_statement({sql, parameter_types});
        if (!created && get_transaction_status() != TransactionStatus::kFailed &&
            may_result_from_ddl(created.get_error())) {
          begin_implicit_transaction();
          SIDEDB_CO_TRY(co_await lock_named_relations(state_, sql));
          created = create_statement({sql, parameter_types});
        }
        SIDEDB_CO_ASSIGN(statement, std::move(created));
        if (depends_on_session(*statement)) SIDEDB_CO_TRY(co_await describe_statement(*statement));
      }
      SIDEDB_CO_TRY(check_statement_allowed(*statement));
      if (!statement->plan || !(needs_locks(*statement->plan) || lacks_transaction_snapshot())) co_return statement;
      const std::shared_ptr<const Plan> plan = statement->plan;
      SIDEDB_CO_TRY(co_await lock_tables(*plan));
      if (!plan->is_valid_for(*engine_->get_catalog())) continue;
      if (lacks_transaction_snapshot()) state_.begin_statement();  // as in PostgreSQL, preparing takes it
      co_return statement;
    }
  }

  // Some drivers prepare an outdated statement again only if its Bind fails.
  Status bind_portal(Portal& portal) override {
    SIDEDB_TRY(BaseSession::bind_portal(portal));
    return revalidate_plan(state_, static_cast<SqlStatement&>(*portal.statement));
  }

  // A later primary may have created the table or granted the privilege that error denies.
  void fail_transaction(const Error& error) override {
    engine_->require_confirmation();
    BaseSession::fail_transaction(error);
  }

  bool is_listening() const override {
    const NotificationAccess* access = engine_->find_notifications();
    return access != nullptr && access->is_listening();
  }

  bool append_notifications(std::string& output, uint64_t limit_bytes) override {
    NotificationAccess* access = engine_->find_notifications();
    return access != nullptr && access->take_notifications(limit_bytes, [&](const Notification& notification) {
      append_notification_message(output, notification.process_id, notification.channel, notification.payload);
    });
  }

  void release_outdated_state() override {
    engine_->release_outdated_catalog();
    engine_->release_later_history();
    get_connection().get_settings().update_access(engine_->get_cluster_catalog()->access);
  }

  Status check_may_continue() const override {
    if (const NotificationAccess* access = engine_->find_notifications()) SIDEDB_TRY(access->check_backlog());
    if (!get_transaction_start()) return Ok{};
    return engine_->check_may_keep_schema_lock(get_connection().get_settings().get_authorization().get_login_role());
  }

  std::string_view find_unrestorable_state() override {
    // The loss of the open transaction would undo its DROP.
    has_temporary_objects_ = (has_temporary_objects_ && get_transaction_start()) ||
                             has_temporary_objects(*engine_->get_catalog(), temporary_schema_);
    if (has_temporary_objects_) return "a temporary object";
    if (is_listening()) return "a LISTEN";  // its client must learn that it may have missed notifications
    return engine_->has_session_locks() ? "an advisory lock" : "";
  }

  bool may_commit_unrestorable_state() const override {
    return (has_executed_listen_ || temporary_schema_ != get_connection().get_settings().get_temporary_schema()) &&
           get_transaction_start();
  }

  void enter_lost_block() override { replace_transaction_by_lost_block(); }

  std::string_view get_statement_text(const WireStatement& prepared) const override {
    return static_cast<const SqlStatement&>(prepared).get_text();
  }

  std::string serialize_statement(const WireStatement& prepared) const override {
    const auto& statement = static_cast<const SqlStatement&>(prepared);
    return serialize(StatementRecord{
        std::string(statement.get_text()), statement.parameter_types, statement.returns_rows, statement.columns,
        get_connection().get_settings().get_setting("TimeZone")->value, statement.maximum_plan_bytes,
        statement.cursor_query ? std::optional(serialize_statement(*statement.cursor_query)) : std::nullopt});
  }

  Result<WireStatementPointer> restore_statement(std::string_view serialized_statement) override {
    SIDEDB_ASSIGN(StatementRecord record, deserialize<StatementRecord>(serialized_statement));
    SIDEDB_ASSIGN(const TimeZone time_zone, load_time_zone(record.time_zone));
    get_authorization(state_);  // for "$user" in the search path
    if (time_zone == get_connection().get_settings().get_time_zone()) {
      // Sessions share the statements of the cache.
      const StatementRequest request{record.sql, record.parameter_types};
      const StatementPointer cached = find_cached_statement(request);
      const Result<StatementPointer> shared = cached ? cached : create_statement(request);
      if (shared && !depends_on_session(**shared) && (*shared)->columns == record.columns) return *shared;
    }
    auto statement = std::make_shared<SqlStatement>();
    SIDEDB_TRY(parse_statement(record.sql, record.parameter_types, *statement));
    statement->returns_rows = record.returns_rows;
    statement->columns = std::move(record.columns);
    statement->time_zone = time_zone;
    if (record.cursor_query) {
      SIDEDB_ASSIGN(statement->cursor_query, restore_statement(*record.cursor_query));
    } else if (!statement->is_empty && is_plannable_statement(statement->get_node())) {
      const auto placeholder = std::make_shared<Plan>();
      placeholder->returns_rows = record.returns_rows;
      statement->plan = placeholder;
      statement->maximum_plan_bytes = record.maximum_plan_bytes;
      statement->uncounted_bytes = record.maximum_plan_bytes / 2;
    }
    return statement;
  }

  std::optional<StatementEffects> list_statement_effects(std::string_view sql) const override {
    return parse_statement_effects(sql, *engine_->get_catalog(), get_connection().get_portals());
  }

  void interrupt(const Error& error) override {
    state_.interruption = error;
    engine_->interrupt(error);
  }

  void clear_interrupt() override {
    state_.interruption.reset();
    engine_->clear_interrupt();
  }

  Task<Status> wait_before_write() override {
    end_request();
    return engine_->wait_until_durable();
  }

  std::optional<Task<Status>> make_background_write_wait() override {
    end_request();
    return engine_->make_durability_wait();
  }

  void prefetch_state() const override {
    prefetch_object(this);
    engine_->prefetch_state();
    prefetch_buffer(state_.row_buffer);
    prefetch_small_table(state_.current_sequence_values);
  }

  void prefetch_pipeline(std::span<const PipelinedBind> binds) override {
    // Another session may replace a statement's plan during the computation.
    absl::InlinedVector<std::shared_ptr<const Plan>, 8> plans;
    for (const PipelinedBind& bind : binds) plans.push_back(static_cast<const SqlStatement&>(*bind.statement).plan);
    RowKeyList keys;
    {
      const Computation computation(state_.control);
      for (size_t i = 0; i < binds.size(); ++i) append_prefetch_keys(binds[i], plans[i].get(), keys);
    }
    engine_->prefetch_rows(keys);
  }

 private:
  void end_request() {
    end_command();
    if (!state_.called_routines.empty()) state_.called_routines.clear();
  }

  bool lacks_transaction_snapshot() const {
    return get_transaction_status() == TransactionStatus::kInTransaction &&
           has_transaction_snapshot(state_.transaction.isolation_level) && !state_.transaction.snapshot_object_id;
  }

  // The result columns that the client learns must hold until the statement runs. Its parameter types must be those
  // after any DDL that is under way.
  bool needs_locks(const Plan& plan) {
    if (plan.returns_rows) return !plan.table_references.empty() || !plan.views.empty();
    return std::ranges::any_of(plan.table_references, [&](const TableReference& reference) {
      return engine_->may_have_strong_lock(reference.table->id);
    });
  }

  Task<Status> lock_tables(const Plan& plan) {
    begin_implicit_transaction();
    const LockTimeoutScope timeout(state_);
    co_return co_await lock_relations(*engine_, plan);
  }

  void append_prefetch_keys(const PipelinedBind& bind, const Plan* plan, RowKeyList& keys) {
    const auto& statement = static_cast<const SqlStatement&>(*bind.statement);
    if (plan == nullptr || plan->key_prefetches.empty() || !plan->is_valid_for(*engine_->get_catalog())) return;
    if (bind.parameters.empty()) return plan->append_prefetch_keys(statement.literal_values, keys);
    absl::InlinedVector<Value, 8> values(bind.parameters.size());
    for (const size_t index : plan->prefetch_parameters) {
      Result<Value> value = decode_parameter(plan->parameter_types[index], bind.parameters[index],
                                             get_connection().get_settings().get_time_zone());
      if (!value) return;
      values[index] = *std::move(value);
    }
    plan->append_prefetch_keys(values, keys);
  }

  // Null unless the cache has a statement that suits this session's catalog and time zone.
  StatementPointer find_cached_statement(const StatementRequest& request) {
    if (!StatementCache::can_hold_key(request.sql.size())) return nullptr;
    StatementPointer statement =
        statement_cache_.find_statement(make_cache_key(request, get_connection().get_settings(), database_));
    if (!statement || !statement->plan) return statement;
    const bool is_reusable = !statement->has_replaced_plan &&
                             statement->time_zone == get_connection().get_settings().get_time_zone() &&
                             statement->plan->is_valid_for(*engine_->get_catalog());
    return is_reusable ? statement : nullptr;
  }

  // Null after any error, which preparing sql itself then reports or avoids.
  StatementPointer prepare_with_extracted_literals(std::string_view sql) {
    const std::optional<ParameterizedQuery> query = statement_cache_.get_query_templates().parameterize_query(sql);
    if (!query) return nullptr;
    std::vector<TypeId> types;
    for (const Literal& literal : query->literals) types.push_back(literal.type);
    const StatementRequest request{query->text, types, true};
    StatementPointer shared_statement = find_cached_statement(request);
    if (!shared_statement) {
      const Result<StatementPointer> created = create_statement(request);
      if (!created) return nullptr;
      shared_statement = *created;
    }
    if (!shared_statement->plan) return nullptr;  // SELECT INTO is bound with its literals
    auto statement = std::make_shared<SqlStatement>(*shared_statement);
    for (size_t i = 0; i < types.size(); ++i) {
      Result<Value> value =
          parse_text_value(statement->parameter_types[i], query->literals[i].text, statement->time_zone);
      if (!value) return nullptr;
      statement->literal_values.push_back(*std::move(value));
    }
    statement->parameter_types.clear();
    statement->text_with_literals = sql;
    statement->uncounted_bytes += 2 * sql.size();  // for the text and the values
    return statement;
  }

  Result<StatementPointer> create_statement(const StatementRequest& request) {
    const auto& [sql, parameter_types, has_extracted_literals] = request;
    auto statement = std::make_shared<SqlStatement>();
    SIDEDB_TRY(parse_statement(sql, parameter_types, *statement));
    if (!statement->is_empty && is_plannable_statement(statement->get_node())) {
      statement->time_zone = get_connection().get_settings().get_time_zone();
      BindOptions options{statement->time_zone, parameter_types};
      options.search_path = &get_connection().get_settings().get_search_path();
      options.has_extracted_literals = has_extracted_literals;
      MemoryCharge memory;
      const Computation computation(state_.control);
      SIDEDB_TRY(memory.add_bytes(state_.control.get_memory(), statement->uncounted_bytes));
      SIDEDB_ASSIGN(statement->plan, plan_statement(statement->get_node(), *engine_->get_catalog(), options));
      // The computation has not counted the plan's small nodes, which take about as much as the parse tree.
      statement->uncounted_bytes += std::max(statement->uncounted_bytes, computation.get_allocated_bytes());
      statement->maximum_plan_bytes = 2 * statement->uncounted_bytes;
      statement->parameter_types = statement->plan->parameter_types;
      statement->returns_rows = statement->plan->returns_rows;
      statement->columns = statement->plan->columns;
    } else if (!statement->is_empty && !has_extracted_literals) {
      SIDEDB_ASSIGN(auto inferred_types, infer_ddl_parameter_types(state_, statement->get_node(), parameter_types));
      if (inferred_types) {
        statement->parameter_types = *std::move(inferred_types);
        return statement;  // without a plan, the cache could not tell when these types are outdated
      }
    }
    if (!depends_on_session(*statement) && StatementCache::can_hold_key(sql.size())) {
      statement_cache_.insert_statement(make_cache_key(request, get_connection().get_settings(), database_), statement,
                                        statement->uncounted_bytes);
    }
    return statement;
  }

  Task<Result<ExecutionResult>> execute_statement(Portal& portal, ResultWriter& writer) override {
    const auto& statement = static_cast<const SqlStatement&>(*portal.statement);
    if (portal.state) return static_cast<PendingResult&>(*portal.state).write_rows(writer);
    if (statement.plan) return execute_plan(state_, portal, writer, is_in_block());
    engine_->require_confirmation();
    const ParseNode& node = statement.get_node();
    if (node.node_case == PG_QUERY__NODE__NODE_LISTEN_STMT) has_executed_listen_ = true;
    if (node.node_case == PG_QUERY__NODE__NODE_LISTEN_STMT || node.node_case == PG_QUERY__NODE__NODE_NOTIFY_STMT)
      return execute_notification_statement(state_, node);
    if (node.node_case == PG_QUERY__NODE__NODE_LOCK_STMT) return execute_lock_statement(state_, *node.lock_stmt);
    if (node.node_case == PG_QUERY__NODE__NODE_COPY_STMT) return copy_from_client(state_, *node.copy_stmt, writer);
    return execute_ddl_statement(state_, *statement.tree, is_in_block(),
                                 {.parameter_types = statement.parameter_types, .parameter_values = portal.parameters});
  }

  Task<Status> start_portal(Portal& portal) override { return start_plan(state_, portal); }

  Task<Status> refresh_authorization() override {
    engine_->require_confirmation();
    get_authorization(state_);
    co_return Ok{};
  }

  void begin_transaction() override {
    has_executed_listen_ = false;
    engine_->begin_transaction();
  }
  Task<Status> commit_transaction() override {
    temporary_schema_ = get_connection().get_settings().get_temporary_schema();
    if (!state_.commit_actions.empty()) return run_commit_actions_and_commit(state_);
    // An interrupt may have arrived during the last row of a held cursor.
    const bool needs_checks = state_.transaction.foreign_key_queue || state_.interruption;
    return needs_checks ? check_foreign_keys_and_commit(state_) : engine_->commit();
  }
  void roll_back_transaction() override {
    engine_->rollback();
    state_.forget_rolled_back_sequences();
  }
  void create_savepoint() override { engine_->create_savepoint(); }
  void roll_back_to_savepoint(size_t index) override {
    engine_->roll_back_to_savepoint(index);
    state_.forget_rolled_back_sequences();
  }
  void release_savepoint(size_t index) override { engine_->release_savepoint(index); }
  void release_advisory_locks() override { engine_->release_advisory_locks(); }
  Status unlisten(std::string_view channel) override {
    NotificationAccess* access = engine_->find_notifications();
    return access == nullptr ? Ok{} : access->unlisten(std::string(channel));
  }
  Task<Status> discard_temporary_objects() override {
    const LockTimeoutScope timeout(state_);
    co_return co_await drop_temporary_objects(*engine_, get_connection().get_settings().get_temporary_schema());
  }
  Task<Result<SqlType>> resolve_type_name(const PgQuery__TypeName& type_name) override {
    co_return resolve_type(type_name, *engine_->get_catalog(), get_connection().get_settings().get_search_path());
  }
  void discard_sequence_values() override { state_.current_sequence_values.clear(); }

  std::unique_ptr<EngineSession> engine_;
  StatementCache& statement_cache_;
  SessionState state_;
  ObjectId database_;
  std::string temporary_schema_;        // at the last commit; the connection may be destroyed first
  bool has_temporary_objects_ = false;  // at the last find_unrestorable_state()
  bool has_executed_listen_ = false;    // in the open transaction
};

}  // namespace

std::unique_ptr<SessionHandler> create_sql_session(std::unique_ptr<EngineSession> engine, const Settings& settings,
                                                   StatementCache& statement_cache, SessionContext& connection) {
  return std::make_unique<SqlSession>(std::move(engine), settings, statement_cache, connection);
}

}  // namespace sidedb
