#include "sql/routines/nested_statement.h"

#include "catalog/user_object_lookup.h"
#include "sql/access/access_checks.h"
#include "sql/binder/statement_binder.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/executor/statement_view.h"
#include "sql/expression/constant_folding.h"
#include "sql/parser/database_qualifiers.h"
#include "sql/routines/enum_labels.h"
#include "sql/routines/routine_execution.h"
#include "sql/session/lock_statement.h"
#include "sql/session/notification_statements.h"
#include "sql/session/plan_execution.h"
#include "sql/session/statement_size.h"
#include "sql/session/uncommitted_ddl.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

// The small blocks that neither estimate_statement_size() nor the binder counts.
constexpr uint64_t kBytesPerStatement = 1024;
constexpr uint64_t kBytesPerPlan = 2048;

Status check_routine_may_write(const CallFrame& frame, std::string_view command) {
  if (!frame.is_volatile)
    return make_error(ErrorCode::kFeatureNotSupported, "{} is not allowed in a non-volatile function", command);
  if (frame.session.running_statement->may_write()) return Ok{};
  return make_unsupported_error(fmt::format("{} in a function that DDL calls", command));
}

// A routine that is not volatile locks its tables after the snapshot, at which one that DDL has rewritten has no rows.
Status check_tables_are_in_snapshot(EngineSession& engine, const Plan& plan) {
  for (const TableReference& reference : plan.table_references) {
    const Table& table = *reference.table;
    if (table.get_object_id().value == table.id.value || engine.is_map_in_snapshot(table.id)) continue;
    Error error = make_error(
        ErrorCode::kSerializationFailure,
        "could not serialize access because \"{}\" was rewritten after the calling statement began", table.name);
    error.hint = "Retry the transaction.";
    return add_reason(std::move(error), kOwnRestriction);
  }
  return Ok{};
}

// Null if the parameter has its default.
const ParseNode* find_argument(ParseNodeList arguments, size_t parameter_index, std::string_view parameter_name) {
  for (size_t i = 0; i < arguments.size(); ++i) {
    const bool is_named = arguments[i]->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
    if (is_named && arguments[i]->named_arg_expr->name == parameter_name) return arguments[i]->named_arg_expr->arg;
    if (!is_named && i == parameter_index) return arguments[i];
  }
  return nullptr;
}

// nullopt unless expression is only the name of a variable or of one of its fields.
std::optional<VariablePath> find_named_variable(std::span<const VariableName> names, VariableScope scope,
                                                const ParseNode& expression) {
  if (expression.node_case == PG_QUERY__NODE__NODE_PARAM_REF) {
    const std::string name = fmt::format("${}", expression.param_ref->number);
    return find_variable(names, scope, std::array{std::string_view(name)});
  }
  if (expression.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return std::nullopt;
  std::vector<std::string_view> parts;
  for (const ParseNode* field : SIDEDB_NODE_LIST(*expression.column_ref, fields)) {
    if (field->node_case != PG_QUERY__NODE__NODE_STRING) return std::nullopt;
    parts.push_back(get_string(*field));
  }
  return find_variable(names, scope, parts);
}

Result<std::shared_ptr<const ParseTree>> parse_nested_text(std::string_view text) {
  const DetachableSection section;
  SIDEDB_ASSIGN(const StatementSize size, estimate_statement_size(text));
  Computation::count_allocation(kBytesPerStatement + size.parsing_bytes);
  SIDEDB_TRY(Computation::check_current());
  auto tree = ParseTree::parse(text);
  if (Computation::has_counted_allocations()) Computation::count_deallocation(size.parsing_bytes - size.tree_bytes);
  return tree;
}

}  // namespace

void CallFrame::update_row_types() {
  const CatalogPointer& catalog = session.engine.get_catalog();
  if (catalog == row_type_catalog) return;
  for (Variable& variable : variables) update_row_type(*catalog, variable);
  row_type_catalog = catalog;
}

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
  VariableBindings bindings(frame.names, scope_, frame.variables, frame.prefers_columns, frame.collation);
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
                                                 settings.get_search_path_hash(), options.time_zone, frame.collation,
                                                 kBytesPerPlan + computation.get_allocated_bytes());
  SIDEDB_ASSIGN(auto parameters, read_parameters(bound->parameters, frame.variables));
  return Execution{std::move(bound), *std::move(parameters)};
}

