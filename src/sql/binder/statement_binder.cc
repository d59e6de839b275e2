#include "sql/binder/statement_binder.h"

#include <algorithm>

#include "catalog/materialized_view.h"
#include "catalog/user_object_lookup.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/name_scope.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/executor/plan_description.h"
#include "sql/executor/restart_node.h"
#include "sql/executor/statement_view.h"
#include "sql/functions/function_records.h"
#include "sql/offload/offload_nodes.h"
#include "sql/stack_limit.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

// Runs the data-modifying WITH queries: first those whose results are read, and the others last, as PostgreSQL does.
PlanNodePointer add_modifying_queries(QueryBindingState& state, PlanNodePointer root) {
  if (state.modifying_queries.empty()) return root;
  std::vector<std::shared_ptr<const Materialization>> earlier;
  std::vector<std::shared_ptr<const Materialization>> later;
  for (const auto& query : state.modifying_queries)
    (query->reference_count > 0 ? earlier : later).push_back(query->rows);
  root = make_foreign_key_scope_node(make_side_effect_node(std::move(root), std::move(earlier), std::move(later)));
  return state.planner.describe_node(std::move(root), state.modifying_queries.size() + 1, "With");
}

bool reads_written_table(const Plan& plan) {
  return std::ranges::any_of(plan.table_references, [&](const TableReference& written) {
    const auto is_other_scan = [&](const TableReference& other) {
      return other.is_scanned && other.table == written.table && &other != &written;
    };
    return written.lock_mode == TableLockMode::kRowExclusive &&
           std::ranges::any_of(plan.table_references, is_other_scan);
  });
}

// Whether an action of a foreign key to table may fire a trigger that is not volatile, and so must not see the writes
// of the statement. The tables that it examines become dependencies of plan.
bool may_cascade_to_stable_trigger(const Catalog& catalog, const Table& table, Plan& plan) {
  const auto writes_children = [&](const ForeignKey& key) {
    const auto is_write = [](ReferentialAction action) {
      return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
    };
    return key.referenced_table == table.get_object_id() && (is_write(key.on_update) || is_write(key.on_delete));
  };
  const auto is_stable = [&](const Trigger& trigger) {
    const UserObjectPointer function = find_user_routine(catalog, compute_oid(trigger.function));
    return function && function->get_routine()->volatility != 'v';
  };
  return std::ranges::any_of(table.referencing_tables, [&](ObjectId id) {
    const std::shared_ptr<const Table> child = catalog.find_table(id);
    if (!child || std::ranges::none_of(child->foreign_keys, writes_children)) return false;
    if (std::ranges::count(plan.cascade_tables, child) > 0) return false;
    plan.cascade_tables.push_back(child);
    return std::ranges::any_of(child->triggers, is_stable) || !check_stack_depth() ||
           may_cascade_to_stable_trigger(catalog, *child, plan);
  });
}

PlanNodePointer add_statement_view(const Catalog& catalog, Plan& plan, PlanNodePointer root) {
  const bool calls_unnamed_routines = std::ranges::any_of(plan.table_references, [&](const TableReference& reference) {
    return reference.lock_mode == TableLockMode::kRowExclusive &&
           (may_call_routines_on_write(*reference.table) ||
            may_cascade_to_stable_trigger(catalog, *reference.table, plan));
  });
  if (!plan.calls_routines && !calls_unnamed_routines && !reads_written_table(plan)) return root;
  // Triggers and CHECK constraints run after the input of their write, so they do not prevent its prefetching.
  return make_statement_view_node(std::move(root), calls_volatile_routines(plan));
}

// Returns its WITH clause.
const PgQuery__WithClause* describe_command(const ParseNode& statement, Plan& plan) {
  const auto describe_modification = [&](const auto& modification, std::string_view command_tag) {
    plan.command_tag = command_tag;
    plan.returns_rows = modification.n_returning_list != 0;
    return modification.with_clause;
  };
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return describe_modification(*statement.insert_stmt, "INSERT 0");
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return describe_modification(*statement.update_stmt, "UPDATE");
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return describe_modification(*statement.delete_stmt, "DELETE");
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      plan.command_tag = "MERGE";
      return statement.merge_stmt->with_clause;
    default:
      plan.command_tag = "SELECT";
      plan.returns_rows = true;
      return statement.select_stmt->with_clause;
  }
}

ResultColumn describe_column(const Plan& plan, const std::string& name, const Expression& expression) {
  if (expression.kind != ExpressionKind::kSlot) return {name, expression.type};
  for (const TableReference& reference : plan.table_references) {
    const auto slot = std::ranges::find(reference.column_slots, expression.index, &ColumnSlot::slot);
    if (slot == reference.column_slots.end()) continue;
    const Column& column = reference.table->columns[slot->column_index];
    if (column.type != expression.type) break;
    return {name, expression.type, compute_oid(reference.table->get_object_id()),
            static_cast<uint16_t>(column.id.value)};
  }
  return {name, expression.type};
}

Status fill_call_plan(BindContext& context, const PgQuery__FuncCall& call) {
  SIDEDB_ASSIGN(const ExpressionPointer expression,
                ExpressionBinder(context, {"CALL"}).bind_routine_call(call, RoutineUse::kProcedure));
  Plan& plan = context.get_plan();
  plan.command_tag = "CALL";
  plan.columns = list_named_columns(*expression);
  plan.returns_rows = !plan.columns.empty();
  const size_t slot_count = std::max<size_t>(plan.columns.size(), 1);
  plan.first_output_slot = context.allocate_slots(slot_count);
  plan.root = make_function_node({{expression, plan.first_output_slot, slot_count}}, std::nullopt);
  if (plan.routines.size() > 1)
    plan.root = add_statement_view(context.get_catalog(), plan, std::move(plan.root));  // for the arguments
  return Ok{};
}

