#include "scan/offload/offloaded_statement.h"

#include "runtime/wall_clock.h"
#include "scan/duckdb_calls.h"
#include "scan/offload/transaction_tables.h"
#include "sql/binder/statement_binder.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/source_query.h"
#include "types/binary_format.h"

namespace sidedb {
namespace {

bool selects_some_rows(const PgQuery__SelectStmt& select) {
  const bool has_distinct_on =
      select.n_distinct_clause > 0 && select.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET;
  return has_distinct_on || select.limit_count != nullptr || select.limit_offset != nullptr ||
         (select.larg != nullptr && (selects_some_rows(*select.larg) || selects_some_rows(*select.rarg)));
}

// Which rows a LIMIT, DISTINCT ON or window function picks among ties depends on the executor.
bool may_choose_arbitrarily(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) return node.func_call->over != nullptr;
  return node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT && selects_some_rows(*node.select_stmt);
}

Status check_can_offload(const ParseNode& query, const Plan& plan, bool must_be_repeatable) {
  for (const Function* function : plan.volatile_functions) {
    if (function->uses_session_state())
      return make_error(ErrorCode::kFeatureNotSupported, "its query calls {}()", function->name);
  }
  if (!must_be_repeatable) return Ok{};
  bool is_repeatable = plan.volatile_functions.empty();
  const auto check_node = [&](const ParseNode& node) { is_repeatable &= !may_choose_arbitrarily(node); };
  visit_nodes(query, check_node);
  for (const std::shared_ptr<const View>& view : plan.views) {
    SIDEDB_ASSIGN(const auto tree, ParseTree::parse(view->definition));
    visit_nodes(tree->get_statement(0), check_node);
  }
  if (is_repeatable) return Ok{};
  return Error{ErrorCode::kFeatureNotSupported,
               "its rows depend on LIMIT, DISTINCT ON, a window or a volatile function"};
}

// A * or a whole-row reference in the statement would include the key column.
Status check_key_column_is_unused(ExecutorSelector& selector, std::string_view statement_text, ScanStatement statement,
                                  const Catalog& catalog) {
  SIDEDB_ASSIGN(statement.tree, parse_source_query(statement_text, {}));
  SIDEDB_ASSIGN(const auto plan, selector.plan_for_row_executor(statement, catalog));
  for (const TableReference& reference : plan->table_references) {
    for (const ColumnSlot& slot : reference.column_slots) {
      if (reference.table->columns[slot.column_index].name == kRowKeyColumnName)
        return Error{ErrorCode::kFeatureNotSupported, "it reads whole rows of its target, which has no primary key"};
    }
  }
  return Ok{};
}

}  // namespace

OffloadedStatement::OffloadedStatement(const ScanServices& services, DisconnectCheck is_disconnected)
    : is_disconnected_(std::move(is_disconnected)),
      control_(services.session_memory),
      settings_(std::array{define_distribution_setting(services.settings)}, &control_.get_memory()),
      context_{.services = services, .connection = *this, .transaction = transaction_, .is_for_primary = true} {
  ++services.metrics.offloaded_statements;
  watch_connection();
}

void OffloadedStatement::watch_connection() {
  if (!is_disconnected_())
    return connection_timer_.start_timer(kDisconnectCheckInterval, [this] { watch_connection(); });
  interrupt({ErrorCode::kQueryCanceled, "the primary has abandoned the statement"});
}

void OffloadedStatement::interrupt(const Error& error) {
  control_.interrupt(error);
  context_.interrupt(error);
}

Status OffloadedStatement::restore_session(const SessionDescription& session) {
  context_.access = tables_->get_catalog().access;
  settings_.set_login({session.session_role, session.session_user_name, context_.access});
  for (const auto& [name, value] : session.settings) SIDEDB_TRY(settings_.set_startup_value(name, value));
  if (session.definer_role) settings_.push_definer_role({session.definer_role});
  settings_.set_temporary_schema(session.temporary_schema);
  startup_request_.user = session.session_user_name;
  startup_request_.database = session.database;
  process_id_ = session.process_id;
  transaction_.isolation_level = static_cast<IsolationLevel>(session.isolation_level);
  transaction_.is_read_only = session.is_read_only;
  transaction_.is_deferrable = session.is_deferrable;
  transaction_.start_timestamp = session.transaction_timestamp;
  transaction_.statement_timestamp = session.statement_timestamp;
  return Ok{};
}

