#include "sql/session/base_session.h"

#include <absl/strings/ascii.h>

#include "sql/session/plan_execution.h"

namespace sidedb {
namespace {

const ParsedStatement& get_statement(const Portal& portal) {
  return static_cast<const ParsedStatement&>(*portal.statement);
}

}  // namespace

bool is_session_statement(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SET_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_DEALLOCATE_STMT || node.node_case == PG_QUERY__NODE__NODE_DISCARD_STMT;
}

Error make_changed_result_error() {
  return {ErrorCode::kFeatureNotSupported, "cached plan must not change result type"};
}

Result<std::vector<std::string_view>> BaseSession::split_query(std::string_view sql) {
  const size_t first_semicolon = sql.find(';');
  if (first_semicolon == std::string_view::npos || absl::StripAsciiWhitespace(sql.substr(first_semicolon)) == ";") {
    return std::vector{sql};
  }
  SIDEDB_ASSIGN(const auto tree, ParseTree::parse(sql));
  std::vector<std::string_view> statements;
  statements.reserve(tree->get_statement_count());
  for (size_t i = 0; i < tree->get_statement_count(); ++i) {
    statements.push_back(sql.substr(tree->get_statement_offset(i), tree->get_statement_text(i).size()));
  }
  return statements;
}

Status BaseSession::parse_statement(std::string_view sql, std::span<const TypeId> parameter_types,
                                    ParsedStatement& statement) const {
  SIDEDB_ASSIGN(statement.tree, ParseTree::parse(sql));
  statement.parameter_types.assign(parameter_types.begin(), parameter_types.end());
  statement.is_empty = statement.tree->get_statement_count() == 0;
  if (statement.is_empty) return Ok{};
  if (statement.tree->get_statement_count() > 1) {
    return Error{ErrorCode::kSyntaxError, "cannot insert multiple commands into a prepared statement"};
  }
  SIDEDB_TRY(check_statement_allowed(statement));
  if (statement.get_node().node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT) {
    SIDEDB_ASSIGN(ShowResult result, read_settings(*statement.get_node().variable_show_stmt));
    statement.returns_rows = true;
    statement.columns = std::move(result.columns);
  }
  return Ok{};
}

Status BaseSession::check_statement_allowed(const ParsedStatement& statement) const {
  if (statement.is_empty) return Ok{};
  return transaction_.check_statement_allowed(statement.get_node());
}

Status BaseSession::bind_portal(Portal& portal) { return check_statement_allowed(get_statement(portal)); }

Task<Result<ExecutionResult>> BaseSession::execute_portal(Portal& portal, ResultWriter& writer) {
  const ParseNode& node = get_statement(portal).get_node();
  SIDEDB_CO_TRY(transaction_.check_statement_allowed(node));
  transaction_.begin_implicit_transaction();
  if (!is_session_statement(node)) co_return co_await execute_statement(portal, writer);
  if (node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT) {
    if (!portal.state) {
      SIDEDB_CO_ASSIGN(portal.state, execute_show(*node.variable_show_stmt));
    }
    co_return co_await write_buffered_rows(static_cast<BufferedResult&>(*portal.state), writer);
  }
  SIDEDB_CO_ASSIGN(const std::string_view command_tag, co_await execute_command(node));
  co_return ExecutionResult{command_tag};
}

Result<ShowResult> BaseSession::read_settings(const PgQuery__VariableShowStmt& statement) const {
  return run_show_statement(statement, connection_.get_settings(), transaction_.get_options());
}

Result<std::unique_ptr<PortalState>> BaseSession::execute_show(const PgQuery__VariableShowStmt& statement) const {
  SIDEDB_ASSIGN(const ShowResult settings, read_settings(statement));
  auto result = std::make_unique<BufferedResult>();
  result->command_tag = "SHOW";
  result->has_row_count = false;
  result->rows.assign(settings.rows.begin(), settings.rows.end());
  return result;
}

Task<Result<std::string_view>> BaseSession::execute_command(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      co_return co_await transaction_.execute_statement(*node.transaction_stmt);
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      co_return execute_set(*node.variable_set_stmt);
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      co_return execute_deallocate(node.deallocate_stmt->name);
    default:
      co_return execute_discard(node.discard_stmt->target);
  }
}

Result<std::string_view> BaseSession::execute_set(const PgQuery__VariableSetStmt& statement) {
  SIDEDB_ASSIGN(const TransactionOptions options, apply_set_statement(statement, connection_.get_settings()));
  SIDEDB_TRY(transaction_.apply_options(options));
  const bool is_transaction_scoped = statement.is_local != 0 || options.isolation_level || options.is_read_only;
  if (is_transaction_scoped && transaction_.get_status() == TransactionStatus::kIdle) {
    connection_.send_notice(Severity::kWarning, {ErrorCode::kNoActiveSqlTransaction,
                                                 "SET LOCAL and SET TRANSACTION last only until the transaction ends"});
  }
  return get_command_tag(statement);
}

Result<std::string_view> BaseSession::execute_deallocate(std::string_view name) {
  if (name.empty()) {
    connection_.close_all_statements();
    return "DEALLOCATE ALL";
  }
  SIDEDB_TRY(connection_.close_statement(name));
  return "DEALLOCATE";
}

// Plans are always current, and there are no temporary tables.
Result<std::string_view> BaseSession::execute_discard(PgQuery__DiscardMode target) {
  if (target == PG_QUERY__DISCARD_MODE__DISCARD_PLANS) return "DISCARD PLANS";
  if (target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) return "DISCARD TEMP";
  const bool discards_all = target == PG_QUERY__DISCARD_MODE__DISCARD_ALL;
  if (discards_all && transaction_.get_status() != TransactionStatus::kIdle) {
    return Error{ErrorCode::kActiveSqlTransaction, "DISCARD ALL cannot run inside a transaction block"};
  }
  discard_sequence_values();
  if (!discards_all) return "DISCARD SEQUENCES";
  connection_.close_all_statements();
  connection_.get_settings().reset_all_values();
  return "DISCARD ALL";
}

}  // namespace sidedb
