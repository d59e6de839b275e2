#include "sql/binder/modification_binder.h"

#include "catalog/relation_privileges.h"
#include "sql/binder/assignment_binder.h"
#include "sql/binder/clause_binder.h"
#include "sql/binder/insert_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/constraints/table_constraints.h"
#include "sql/executor/failover_check_node.h"
#include "sql/executor/merge_node.h"
#include "sql/executor/modification_nodes.h"
#include "sql/executor/statement_view.h"
#include "sql/offload/offload_nodes.h"

namespace sidedb {
namespace {

// Of the expressions that have been bound so far.
bool reads_only_primary_key(const TableReference& reference) {
  const Table& table = *reference.table;
  return std::ranges::all_of(reference.column_slots, [&](const ColumnSlot& slot) {
    return std::ranges::count(table.primary_key, table.columns[slot.column_index].id, &KeyColumn::column) > 0;
  });
}

// Through a constraint that the new row satisfies, the primary key under which later statements find it, or the side
// effect of a function.
bool may_reveal_old_values(const Table& table, const RowAssignments& assignments) {
  const auto is_volatile = [](const ExpressionPointer& value) {
    return value && value->volatility == Volatility::kVolatile;
  };
  const auto is_assigned = [&](const KeyColumn& key_column) {
    return assignments.column_values[table.get_column_index(key_column.column)] != nullptr ||
           table.get_column(key_column.column).is_generated();
  };
  return !table.checks.empty() || !table.triggers.empty() || (assignments.changes_keys && has_constraints(table)) ||
         std::ranges::any_of(table.primary_key, is_assigned) ||
         std::ranges::any_of(assignments.column_values, is_volatile);
}

class ModificationBinder {
 public:
  ModificationBinder(BindContext& context, const NameScope& parent)
      : context_(context), planner_(context.get_query_state().planner), with_scope_{.parent = &parent} {}

  Result<BoundQuery> bind_statement(const PgQuery__InsertStmt& statement) {
    SIDEDB_TRY(bind_target(statement, "INSERT"));
    SIDEDB_ASSIGN(PlanNodePointer root, bind_insert(context_, with_scope_, statement, *target_));
    SIDEDB_TRY(bind_returning_list(SIDEDB_NODE_LIST(statement, returning_list)));
    require_privileges(kInsertPrivilege);
    if (const PgQuery__OnConflictClause* clause = statement.on_conflict_clause) {
      if (clause->infer != nullptr) require_privileges(kSelectPrivilege);
      if (clause->action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE) require_privileges(kUpdatePrivilege);
    } else if (is_target_only_table()) {
      context_.get_plan().result_dependency = ResultDependency::kCommittedRows;
    }
    return finish_statement(std::move(root), "Insert");
  }

  Result<BoundQuery> bind_statement(const PgQuery__UpdateStmt& statement) {
    SIDEDB_TRY(bind_target(statement, "UPDATE"));
    SIDEDB_TRY(bind_input(SIDEDB_NODE_LIST(statement, from_clause), statement.where_clause));
    const bool is_selected_by_key = reads_only_primary_key(*target_);
    SIDEDB_ASSIGN(RowAssignments assignments,
                  bind_assignments(context_, scope_, *target_, SIDEDB_NODE_LIST(statement, target_list)));
    for (size_t i = 0; i < assignments.column_values.size(); ++i) {
      if (assignments.column_values[i]) target_->assigned_columns.insert(i);
    }
    target_->updated_columns = target_->assigned_columns;
    SIDEDB_TRY(bind_returning_list(SIDEDB_NODE_LIST(statement, returning_list)));
    require_privileges(kUpdatePrivilege);
    context_.get_plan().target_write = {predicate_, assignments.column_values, statement.n_from_clause > 0};
    SIDEDB_ASSIGN(PlanNodePointer input, plan_locked_rows(RowLockMode::kNoKeyUpdate));
    if (is_selected_by_key && returned_targets_.empty() && is_target_only_table() &&
        !context_.get_plan().calls_routines && context_.get_plan().key_prefetches.size() == 1 &&
        !may_reveal_old_values(*target_->table, assignments)) {
      context_.get_plan().result_dependency = ResultDependency::kRowExistence;
      input = make_failover_check_node(std::move(input), *target_, assignments);
    }
    return finish_statement(make_update_node(std::move(input), *target_, std::move(assignments)), "Update");
  }

