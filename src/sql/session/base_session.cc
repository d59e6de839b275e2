#include "sql/session/base_session.h"

#include <absl/strings/ascii.h>

#include "sql/copy/copy_options.h"
#include "sql/copy/copy_to.h"
#include "sql/parser/database_qualifiers.h"
#include "sql/session/cursors.h"
#include "sql/session/plan_execution.h"
#include "sql/session/prepared_statements.h"
#include "sql/session/statement_size.h"

namespace sidedb {
namespace {

bool selects_role(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SET_STMT && is_role_setting(node.variable_set_stmt->name);
}

}  // namespace
namespace {

struct ParsedText {
  std::shared_ptr<const ParseTree> tree;
  uint64_t size_bytes = 0;
};

Result<ParsedText> parse_text(std::string_view sql, SessionContext& connection) {
  const DetachableSection section;
  SIDEDB_ASSIGN(const StatementSize size, estimate_statement_size(sql));
  MemoryCharge memory;
  SIDEDB_TRY(memory.add_bytes(connection.get_computation_control().get_memory(), size.parsing_bytes));
  SIDEDB_ASSIGN(std::shared_ptr<const ParseTree> tree, ParseTree::parse(sql));
  return ParsedText{std::move(tree), size.tree_bytes};
}

}  // namespace

bool is_session_statement(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
    case PG_QUERY__NODE__NODE_EXECUTE_STMT:
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
    case PG_QUERY__NODE__NODE_FETCH_STMT:
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
      return true;
    default:
      return node.node_case == PG_QUERY__NODE__NODE_COPY_STMT && node.copy_stmt->is_from == 0;
  }
}

bool depends_on_session(const ParsedStatement& statement) {
  if (statement.is_empty) return false;
  const PgQuery__Node__NodeCase type = statement.get_node().node_case;
  return type == PG_QUERY__NODE__NODE_EXECUTE_STMT || type == PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT ||
         type == PG_QUERY__NODE__NODE_FETCH_STMT;
}

Result<std::vector<std::string_view>> BaseSession::split_query(std::string_view sql) {
  const size_t first_semicolon = sql.find(';');
  if (first_semicolon == std::string_view::npos || absl::StripAsciiWhitespace(sql.substr(first_semicolon)) == ";") {
    return std::vector{sql};
  }
  const DetachableSection section;
  SIDEDB_ASSIGN(const ParsedText parsed, parse_text(sql, connection_));
  const std::shared_ptr<const ParseTree>& tree = parsed.tree;
  std::vector<std::string_view> statements;
  statements.reserve(tree->get_statement_count());
  for (size_t i = 0; i < tree->get_statement_count(); ++i) {
    statements.push_back(sql.substr(tree->get_statement_offset(i), tree->get_statement_text(i).size()));
  }
  is_in_multi_statement_query_ = statements.size() > 1;
  is_at_query_start_ = true;
  return statements;
}

Status BaseSession::parse_statement(std::string_view sql, std::span<const TypeId> parameter_types,
                                    ParsedStatement& statement) const {
  SIDEDB_ASSIGN(ParsedText parsed, parse_text(sql, connection_));
  statement.tree = std::move(parsed.tree);
  statement.uncounted_bytes = parsed.size_bytes + parameter_types.size_bytes();
  statement.parameter_types.assign(parameter_types.begin(), parameter_types.end());
  statement.search_path_hash = connection_.get_settings().get_search_path_hash();
  statement.is_empty = statement.tree->get_statement_count() == 0;
  if (statement.is_empty) return Ok{};
  if (statement.tree->get_statement_count() > 1) {
    return Error{ErrorCode::kSyntaxError, "cannot insert multiple commands into a prepared statement"};
  }
  SIDEDB_TRY(check_statement_allowed(statement));
  {
    const DetachableSection section(sql.size());
    SIDEDB_TRY(check_database_qualifiers(*statement.tree, connection_.get_startup_request().database));
  }
  if (statement.get_node().node_case == PG_QUERY__NODE__NODE_COPY_STMT)
    return check_copy_statement(*statement.get_node().copy_stmt);
  if (statement.get_node().node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT) {
    SIDEDB_ASSIGN(ShowResult result, read_settings(*statement.get_node().variable_show_stmt));
    statement.returns_rows = true;
    statement.columns = std::move(result.columns);
  }
  return Ok{};
}