Task<Status> OffloadedStatement::prepare_query(OffloadedQuery query) {
  const bool reads_hidden_keys = bool(query.view.keyed_table);
  SIDEDB_CO_ASSIGN(const auto tables, co_await context_.run_interruptibly(TransactionTables::create(
                                          context_.services.snapshots, std::move(query.view), query.session.database)));
  tables_ = tables;
  SIDEDB_CO_TRY(restore_session(query.session));
  if (!tables->is_committed_state()) SIDEDB_CO_TRY(settings_.set_startup_value(kDistributionSetting, "off"));

  SIDEDB_CO_ASSIGN(statement_->tree, parse_source_query(query.statement_text, query.select_list));
  SIDEDB_CO_TRY(check_is_query(statement_->get_node()));
  if (!absl::LoadTimeZone(query.literal_time_zone_name, &statement_->time_zone))
    co_return make_error(ErrorCode::kConfigFileError, "a scan worker lacks time zone {}", query.literal_time_zone_name);
  statement_->parameter_types = std::move(query.parameter_types);
  query.parameters.resize(statement_->parameter_types.size());
  portal_.parameters.resize(query.parameters.size());
  for (size_t i = 0; i < query.parameters.size(); ++i) {
    if (!query.parameters[i]) continue;
    SIDEDB_CO_ASSIGN(portal_.parameters[i], parse_binary_value(statement_->parameter_types[i], *query.parameters[i]));
  }

  ExecutorSelector selector(context_);
  const auto planning = selector.plan_for_row_executor(*statement_, tables_->get_catalog());
  // The primary has planned the statement, so it is valid.
  if (!planning) co_return Error{ErrorCode::kFeatureNotSupported, planning.get_error().message};
  const std::shared_ptr<const Plan>& plan = *planning;
  SIDEDB_CO_TRY(check_can_offload(statement_->get_node(), *plan, query.must_be_repeatable));
  if (reads_hidden_keys) {
    SIDEDB_CO_TRY(check_key_column_is_unused(selector, query.statement_text, *statement_, tables_->get_catalog()));
    statement_->plan = plan;
    statement_->columns = plan->columns;
  } else {
    SIDEDB_CO_TRY(co_await selector.prepare_query(*statement_, tables_));
  }
  const auto get_type = [](const ResultColumn& column) { return column.type.id; };
  if (!std::ranges::equal(statement_->columns, query.result_types, {}, get_type))
    co_return Error{ErrorCode::kFeatureNotSupported, "its query has other result types outside the statement"};
  co_return Ok{};
}

Task<Status> OffloadedStatement::prepare_administrator_query(std::string text, Lsn lsn) {
  SIDEDB_CO_ASSIGN(tables_, co_await context_.services.snapshots.pin_snapshot(lsn, /*is_recent=*/false, ObjectId()));
  const int64_t timestamp = get_unix_microseconds() - kUnixEpochOffsetMicroseconds;
  SIDEDB_CO_TRY(restore_session({.session_role = kAdministratorRole,
                                 .session_user_name = std::string(kAdministratorName),
                                 .database = std::string(kAdministratorName),
                                 .is_read_only = true,
                                 .transaction_timestamp = timestamp,
                                 .statement_timestamp = timestamp}));
  SIDEDB_CO_ASSIGN(statement_->tree, ParseTree::parse(text));
  if (statement_->tree->get_statement_count() != 1)
    co_return Error{ErrorCode::kSyntaxError, "exactly one query is expected"};
  SIDEDB_CO_TRY(check_is_query(statement_->get_node()));
  SIDEDB_CO_TRY(co_await ExecutorSelector(context_).prepare_query(*statement_, tables_));
  if (!statement_->parameter_types.empty())
    co_return Error{ErrorCode::kUndefinedParameter, "the query cannot have parameters"};
  co_return Ok{};
}

Task<Status> OffloadedStatement::execute_query(ResultWriter& writer) {
  const Result<ExecutionResult> result = co_await execution_.start_portal_at(portal_, writer, tables_);
  portal_.state.reset();
  SIDEDB_CO_TRY(result);
  co_return Ok{};
}

}  // namespace sidedb