  Result<BoundQuery> bind_statement(const PgQuery__DeleteStmt& statement) {
    SIDEDB_TRY(bind_target(statement, "DELETE"));
    SIDEDB_TRY(bind_input(SIDEDB_NODE_LIST(statement, using_clause), statement.where_clause));
    SIDEDB_TRY(bind_returning_list(SIDEDB_NODE_LIST(statement, returning_list)));
    require_privileges(kDeletePrivilege);
    context_.get_plan().target_write = {predicate_, {}, statement.n_using_clause > 0};
    SIDEDB_ASSIGN(PlanNodePointer input, plan_locked_rows(RowLockMode::kUpdate));
    return finish_statement(make_delete_node(std::move(input), *target_), "Delete");
  }

  Result<BoundQuery> bind_statement(const PgQuery__MergeStmt& statement) {
    SIDEDB_TRY(bind_target(statement, "MERGE"));
    SIDEDB_ASSIGN(const FromItem source, bind_from_clause(context_, with_scope_, {&statement.source_relation, 1}));
    SIDEDB_TRY(input_.names.append_names(source.names));
    SIDEDB_ASSIGN(const ExpressionPointer condition,
                  ClauseBinder(context_, scope_, {"JOIN/ON"}).bind_predicate(statement.join_condition));
    const NameScope source_scope{.parent = &with_scope_, .names = &source.names};
    std::vector<MergeAction> actions;
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement, merge_when_clauses)) {
      const PgQuery__MergeWhenClause& clause = *node->merge_when_clause;
      const bool is_matched = clause.matched != 0;
      if (std::ranges::any_of(actions,
                              [&](const auto& other) { return other.is_matched == is_matched && !other.condition; }))
        return Error{ErrorCode::kSyntaxError, "unreachable WHEN clause specified after unconditional WHEN clause"};
      SIDEDB_ASSIGN(actions.emplace_back(), bind_merge_action(clause, is_matched ? scope_ : source_scope));
    }
    if (!target_->column_slots.empty()) require_privileges(kSelectPrivilege);
    const JoinKind kind = std::ranges::all_of(actions, &MergeAction::is_matched) ? JoinKind::kInner : JoinKind::kLeft;
    const QueryBlock query{.source = make_row_source(JoinSource{kind, source.source, input_.source, condition})};
    SIDEDB_ASSIGN(PlannedRows rows, planner_.plan_query(query, {}));
    // A volatile routine sees the rows that are written before its call.
    PlanNodePointer input =
        calls_volatile_routines(context_.get_plan())
            ? make_restoring_node(std::move(rows.root), make_output_layout(*query.source))
            : make_target_offload_node(make_sort_node(std::move(rows.root), {}, make_output_layout(*query.source)),
                                       context_.get_plan(), *target_);
    return finish_statement(make_merge_node(std::move(input), *target_, condition, std::move(actions)), "Merge");
  }