Status fill_plan(BindContext& context, const ParseNode& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_CALL_STMT)
    return fill_call_plan(context, *statement.call_stmt->funccall);
  Plan& plan = context.get_plan();
  QueryBindingState& state = context.get_query_state();
  state.top_level_with_clause = describe_command(statement, plan);
  SIDEDB_ASSIGN(BoundQuery query, statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT
                                      ? bind_select(context, {}, *statement.select_stmt, false)
                                      : bind_modification(context, {}, statement));
  plan.root = add_modifying_queries(state, std::move(query.root));
  plan.first_output_slot = query.first_output_slot;
  plan.read_settings.may_read_any |= plan.reads_system_relation;  // such as pg_settings
  for (size_t i = 0; i < query.targets.size(); ++i)
    plan.columns.push_back(describe_column(plan, query.targets[i].name, *query.projected_expressions[i]));
  SIDEDB_TRY(state.planner.plan_subqueries());
  plan.root = make_query_offload_node(add_statement_view(context.get_catalog(), plan, std::move(plan.root)), plan);
  if (state.planner.needs_restart_node()) {
    FrameLayout output_layout;
    for (size_t i = 0; i < plan.columns.size(); ++i) output_layout.slots.push_back(plan.first_output_slot + i);
    plan.root = make_restart_node(std::move(plan.root), std::move(output_layout), plan.must_run_to_completion,
                                  state.planner.is_repeatable());
  }
  return Ok{};
}

Status fill_explain_plan(BindContext& context, const PgQuery__ExplainStmt& statement) {
  if (!is_plannable_statement(*statement.query)) return make_unsupported_error(*statement.query);
  SIDEDB_ASSIGN(const ExplainOptions options, bind_explain_options(SIDEDB_NODE_LIST(statement, options)));
  Plan& plan = context.get_plan();
  plan.description = std::make_shared<PlanDescription>();
  SIDEDB_TRY(fill_plan(context, *statement.query));
  plan.first_output_slot = context.allocate_slots();
  plan.root = plan.description->make_explain_node(std::move(plan.root), options, plan.first_output_slot);
  plan.command_tag = "EXPLAIN";
  plan.returns_rows = true;
  plan.columns = {{"QUERY PLAN", {TypeId::kText}}};
  if (!options.runs_statement) plan.writing_command = {};
  return Ok{};
}

// locks are in the order of binding. Like PostgreSQL, the result has the relations that a query names, and then those
// of each of its views in turn. So a transaction can drop a view and then alter its table without a deadlock.
std::vector<RelationLock> order_locks(std::span<const RelationLock> locks) {
  std::vector<std::vector<RelationLock>> query_locks;
  std::vector<size_t> open_query_indexes;  // by view depth
  for (const RelationLock& lock : locks) {
    if (lock.view_depth >= open_query_indexes.size()) query_locks.emplace_back();
    open_query_indexes.resize(lock.view_depth + 1, query_locks.size() - 1);
    query_locks[open_query_indexes.back()].push_back(lock);
  }
  std::vector<RelationLock> ordered_locks;
  for (const std::vector<RelationLock>& group : query_locks)
    std::ranges::copy(group, std::back_inserter(ordered_locks));
  return ordered_locks;
}

}  // namespace

Result<ExplainOptions> bind_explain_options(ParseNodeList nodes) {
  // SideDB has none of the details that these select.
  constexpr std::string_view kIgnoredOptions[] = {"verbose", "costs", "settings", "buffers", "wal"};
  ExplainOptions options;
  for (const ParseNode* node : nodes) {
    const std::string_view name = node->def_elem->defname;
    SIDEDB_ASSIGN(const std::string text,
                  node->def_elem->arg == nullptr ? "on" : get_constant_text(*node->def_elem->arg));
    if (name == "format" && text == "text") continue;
    bool* option = name == "analyze" ? &options.runs_statement : name == "timing" ? &options.shows_times : nullptr;
    if (name == "summary") option = &options.shows_summary;
    if (option == nullptr && std::ranges::count(kIgnoredOptions, name) == 0) {
      return make_unsupported_error(fmt::format("EXPLAIN ({} {})", name, text));
    }
    const Result<Value> value = parse_text_value(TypeId::kBoolean, text);
    if (!value) return make_error(ErrorCode::kSyntaxError, "{} requires a Boolean value", name);
    if (option != nullptr) *option = value->get_boolean();
  }
  return options;
}

bool is_plannable_statement(const ParseNode& statement) {
  return (statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT && statement.select_stmt->into_clause == nullptr) ||
         statement.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_DELETE_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_MERGE_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_CALL_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT;
}

Result<std::shared_ptr<const Plan>> plan_statement(const ParseNode& statement, const Catalog& catalog,
                                                   const BindOptions& options) {
  const DetachableSection section;
  auto plan = std::make_shared<Plan>();
  plan->catalog_user_objects = catalog.user_objects;
  BindContext context(catalog, options, *plan);
  const Status status = statement.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT
                            ? fill_explain_plan(context, *statement.explain_stmt)
                            : fill_plan(context, statement);
  if (!status) return print_user_type_names(catalog, *options.search_path, status.get_error());
  SIDEDB_TRY(context.check_parameter_types());
  for (const TableReference& reference : plan->table_references) SIDEDB_TRY(check_is_populated(*reference.table));
  plan->has_extracted_literals = options.has_extracted_literals;
  if (plan->depends_on_statistics && options.parameter_types)
    plan->declared_parameter_types.assign(options.parameter_types->begin(), options.parameter_types->end());
  if (!plan->views.empty()) plan->locks = order_locks(plan->locks);
  return plan;
}

}  // namespace sidedb
