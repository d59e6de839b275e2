#include "sql/sql_session.h"

#include <absl/strings/ascii.h>

#include "sql/binder/statement_binder.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/session/plan_execution.h"
#include "sql/session/transaction_control.h"

namespace sidedb {
namespace {

using StatementPointer = std::shared_ptr<SqlStatement>;

class SqlSession final : public SessionHandler {
 public:
  SqlSession(std::unique_ptr<EngineSession> engine, const Settings& settings, StatementCache& statement_cache,
             SessionContext& connection)
      : engine_(std::move(engine)),
        statement_cache_(statement_cache),
        connection_(connection),
        state_{*engine_, connection, settings} {}

  Result<std::vector<std::string_view>> split_query(std::string_view sql) override {
    const size_t first_semicolon = sql.find(';');
    if (first_semicolon == std::string_view::npos || absl::StripAsciiWhitespace(sql.substr(first_semicolon)) == ";") {
      return std::vector{sql};
    }
    SIDEDB_ASSIGN(const auto tree, ParseTree::parse(sql));
    std::vector<std::string_view> statements;
    for (size_t i = 0; i < tree->get_statement_count(); ++i) {
      statements.push_back(sql.substr(tree->get_statement_offset(i), tree->get_statement_text(i).size()));
    }
    return statements;
  }

  Task<Result<WireStatementPointer>> prepare_statement(std::string_view sql,
                                                       std::span<const TypeId> parameter_types) override {
    // The text has no NUL, so the key is unambiguous.
    std::string key(sql);
    key += '\0';
    for (const TypeId type : parameter_types) append_fixed(key, type);
    StatementPointer statement = statement_cache_.find_statement(key);
    if (statement && is_reusable(*statement)) {
      if (!statement->is_empty) SIDEDB_CO_TRY(transaction_.check_statement_allowed(statement->get_node()));
      co_return statement;
    }
    SIDEDB_CO_ASSIGN(statement, create_statement(sql, parameter_types));
    statement_cache_.insert_statement(key, statement);
    co_return statement;
  }

  Status bind_portal(Portal& portal) override {
    return transaction_.check_statement_allowed(static_cast<const SqlStatement&>(*portal.statement).get_node());
  }

  Task<Result<ExecutionResult>> execute_portal(Portal& portal, ResultWriter& writer) override {
    const auto& statement = static_cast<const SqlStatement&>(*portal.statement);
    const ParseNode& node = statement.get_node();
    SIDEDB_CO_TRY(transaction_.check_statement_allowed(node));
    transaction_.begin_implicit_transaction();
    if (!portal.state && node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT) {
      SIDEDB_CO_ASSIGN(portal.state, execute_show(*node.variable_show_stmt));
    }
    if (portal.state) co_return co_await write_buffered_rows(static_cast<BufferedResult&>(*portal.state), writer);
    if (statement.plan) co_return co_await execute_plan(state_, portal, writer);
    SIDEDB_CO_ASSIGN(const std::string_view command_tag, co_await execute_utility_statement(node));
    co_return ExecutionResult{command_tag};
  }

  Task<Status> end_implicit_transaction() override { return transaction_.commit_implicit_transaction(); }
  void fail_transaction(const Error& /*error*/) override { transaction_.fail_transaction(); }
  TransactionStatus get_transaction_status() const override { return transaction_.get_status(); }

  void interrupt(const Error& error) override {
    state_.interruption = error;
    engine_->interrupt(error);
  }

  void clear_interrupt() override {
    state_.interruption.reset();
    engine_->clear_interrupt();
  }

  Task<Status> wait_before_write() override { return engine_->wait_until_durable(); }

  void prefetch(WireStatement& statement, std::span<const RawParameter> parameters) override {
    const Plan* plan = static_cast<const SqlStatement&>(statement).plan.get();
    if (plan == nullptr || plan->key_prefetches.empty() || !plan->is_valid_for(*engine_->get_catalog())) return;
    absl::InlinedVector<Value, 8> values(parameters.size());
    for (const size_t index : plan->prefetch_parameters) {
      Result<Value> value =
          decode_parameter(plan->parameter_types[index], parameters[index], connection_.get_settings().get_time_zone());
      if (!value) return;
      values[index] = *std::move(value);
    }
    plan->prefetch_keys(*engine_, values);
  }

 private:
  bool is_reusable(const SqlStatement& statement) const {
    return !statement.plan || (statement.time_zone == connection_.get_settings().get_time_zone() &&
                               statement.plan->is_valid_for(*engine_->get_catalog()));
  }