Result<std::vector<ResultColumn>> NestedStatement::describe_statement(const CallFrame& frame) const {
  SIDEDB_ASSIGN(const Execution execution, bind_plan(frame));
  return execution.bound->plan->columns;
}

Result<NestedStatement::Execution> NestedStatement::find_or_bind_plan(const CallFrame& frame) const {
  const SessionSettings& settings = frame.session.connection.get_settings();
  // Another session may replace bound_ during a DetachableSection.
  if (auto bound = bound_; bound && bound->search_path_hash == settings.get_search_path_hash() &&
                           bound->time_zone == settings.get_time_zone() && bound->collation == frame.collation &&
                           bound->plan->is_valid_for(*frame.session.engine.get_catalog())) {
    SIDEDB_ASSIGN(auto parameters, read_parameters(bound->parameters, frame.variables));
    if (parameters) return Execution{std::move(bound), *std::move(parameters)};
  }
  SIDEDB_ASSIGN(Execution execution, bind_plan(frame));
  if (const uint64_t size_bytes = execution.bound->size_bytes; size_bytes > charged_plan_bytes_) {
    SIDEDB_TRY(frame.memory.add_bytes(frame.session.control.get_memory(), size_bytes - charged_plan_bytes_));
    charged_plan_bytes_ = size_bytes;
  }
  const auto replaced = std::exchange(bound_, execution.bound);
  return execution;
}

Task<Result<NestedStatement::Execution>> NestedStatement::begin_execution(CallFrame& frame) const {
  SessionState& session = frame.session;
  get_authorization(session);  // for "$user" in the search path
  Execution execution;
  do {
    frame.update_row_types();
    Result<Execution> bound = find_or_bind_plan(frame);
    if (!bound && may_result_from_ddl(bound.get_error())) {
      SIDEDB_CO_TRY(co_await lock_named_relations(session, *tree_));
      frame.update_row_types();
      bound = find_or_bind_plan(frame);
    }
    SIDEDB_CO_ASSIGN(execution, std::move(bound));
    if (execution.bound->plan->locks.empty()) break;
    const LockTimeoutScope timeout(session);
    SIDEDB_CO_TRY(co_await lock_relations(session.engine, *execution.bound->plan));
  } while (!execution.bound->plan->is_valid_for(*session.engine.get_catalog()));
  const Plan& plan = *execution.bound->plan;
  SIDEDB_CO_TRY(get_authorization(session).check_requirements(plan.privilege_requirements));
  if (!plan.writing_command.empty()) SIDEDB_CO_TRY(check_routine_may_write(frame, plan.writing_command));
  SIDEDB_CO_TRY(check_plan_may_write(session, plan));
  if (frame.is_volatile && (!plan.locks.empty() || plan.calls_routines)) session.begin_statement();
  if (!frame.is_volatile) SIDEDB_CO_TRY(check_tables_are_in_snapshot(session.engine, plan));
  const MapId newest_index = get_newest_usable_index(session, plan, !frame.is_volatile);
  if (plan.newest_scanned_index > newest_index) co_return bind_plan(frame, newest_index);
  co_return execution;
}

