// ALTER TABLE with a list of subcommands.
#include <algorithm>

#include "catalog/materialized_view.h"
#include "sql/access/access_statements.h"
#include "sql/ddl/alter_column.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/materialized_views.h"
#include "sql/ddl/object_dropper.h"
#include "sql/ddl/routine_statements.h"
#include "sql/ddl/row_validation.h"
#include "sql/ddl/storage_hints.h"
#include "sql/parser/expression_text.h"

namespace sidedb {
namespace {

// Subcommands run in this order, as in PostgreSQL.
enum class Pass : uint8_t {
  kUnsupported,
  kDrop,
  kChangeType,
  kAddColumn,
  kChangeColumn,
  kAddConstraint,
  kOther,
  kHint,
  kIgnored
};

Pass get_pass(const PgQuery__AlterTableCmd& command) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return Pass::kDrop;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return command.def == nullptr ? Pass::kDrop : Pass::kOther;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return Pass::kChangeType;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return Pass::kAddColumn;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return Pass::kChangeColumn;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return Pass::kAddConstraint;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStorage:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetCompression:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetLogged:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged:
      return Pass::kOther;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner:

      return Pass::kIgnored;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ClusterOn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropCluster:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ReplicaIdentity:
      return Pass::kHint;
    default:
      return is_trigger_command(command) ? Pass::kOther : Pass::kUnsupported;
  }
}

Error make_unsupported_command_error(const PgQuery__AlterTableCmd& command) {
  constexpr std::pair<std::string_view, std::string_view> kFeatures[] = {{"Trig", "an ALWAYS or REPLICA trigger"},
                                                                         {"Rule", "a rule"},
                                                                         {"RowSecurity", "row-level security"},
                                                                         {"Partition", "a partition"},
                                                                         {"Inherit", "inheritance"},
                                                                         {"TableSpace", "TABLESPACE"}};
  const std::string_view name =
      protobuf_c_enum_descriptor_get_value(&pg_query__alter_table_type__descriptor, command.subtype)->name;
  for (const auto& [part, feature] : kFeatures) {
    if (name.find(part) != std::string_view::npos) return make_unsupported_error(feature);
  }
  return make_unsupported_error(fmt::format("ALTER TABLE subcommand {}", name.substr(name.find('_') + 1)));
}

TableLockMode get_lock_mode(const PgQuery__AlterTableCmd& command) {
  if (get_pass(command) >= Pass::kHint || command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint ||
      command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics) {
    return TableLockMode::kShareUpdateExclusive;
  }
  const bool adds_foreign_key = get_pass(command) == Pass::kAddConstraint &&
                                command.def->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN;
  return adds_foreign_key || is_trigger_command(command) ? TableLockMode::kShareRowExclusive
                                                         : TableLockMode::kAccessExclusive;
}

Task<Status> drop_column(DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command) {
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  const Result<size_t> column_index = resolve_column_name(*definition, command.name);
  if (!column_index) co_return context.fail_unless_skipped(column_index.get_error(), command.missing_ok != 0);
  ObjectDropper dropper(context, command.behavior);
  co_return co_await dropper.drop_column(table, definition->columns[*column_index].id);
}

Task<Status> drop_constraint(DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command) {
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  if (!has_constraint(*definition, command.name)) {
    co_return context.fail_unless_skipped(make_missing_constraint_error(*definition, command.name),
                                          command.missing_ok != 0);
  }
  for (const ForeignKey& key : definition->foreign_keys) {
    if (key.name != command.name) continue;
    SIDEDB_CO_ASSIGN(const auto parent, context.get_table(key.referenced_table));
    SIDEDB_CO_TRY(context.check_table_not_in_use(*parent));
  }
  ObjectDropper dropper(context, command.behavior);
  co_return co_await dropper.drop_constraint(table, command.name);
}

Task<Status> validate_constraint(DdlContext& context, ObjectId table, std::string_view name) {
  SIDEDB_CO_ASSIGN(Table definition, context.copy_table(table));
  if (!has_constraint(definition, name)) co_return make_missing_constraint_error(definition, name);
  const auto check = std::ranges::find(definition.checks, name, &CheckConstraint::name);
  const auto foreign_key = std::ranges::find(definition.foreign_keys, name, &ForeignKey::name);
  if (check != definition.checks.end()) {
    if (!std::exchange(check->is_validated, true)) SIDEDB_CO_TRY(co_await validate_check(context, table, *check));
  } else if (foreign_key != definition.foreign_keys.end()) {
    if (!std::exchange(foreign_key->is_validated, true))
      SIDEDB_CO_TRY(co_await validate_foreign_key(context, table, foreign_key->id));
  } else {
    co_return make_error(ErrorCode::kWrongObjectType,
                         R"(constraint "{}" of relation "{}" is not a foreign key or check constraint)", name,
                         definition.name);
  }
  co_return context.change_catalog(PutTable{std::move(definition)});
}