  Result<StatementPointer> create_statement(std::string_view sql, std::span<const TypeId> parameter_types) {
    auto statement = std::make_shared<SqlStatement>();
    SIDEDB_ASSIGN(statement->tree, ParseTree::parse(sql));
    statement->parameter_types.assign(parameter_types.begin(), parameter_types.end());
    statement->is_empty = statement->tree->get_statement_count() == 0;
    if (statement->is_empty) return statement;
    if (statement->tree->get_statement_count() > 1) {
      return Error{ErrorCode::kSyntaxError, "cannot insert multiple commands into a prepared statement"};
    }
    const ParseNode& node = statement->get_node();
    SIDEDB_TRY(transaction_.check_statement_allowed(node));
    if (is_plannable_statement(node)) {
      statement->time_zone = connection_.get_settings().get_time_zone();
      SIDEDB_ASSIGN(statement->plan,
                    plan_statement(node, *engine_->get_catalog(), {statement->time_zone, parameter_types}));
      statement->parameter_types = statement->plan->parameter_types;
      statement->returns_rows = statement->plan->returns_rows;
      statement->columns = statement->plan->columns;
    } else if (node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT) {
      SIDEDB_ASSIGN(ShowResult result, read_settings(*node.variable_show_stmt));
      statement->returns_rows = true;
      statement->columns = std::move(result.columns);
    }
    return statement;
  }

  Result<ShowResult> read_settings(const PgQuery__VariableShowStmt& statement) const {
    return run_show_statement(statement, connection_.get_settings(),
                              {state_.transaction.isolation_level, state_.transaction.is_read_only});
  }

  Result<std::unique_ptr<BufferedResult>> execute_show(const PgQuery__VariableShowStmt& statement) const {
    SIDEDB_ASSIGN(const ShowResult settings, read_settings(statement));
    auto result = std::make_unique<BufferedResult>();
    result->command_tag = "SHOW";
    result->has_row_count = false;
    result->rows.assign(settings.rows.begin(), settings.rows.end());
    return result;
  }

  // Returns the command tag.
  Task<Result<std::string_view>> execute_utility_statement(const ParseNode& node) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
        co_return co_await transaction_.execute_statement(*node.transaction_stmt);
      case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
        co_return execute_set(*node.variable_set_stmt);
      case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
        co_return execute_deallocate(node.deallocate_stmt->name);
      case PG_QUERY__NODE__NODE_DISCARD_STMT:
        co_return execute_discard(node.discard_stmt->target);
      default:
        co_return co_await execute_ddl_statement(state_, node);
    }
  }

  Result<std::string_view> execute_set(const PgQuery__VariableSetStmt& statement) {
    SIDEDB_ASSIGN(const TransactionOptions options, apply_set_statement(statement, connection_.get_settings()));
    SIDEDB_TRY(transaction_.apply_options(options));
    const bool is_transaction_scoped = statement.is_local != 0 || options.isolation_level || options.is_read_only;
    if (is_transaction_scoped && transaction_.get_status() == TransactionStatus::kIdle) {
      connection_.send_notice(
          Severity::kWarning,
          {ErrorCode::kNoActiveSqlTransaction, "SET LOCAL and SET TRANSACTION last only until the transaction ends"});
    }
    return get_command_tag(statement);
  }

  Result<std::string_view> execute_deallocate(std::string_view name) {
    if (name.empty()) {
      connection_.close_all_statements();
      return "DEALLOCATE ALL";
    }
    SIDEDB_TRY(connection_.close_statement(name));
    return "DEALLOCATE";
  }

  // Plans are always current, and there are no temporary tables.
  Result<std::string_view> execute_discard(PgQuery__DiscardMode target) {
    if (target == PG_QUERY__DISCARD_MODE__DISCARD_PLANS) return "DISCARD PLANS";
    if (target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) return "DISCARD TEMP";
    const bool discards_all = target == PG_QUERY__DISCARD_MODE__DISCARD_ALL;
    if (discards_all && transaction_.get_status() != TransactionStatus::kIdle) {
      return Error{ErrorCode::kActiveSqlTransaction, "DISCARD ALL cannot run inside a transaction block"};
    }
    state_.current_sequence_values.clear();
    if (!discards_all) return "DISCARD SEQUENCES";
    connection_.close_all_statements();
    connection_.get_settings().reset_all_values();
    return "DISCARD ALL";
  }

  std::unique_ptr<EngineSession> engine_;
  StatementCache& statement_cache_;
  SessionContext& connection_;
  SessionState state_;
  TransactionControl transaction_{state_};
};

}  // namespace

std::unique_ptr<SessionHandler> create_sql_session(std::unique_ptr<EngineSession> engine, const Settings& settings,
                                                   StatementCache& statement_cache, SessionContext& connection) {
  return std::make_unique<SqlSession>(std::move(engine), settings, statement_cache, connection);
}

}  // namespace sidedb