Task<Result<NestedResult>> NestedStatement::run_statement(CallFrame& frame, uint64_t row_limit,
                                                          const RowHandler* handle_row) const {
  if (!is_plannable_statement(get_node())) co_return co_await run_utility_statement(frame);
  SIDEDB_CO_ASSIGN(Execution execution, co_await begin_execution(frame));
  const Plan& plan = *execution.bound->plan;
  for (size_t i = 0; i < execution.parameters.size(); ++i) {
    SIDEDB_CO_TRY(
        update_enum_labels(plan.catalog_user_objects, execution.bound->parameters[i].type.id, execution.parameters[i]));
  }
  ExecutionContext context{.session = &frame.session, .parameters = execution.parameters};
  const RunningStatement running(frame.session, &plan, &context);
  for (const ExpressionPointer& expression : plan.constant_checks) {
    const Computation computation(frame.session.control);
    SIDEDB_CO_TRY(check_constant_subexpressions(*expression, context));
  }
  context.frame.slots.resize(plan.slot_count);
  context.frame.rows.resize(plan.table_references.size());
  NestedResult result{.columns = plan.columns,
                      .is_query = get_node().node_case != PG_QUERY__NODE__NODE_CALL_STMT,
                      .returns_rows = plan.returns_rows};
  const auto get_output_values = [&] {
    return std::span(context.frame.slots).subspan(plan.first_output_slot, plan.columns.size());
  };
  // A locking query runs to its end first: it would skip each row that handle_row has written by then.
  if (handle_row != nullptr && plan.returns_rows && !plan.must_run_to_completion && calls_volatile_routines(plan) &&
      std::ranges::none_of(plan.table_references, &TableReference::are_rows_locked)) {
    const auto pass_row = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_TRY(check_stack_depth());
      std::optional<LatestWritesScope> latest_writes;
      if (frame.is_volatile) latest_writes.emplace(frame.session.engine);
      co_return co_await (*handle_row)(plan.columns, get_output_values());
    };
    SIDEDB_CO_TRY(co_await plan.root->produce_rows(context, 1, pass_row));
    co_return result;
  }
  const auto add_row = [&]() -> Task<Result<Flow>> {
    if (++result.row_count > row_limit || !plan.returns_rows) co_return Flow::kContinue;
    const auto values = get_output_values();
    uint64_t byte_count = sizeof(std::vector<Value>);
    for (const Value& value : values) byte_count += value.get_memory_bytes();
    SIDEDB_CO_TRY(result.memory.add_bytes(frame.session.control.get_memory(), byte_count));
    result.rows.emplace_back(values.begin(), values.end());
    co_return result.row_count == row_limit && !plan.must_run_to_completion && !frame.runs_queries_to_end
        ? Flow::kStop
        : Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await plan.root->produce_rows(
      context, row_limit == 0 || frame.runs_queries_to_end ? kAllRows : row_limit, add_row));
  co_return result;
}

Result<std::vector<VariablePath>> NestedStatement::list_output_variables(const CallFrame& frame) const {
  std::vector<VariablePath> variables;
  if (get_node().node_case != PG_QUERY__NODE__NODE_CALL_STMT) return variables;
  SIDEDB_ASSIGN(const Execution execution, find_or_bind_plan(frame));
  const Plan& plan = *execution.bound->plan;
  // The procedure is bound after its arguments.
  const UserObjectPointer procedure =
      find_user_routine(*frame.session.engine.get_catalog(), compute_oid(plan.routines.back()->routine));
  if (!procedure) return Error{ErrorCode::kUndefinedFunction, "the procedure does not exist"};
  const ParseNodeList arguments = SIDEDB_NODE_LIST(*get_node().call_stmt->funccall, args);
  const std::vector<RoutineParameter>& parameters = procedure->get_routine()->parameters;
  for (size_t i = 0; i < parameters.size(); ++i) {
    if (!parameters[i].is_output()) continue;
    const ParseNode* argument = find_argument(arguments, i, parameters[i].name);
    const auto path = argument != nullptr ? find_named_variable(frame.names, scope_, *argument) : std::nullopt;
    if (!path) {
      return make_error(ErrorCode::kSyntaxError,
                        "procedure parameter {} is an output parameter but corresponding argument is not writable",
                        i + 1);
    }
    variables.push_back(*path);
  }
  return variables;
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
      frame.update_row_types();
      VariableBindings variables(frame.names, scope_, frame.variables, frame.prefers_columns, frame.collation);
      variables.bind_values_as_constants(session.engine);
      SIDEDB_CO_ASSIGN(const ExecutionResult result,
                       co_await execute_ddl_statement(session, *tree_, true, {.variables = &variables}));
      co_return NestedResult{.row_count = result.row_count.value_or(0)};
    }
  }
  co_return NestedResult();
}

}  // namespace sidedb