Status alter_constraint(const DdlContext& context, ObjectId table, const PgQuery__Constraint& constraint) {
  SIDEDB_ASSIGN(Table definition, context.copy_table(table));
  const std::string_view name = constraint.conname;
  if (!has_constraint(definition, name)) return make_missing_constraint_error(definition, name);
  const auto foreign_key = std::ranges::find(definition.foreign_keys, name, &ForeignKey::name);
  if (foreign_key == definition.foreign_keys.end()) {
    return make_error(ErrorCode::kWrongObjectType,
                      R"(constraint "{}" of relation "{}" is not a foreign key constraint)", name, definition.name);
  }
  foreign_key->is_deferrable = constraint.deferrable != 0;
  foreign_key->is_initially_deferred = constraint.initdeferred != 0;
  return context.change_catalog(PutTable{std::move(definition)});
}

// New constraints are only collected in constraints.
Task<Status> run_command(DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command,
                         std::vector<ConstraintDeclaration>& constraints) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      co_return co_await add_column(context, table, command, constraints);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
      co_return co_await drop_column(context, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      constraints.push_back(read_table_constraint(*command.def->constraint));
      co_return Ok{};
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      co_return co_await drop_constraint(context, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      co_return co_await validate_constraint(context, table, command.name);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetLogged:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged:
      co_return context.edit_table(table, [&](Table& edited) {
        edited.is_unlogged = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged;
      });
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      co_return alter_constraint(context, table, *command.def->constraint);
    default:
      if (is_trigger_command(command)) co_return set_triggers_enabled(context, table, command);
      co_return co_await alter_column(context, table, command);
  }
}

// PostgreSQL computes every new value from the original row, whereas these commands rewrite the table in turn.
Status check_independent_type_changes(const PgQuery__AlterTableStmt& statement) {
  std::set<std::string_view> changed_names;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, cmds)) {
    if (node->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn)
      changed_names.insert({node->alter_table_cmd->name, statement.relation->relname});
  }
  const auto reads_changed_column = [&](const ParseNode& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return false;
    const ParseNode& name = *SIDEDB_NODE_LIST(*node.column_ref, fields).back();
    return name.node_case == PG_QUERY__NODE__NODE_STRING ? changed_names.contains(get_string(name))
                                                         : !changed_names.empty();
  };
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, cmds)) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    if (command.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType) continue;
    const ParseNode* expression = command.def->column_def->raw_default;
    bool is_dependent = false;
    if (expression != nullptr)
      visit_nodes(*expression, [&](const ParseNode& part) { is_dependent |= reads_changed_column(part); });
    if (is_dependent)
      return make_unsupported_error(
          "a USING expression that reads a column which another subcommand converts or drops");
    changed_names.insert({command.name, statement.relation->relname});  // the table's name denotes the whole row
  }
  return Ok{};
}

}  // namespace

Task<Status> alter_table(DdlContext& context, const PgQuery__AlterTableStmt& statement) {
  std::map<Pass, std::vector<const PgQuery__AlterTableCmd*>> passes;
  TableLockMode lock_mode = TableLockMode::kAccessShare;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, cmds)) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    if (get_pass(command) == Pass::kUnsupported) co_return make_unsupported_command_error(command);
    if (get_pass(command) != Pass::kIgnored) passes[get_pass(command)].push_back(&command);
    lock_mode = std::max(lock_mode, get_lock_mode(command));
  }
  if (!passes.contains(Pass::kDrop) && !passes.contains(Pass::kChangeType)) context.keep_dependents();
  SIDEDB_CO_ASSIGN(const auto relation,
                   co_await context.lock_existing_relation(*statement.relation, statement.missing_ok != 0, lock_mode));
  if (!relation) co_return Ok{};
  if (const RelationKind kind = *find_relation_kind(statement.objtype); kind != RelationKind::kTable)
    SIDEDB_CO_TRY(check_relation_kind(relation, kind));
  SIDEDB_CO_TRY(check_altered_object_type(relation, statement.objtype));
  if (relation.table) SIDEDB_CO_TRY(context.check_table_not_in_use(*relation.table));
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, cmds)) {
    if (const PgQuery__RoleSpec* owner = node->alter_table_cmd->newowner)
      SIDEDB_CO_TRY(change_relation_owner(context, relation, *owner));
  }
  const std::vector hints = std::move(passes[Pass::kHint]);
  passes.erase(Pass::kHint);
  const auto set_hints = [&]() -> Status {
    for (const auto* command : hints) SIDEDB_TRY(set_relation_hint(context, relation, *command));
    return Ok{};
  };
  if (passes.empty()) co_return set_hints();
  if (relation.view && passes.begin()->second.front()->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault) {
    co_return make_unsupported_error("a default for a column of a view");
  }
  SIDEDB_CO_TRY(check_relation_kind(relation, RelationKind::kTable));
  SIDEDB_CO_TRY(check_is_changeable(*relation.table));
  SIDEDB_CO_TRY(check_independent_type_changes(statement));

  const ObjectId table = relation.get_object_id();
  std::vector<ConstraintDeclaration> constraints;
  passes.try_emplace(Pass::kAddConstraint);
  for (const auto& [pass, commands] : passes) {
    if (pass == Pass::kChangeType) {
      SIDEDB_CO_TRY(co_await change_column_types(context, table, commands));
      continue;
    }
    for (const auto* command : commands) SIDEDB_CO_TRY(co_await run_command(context, table, *command, constraints));
    if (pass != Pass::kAddConstraint) continue;
    sort_constraints(constraints);
    for (const ConstraintDeclaration& constraint : constraints)
      SIDEDB_CO_TRY(co_await add_constraint(context, table, constraint));
  }
  co_return set_hints();
}

}  // namespace sidedb