Task<Status> BaseSession::describe_statement(ParsedStatement& statement) {
  const PgQuery__Node__NodeCase type = statement.get_node().node_case;
  if (type == PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT) co_return co_await describe_declaration(*this, statement);
  if (type == PG_QUERY__NODE__NODE_EXECUTE_STMT) describe_execution(connection_.get_portals(), statement);
  if (type == PG_QUERY__NODE__NODE_FETCH_STMT) describe_fetch(connection_.get_portals(), statement);
  co_return Ok{};
}

Task<Status> BaseSession::end_implicit_transaction() {
  is_in_multi_statement_query_ = false;
  if (get_transaction_status() == TransactionStatus::kInTransaction &&
      connection_.get_portals().may_have_runnable_portal()) {
    return start_bound_portals();
  }
  return transaction_.commit_implicit_transaction();
}

Task<Status> BaseSession::start_bound_portals() {
  if (get_transaction_status() == TransactionStatus::kFailed) co_return Ok{};
  for (BoundPortal* bound : connection_.get_portals().list_idle_portals()) {
    if (!bound->is_runnable || bound->portal.state) continue;
    transaction_.begin_implicit_transaction();
    SIDEDB_CO_TRY(co_await start_portal(bound->portal));
  }
  co_return Ok{};
}

void BaseSession::fail_transaction(const Error& /*error*/) {
  is_in_multi_statement_query_ = false;
  transaction_.fail_transaction();
}

Status BaseSession::check_statement_allowed(const ParsedStatement& statement) const {
  if (statement.is_empty) return Ok{};
  return transaction_.check_statement_allowed(statement.get_node());
}

Status BaseSession::bind_portal(Portal& portal) { return check_statement_allowed(get_parsed_statement(portal)); }

Task<Result<ExecutionResult>> BaseSession::execute_portal(Portal& portal, ResultWriter& writer) {
  const ParseNode& node = get_parsed_statement(portal).get_node();
  SIDEDB_CO_TRY(transaction_.check_statement_allowed(node));
  transaction_.begin_implicit_transaction();
  if (dynamic_cast<NestedWriter*>(&writer) == nullptr)  // otherwise another statement, such as EXECUTE, runs this one
    transaction_.update_statement_timestamp(std::exchange(is_at_query_start_, false) || !is_in_multi_statement_query_);
  if (node.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT) {
    SIDEDB_CO_ASSIGN(const std::string_view command_tag,
                     co_await transaction_.execute_statement(*node.transaction_stmt));
    co_return ExecutionResult{command_tag};
  }
  if (connection_.get_portals().may_have_runnable_portal()) SIDEDB_CO_TRY(co_await start_bound_portals());
  if (is_session_statement(node)) co_return co_await execute_session_statement(portal, writer);
  if (node.node_case == PG_QUERY__NODE__NODE_LOCK_STMT && !is_in_block()) co_return make_no_block_error("LOCK TABLE");
  co_return co_await execute_statement(portal, writer);
}

