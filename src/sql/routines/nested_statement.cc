#include "sql/routines/nested_statement.h"

#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/expression/constant_folding.h"
#include "sql/parser/database_qualifiers.h"
#include "sql/routines/routine_execution.h"
#include "sql/session/lock_statement.h"
#include "sql/session/notification_statements.h"
#include "sql/session/plan_execution.h"
#include "sql/session/statement_size.h"

namespace sidedb {
namespace {

Status check_routine_may_write(const CallFrame& frame, std::string_view command) {
  if (!frame.is_volatile)
    return make_error(ErrorCode::kFeatureNotSupported, "{} is not allowed in a non-volatile function", command);
  if (frame.session.running_statement->get_context() != nullptr) return Ok{};
  return make_unsupported_error(fmt::format("{} in a function that DDL calls", command));
}

Result<std::shared_ptr<const ParseTree>> parse_nested_text(std::string_view text) {
  const DetachableSection section;
  SIDEDB_TRY(estimate_statement_size(text));
  return ParseTree::parse(text);
}

}  // namespace

Result<NestedStatement> NestedStatement::parse_statement(std::string_view text, VariableScope scope) {
  NestedStatement statement;
  SIDEDB_ASSIGN(statement.tree_, parse_nested_text(text));
  if (statement.tree_->get_statement_count() != 1)
    return make_error(ErrorCode::kSyntaxError, "\"{:.200}\" is not one statement", text);
  statement.scope_ = scope;
  return statement;
}

Result<std::vector<NestedStatement>> parse_nested_statements(std::string_view text, VariableScope scope) {
  SIDEDB_ASSIGN(const auto tree, parse_nested_text(text));
  std::vector<NestedStatement> statements;
  for (size_t i = 0; i < tree->get_statement_count(); ++i) {
    SIDEDB_ASSIGN(statements.emplace_back(), NestedStatement::parse_statement(tree->get_statement_text(i), scope));
  }
  return statements;
}

Result<NestedStatement::Execution> NestedStatement::bind_plan(const CallFrame& frame, MapId newest_usable_index) const {
  SessionState& session = frame.session;
  const SessionSettings& settings = session.connection.get_settings();
  VariableBindings bindings(frame.names, scope_, frame.variables, frame.prefers_columns);
  const BindOptions options{
      .time_zone = settings.get_time_zone(),
      .newest_usable_index = newest_usable_index,
      .search_path = &settings.get_search_path(),
      .definition_kind = frame.is_stored_definition ? DefinitionKind::kStored : DefinitionKind::kNone,
      .variables = &bindings};
  const Computation computation(session.control);
  SIDEDB_TRY(check_database_qualifiers(*tree_, session.connection.get_startup_request().database));
  SIDEDB_ASSIGN(auto plan, plan_statement(get_node(), *session.engine.get_catalog(), options));
  auto bound = std::make_shared<const BoundPlan>(std::move(plan), bindings.take_parameters(),
                                                 settings.get_search_path_hash(), options.time_zone);
  SIDEDB_ASSIGN(auto parameters, read_parameters(bound->parameters, frame.variables));
  return Execution{std::move(bound), *std::move(parameters)};
}

Result<std::vector<ResultColumn>> NestedStatement::describe_statement(const CallFrame& frame) const {
  SIDEDB_ASSIGN(const Execution execution, bind_plan(frame));
  return execution.bound->plan->columns;
}

Result<NestedStatement::Execution> NestedStatement::find_or_bind_plan(const CallFrame& frame) const {
  const SessionSettings& settings = frame.session.connection.get_settings();
  if (bound_ && bound_->search_path_hash == settings.get_search_path_hash() &&
      bound_->time_zone == settings.get_time_zone() &&
      bound_->plan->is_valid_for(*frame.session.engine.get_catalog())) {
    SIDEDB_ASSIGN(auto parameters, read_parameters(bound_->parameters, frame.variables));
    if (parameters) return Execution{bound_, *std::move(parameters)};
  }
  SIDEDB_ASSIGN(Execution execution, bind_plan(frame));
  bound_ = execution.bound;
  return execution;
}

Task<Result<NestedStatement::Execution>> NestedStatement::begin_execution(const CallFrame& frame) const {
  SessionState& session = frame.session;
  get_authorization(session);  // for "$user" in the search path
  Execution execution;
  do {
    SIDEDB_CO_ASSIGN(execution, find_or_bind_plan(frame));
    if (execution.bound->plan->locks.empty()) break;
    const LockTimeoutScope timeout(session);
    SIDEDB_CO_TRY(co_await lock_relations(session.engine, *execution.bound->plan));
  } while (!execution.bound->plan->is_valid_for(*session.engine.get_catalog()));
  const Plan& plan = *execution.bound->plan;
  SIDEDB_CO_TRY(get_authorization(session).check_requirements(plan.privilege_requirements));
  if (!plan.writing_command.empty()) {
    SIDEDB_CO_TRY(check_routine_may_write(frame, plan.writing_command));
    SIDEDB_CO_TRY(session.check_writable(plan.writing_command));
  }
  if (frame.is_volatile && (!plan.locks.empty() || plan.calls_routines)) session.begin_statement();
  const MapId newest_index = get_newest_usable_index(session, plan, !frame.is_volatile);
  if (plan.newest_scanned_index > newest_index) co_return bind_plan(frame, newest_index);
  co_return execution;
}

Task<Result<NestedResult>> NestedStatement::run_statement(CallFrame& frame, uint64_t row_limit) const {
  if (!is_plannable_statement(get_node())) co_return co_await run_utility_statement(frame);
  SIDEDB_CO_ASSIGN(const Execution execution, co_await begin_execution(frame));
  const Plan& plan = *execution.bound->plan;
  ExecutionContext context{.session = &frame.session, .parameters = execution.parameters};
  // A routine that is not volatile does not see the writes of the calling statement.
  if (const ExecutionContext* caller = frame.session.running_statement->get_context();
      caller != nullptr && !frame.is_volatile)
    context.original_rows = caller->original_rows;
  const RunningStatement running(frame.session, &plan,
                                 frame.session.running_statement->get_context() != nullptr ? &context : nullptr);
  for (const ExpressionPointer& expression : plan.constant_checks) {
    const Computation computation(frame.session.control);
    SIDEDB_CO_TRY(check_constant_subexpressions(*expression, context));
  }
  context.frame.slots.resize(plan.slot_count);
  context.frame.rows.resize(plan.table_references.size());
  NestedResult result{.columns = plan.columns, .is_query = true, .returns_rows = plan.returns_rows};
  const auto add_row = [&]() -> Task<Result<Flow>> {
    if (++result.row_count > row_limit || !plan.returns_rows) co_return Flow::kContinue;
    const auto values = std::span(context.frame.slots).subspan(plan.first_output_slot, plan.columns.size());
    uint64_t byte_count = sizeof(std::vector<Value>);
    for (const Value& value : values) byte_count += value.get_memory_bytes();
    SIDEDB_CO_TRY(result.memory.add_bytes(frame.session.control.get_memory(), byte_count));
    result.rows.emplace_back(values.begin(), values.end());
    co_return result.row_count == row_limit && !plan.must_run_to_completion ? Flow::kStop : Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await plan.root->produce_rows(context, row_limit == 0 ? kAllRows : row_limit, add_row));
  co_return result;
}

Task<Result<NestedResult>> NestedStatement::run_utility_statement(CallFrame& frame) const {
  SessionState& session = frame.session;
  const ParseNode& node = get_node();
  SIDEDB_CO_TRY(check_routine_may_write(frame, "a utility statement"));
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      co_return make_unsupported_error("a transaction command in a function, procedure or DO block");
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT: {
      SIDEDB_CO_ASSIGN(const TransactionOptions options,
                       apply_set_statement(*node.variable_set_stmt, session.connection.get_settings()));
      if (options.isolation_level || options.is_read_only || options.is_deferrable)
        co_return make_unsupported_error("SET TRANSACTION in a function");
      break;
    }
    case PG_QUERY__NODE__NODE_LOCK_STMT:
      SIDEDB_CO_TRY(co_await execute_lock_statement(session, *node.lock_stmt));
      break;
    case PG_QUERY__NODE__NODE_LISTEN_STMT:
    case PG_QUERY__NODE__NODE_NOTIFY_STMT:
      SIDEDB_CO_TRY(co_await execute_notification_statement(session, node));
      break;
    case PG_QUERY__NODE__NODE_DO_STMT:
      SIDEDB_CO_TRY(co_await execute_do_block(session, *node.do_stmt));
      break;
    default: {
      if (is_session_statement(node) || node.node_case == PG_QUERY__NODE__NODE_COPY_STMT)
        co_return make_unsupported_error(fmt::format("{:.40} in a function", tree_->get_statement_text(0)));
      SIDEDB_CO_TRY(check_database_qualifiers(*tree_, session.connection.get_startup_request().database));
      SIDEDB_CO_ASSIGN(const ExecutionResult result, co_await execute_ddl_statement(session, *tree_, true));
      co_return NestedResult{.row_count = result.row_count.value_or(0)};
    }
  }
  co_return NestedResult();
}

}  // namespace sidedb