 private:
  Result<MergeAction> bind_merge_action(const PgQuery__MergeWhenClause& clause, const NameScope& scope) {
    MergeAction action{clause.matched != 0};
    SIDEDB_ASSIGN(action.condition,
                  ClauseBinder(context_, scope, {"MERGE WHEN conditions"}).bind_predicate(clause.condition));
    if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_INSERT) {
      action.command = MergeCommand::kInsert;
      SIDEDB_ASSIGN(action.assignments.column_values, bind_merge_insert(context_, scope, clause, *target_));
      require_privileges(kInsertPrivilege);
    } else if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_UPDATE) {
      action.command = MergeCommand::kUpdate;
      SIDEDB_ASSIGN(action.assignments,
                    bind_assignments(context_, scope, *target_, SIDEDB_NODE_LIST(clause, target_list)));
      for (size_t i = 0; i < action.assignments.column_values.size(); ++i) {
        if (action.assignments.column_values[i]) target_->updated_columns.insert(i);
      }
      require_privileges(kUpdatePrivilege);
    } else if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_DELETE) {
      action.command = MergeCommand::kDelete;
      require_privileges(kDeletePrivilege);
    } else {
      require_privileges(kSelectPrivilege);
    }
    return action;
  }

  Status bind_target(const auto& statement, std::string_view command) {
    SIDEDB_TRY(bind_with_clause(context_, with_scope_, statement.with_clause));
    SIDEDB_ASSIGN(target_, context_.add_table_reference(*statement.relation));
    target_->lock_mode = TableLockMode::kRowExclusive;
    context_.get_plan().writing_command = command;
    context_.get_plan().must_run_to_completion = true;
    context_.get_plan().result_dependency = ResultDependency::kAnyRow;  // a WITH query may have set it
    input_ = {make_row_source(BaseTableSource{target_}), list_table_names(*target_)};
    return Ok{};
  }

  bool is_target_only_table() const { return context_.get_plan().table_references.size() == 1; }

  // Call it once all clauses are bound. It adds SELECT if any of them reads a column of the target.
  void require_privileges(PrivilegeSet privileges) const {
    if (!target_->column_slots.empty()) privileges |= kSelectPrivilege;
    context_.get_plan().add_privilege_requirement({describe_object(*target_->table), privileges});
  }

  Status bind_input(ParseNodeList from_items, const ParseNode* where_clause) {
    SIDEDB_ASSIGN(const FromItem joined_items, bind_from_clause(context_, with_scope_, from_items));
    SIDEDB_ASSIGN(input_, make_cross_join(context_, std::move(input_), joined_items));
    SIDEDB_ASSIGN(predicate_, ClauseBinder(context_, scope_, {"WHERE"}).bind_predicate(where_clause));
    input_calls_volatile_routines_ = calls_volatile_routines(context_.get_plan());
    return Ok{};
  }

  Status bind_returning_list(ParseNodeList nodes) {
    SIDEDB_ASSIGN(returned_targets_, ClauseBinder(context_, scope_, {"RETURNING"}).bind_target_list(nodes));
    SIDEDB_TRY(resolve_target_types(context_, returned_targets_));
    target_->returns_written_rows = !returned_targets_.empty();
    for (const Target& returned : returned_targets_) context_.add_constant_check(returned.expression);
    context_.add_constant_check(predicate_);
    return Ok{};
  }

  // A correlated subquery with a locking clause skips the rows that the statement has written by then.
  bool may_lock_target_for_each_row() const {
    return predicate_ && predicate_->volatility == Volatility::kVolatile &&
           std::ranges::any_of(context_.get_plan().table_references, [&](const TableReference& reference) {
             return reference.table == target_->table && reference.lock_mode == TableLockMode::kRowShare;
           });
  }

  // Locks all matching rows before it produces the first, so that no row that the statement writes is found again.
  // If the predicate must instead alternate with the writes, the statement's view hides them from the scans.
  Result<PlanNodePointer> plan_locked_rows(RowLockMode mode) {
    QueryBlock query{.source = input_.source, .predicate = predicate_, .locks = {{target_, mode}}};
    query.reads_rows_before_locks = !may_lock_target_for_each_row();
    planner_.convert_to_semi_joins(query);
    SIDEDB_ASSIGN(PlannedRows rows, planner_.plan_query(query, {}));
    if (query.source->relation_count > 1 || !context_.get_query_state().modifying_queries.empty()) {
      rows.root = make_distinct_target_node(std::move(rows.root), *target_);
    }
    // A call of a routine prevents a restart, so in a statement that may need one the locks precede the other calls.
    const bool alternates_with_calls =
        planner_.needs_restart_node() ? input_calls_volatile_routines_ : calls_volatile_routines(context_.get_plan());
    if (rows.is_single_row || alternates_with_calls || may_lock_target_for_each_row()) return std::move(rows.root);
    return make_target_offload_node(make_sort_node(std::move(rows.root), {}, make_output_layout(*query.source)),
                                    context_.get_plan(), *target_);
  }

  BoundQuery finish_statement(PlanNodePointer root, std::string_view operation) {
    root = planner_.describe_node(std::move(root), 1, fmt::format("{} on {}", operation, target_->table->name));
    return project_targets(context_, std::move(root), std::move(returned_targets_));
  }

  BindContext& context_;
  Planner& planner_;
  FromItem input_;
  NameScope with_scope_;
  const NameScope scope_{.parent = &with_scope_, .names = &input_.names};
  TableReference* target_ = nullptr;
  ExpressionPointer predicate_;
  bool input_calls_volatile_routines_ = false;  // in a clause that is bound before SET and RETURNING
  std::vector<Target> returned_targets_;
};

}  // namespace

Result<BoundQuery> bind_modification(BindContext& context, const NameScope& scope, const ParseNode& statement) {
  ModificationBinder binder(context, scope);
  if (statement.node_case == PG_QUERY__NODE__NODE_INSERT_STMT) return binder.bind_statement(*statement.insert_stmt);
  if (statement.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT) return binder.bind_statement(*statement.update_stmt);
  if (statement.node_case == PG_QUERY__NODE__NODE_DELETE_STMT) return binder.bind_statement(*statement.delete_stmt);
  if (statement.node_case == PG_QUERY__NODE__NODE_MERGE_STMT) return binder.bind_statement(*statement.merge_stmt);
  return make_unsupported_error(statement);
}

}  // namespace sidedb