Task<Result<ExecutionResult>> BaseSession::execute_session_statement(Portal& portal, ResultWriter& writer) {
  const ParsedStatement& statement = get_parsed_statement(portal);
  PortalStore& portals = connection_.get_portals();
  switch (statement.get_node().node_case) {
    case PG_QUERY__NODE__NODE_PREPARE_STMT: {
      const auto resolve_name = [this](const PgQuery__TypeName& type_name) { return resolve_type_name(type_name); };
      co_return co_await prepare_named_statement(*this, portals, statement, resolve_name);
    }
    case PG_QUERY__NODE__NODE_EXECUTE_STMT:
      co_return co_await execute_named_statement(*this, portals, portal, writer);
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT: {
      if (!is_in_block() && !is_holdable(*statement.get_node().declare_cursor_stmt)) {
        co_return make_no_block_error("DECLARE CURSOR");
      }
      const CursorSettings settings{connection_.get_settings(), transaction_properties_};
      co_return co_await declare_cursor(*this, portals, portal, settings, writer);
    }
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      co_return co_await fetch_from_cursor(*this, portals, portal, writer);
    case PG_QUERY__NODE__NODE_COPY_STMT:
      co_return co_await copy_to_client(*this, statement, writer);
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      if (!portal.state) {
        SIDEDB_CO_ASSIGN(portal.state, execute_show(*statement.get_node().variable_show_stmt));
      }
      co_return co_await static_cast<BufferedResult&>(*portal.state).write_rows(writer);
    case PG_QUERY__NODE__NODE_DISCARD_STMT: {
      const PgQuery__DiscardMode target = statement.get_node().discard_stmt->target;
      SIDEDB_CO_ASSIGN(const std::string_view command_tag, execute_discard(target));
      if (target == PG_QUERY__DISCARD_MODE__DISCARD_ALL || target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP)
        SIDEDB_CO_TRY(co_await discard_temporary_objects());
      // Otherwise a later error in the pipeline would restore the settings.
      if (target == PG_QUERY__DISCARD_MODE__DISCARD_ALL)
        SIDEDB_CO_TRY(co_await transaction_.commit_implicit_transaction());
      co_return ExecutionResult{command_tag};
    }
    default:
      if (selects_role(statement.get_node())) SIDEDB_CO_TRY(co_await refresh_authorization());
      SIDEDB_CO_ASSIGN(const std::string_view command_tag, execute_command(statement.get_node()));
      co_return ExecutionResult{command_tag};
  }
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

Result<std::string_view> BaseSession::execute_command(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return execute_set(*node.variable_set_stmt);
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      return execute_deallocate(node.deallocate_stmt->name);
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      return close_cursor(connection_.get_portals(), node.close_portal_stmt->portalname);
    default:
      SIDEDB_TRY(unlisten(node.unlisten_stmt->conditionname));
      return "UNLISTEN";
  }
}

Result<std::string_view> BaseSession::execute_set(const PgQuery__VariableSetStmt& statement) {
  SIDEDB_ASSIGN(const TransactionOptions options, apply_set_statement(statement, connection_.get_settings()));
  SIDEDB_TRY(transaction_.apply_options(options));
  const bool is_transaction_scoped =
      statement.is_local != 0 || options.isolation_level || options.is_read_only || options.is_deferrable;
  if (is_transaction_scoped && !is_in_block()) {
    connection_.send_notice(Severity::kWarning, {ErrorCode::kNoActiveSqlTransaction,
                                                 "SET LOCAL and SET TRANSACTION last only until the transaction ends"});
  }
  return get_command_tag(statement);
}

Result<std::string_view> BaseSession::execute_deallocate(std::string_view name) {
  if (name.empty()) {
    connection_.get_portals().close_all_statements();
    return "DEALLOCATE ALL";
  }
  SIDEDB_TRY(connection_.get_portals().get_statement(name));
  connection_.get_portals().close_statement(name);
  return "DEALLOCATE";
}

// Plans are always current.
Result<std::string_view> BaseSession::execute_discard(PgQuery__DiscardMode target) {
  if (target == PG_QUERY__DISCARD_MODE__DISCARD_PLANS) return "DISCARD PLANS";
  if (target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) return "DISCARD TEMP";
  const bool discards_all = target == PG_QUERY__DISCARD_MODE__DISCARD_ALL;
  if (discards_all && (is_in_block() || transaction_.has_earlier_statement())) {
    return Error{ErrorCode::kActiveSqlTransaction,
                 "DISCARD ALL cannot run inside a transaction block, or after another statement of a pipeline"};
  }
  discard_sequence_values();
  if (!discards_all) return "DISCARD SEQUENCES";
  connection_.get_portals().close_all_statements();
  connection_.get_portals().close_portals_after(0);
  release_advisory_locks();
  SIDEDB_TRY(unlisten(""));
  connection_.get_settings().reset_all_values();
  SIDEDB_TRY(connection_.get_settings().reset_value(kSessionUserSetting));
  return "DISCARD ALL";
}

}  // namespace sidedb
