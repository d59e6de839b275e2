// The statements on triggers.
#include "sql/access/access_checks.h"
#include "sql/binder/expression_binder.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/routine_statements.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "sql/parser/tokens.h"
#include "sql/routines/routine_types.h"
#include "sql/routines/table_triggers.h"
#include "sql/system/object_literals.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

struct FieldReference {
  std::string name;
  Token token;
};

// The column names after "new." and "old.".
std::vector<FieldReference> list_field_references(const std::string& condition) {
  std::vector<FieldReference> references;
  const Result<std::vector<Token>> tokens = scan_tokens(condition);
  for (size_t i = 0; tokens && i + 2 < tokens->size(); ++i) {
    const Token& last = (*tokens)[i + 2];
    if ((*tokens)[i + 1].kind != PG_QUERY__TOKEN__ASCII_46) continue;
    const auto name =
        parse_qualified_name(std::string_view(condition).substr((*tokens)[i].begin, last.end - (*tokens)[i].begin));
    if (name && (name->schema_name == "new" || name->schema_name == "old")) references.push_back({name->name, last});
  }
  return references;
}

Result<std::string> build_trigger_condition(const DdlContext& context, const Table& table, const Trigger& trigger,
                                            const ParseNode& node) {
  const CatalogPointer catalog = context.get_catalog();
  const auto bind_condition = [&](const ParseNode& condition, BindOptions options) -> Result<PrivilegeRequirements> {
    const std::vector<Variable> rows(2, make_null_row(table));
    VariableBindings bindings(get_condition_names(), get_condition_names().size() - 1, rows, false);
    options.variables = &bindings;
    Plan plan;
    BindContext binding(*catalog, options, plan);
    SIDEDB_TRY(ExpressionBinder(binding, {"trigger WHEN conditions"}).bind_predicate(&condition));
    if (binding.has_local_time_literal())
      return make_unsupported_error("a timestamptz literal without a UTC offset in a trigger's condition");
    for (const VariableBindings::Parameter& parameter : bindings.take_parameters()) {
      const bool is_new = parameter.path.variable_index == 0;
      if ((trigger.flags & kForEachRow) == 0 || (trigger.flags & (is_new ? kOnDelete : kOnInsert)) != 0)
        return make_error(ErrorCode::kInvalidObjectDefinition,
                          "this trigger's WHEN condition cannot reference {} values", is_new ? "NEW" : "OLD");
      const auto is_read_generated_column = [&](const Column& column) {
        return column.is_generated() && (parameter.path.field.empty() || parameter.path.field == column.name);
      };
      if (is_new && (trigger.flags & kBefore) != 0 && std::ranges::any_of(table.columns, is_read_generated_column))
        return Error{ErrorCode::kInvalidObjectDefinition,
                     "BEFORE trigger's WHEN condition cannot reference NEW generated columns"};
    }
    return std::move(plan.privilege_requirements);
  };
  SIDEDB_TRY(bind_condition(node, context.get_bind_options(DefinitionKind::kNew)));
  SIDEDB_ASSIGN(std::string text, format_expression(node));
  SIDEDB_ASSIGN(text, qualify_sequence_names(context, text));
  SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(text));
  const auto bind_text = [&](const BindOptions& options) { return bind_condition(parsed.get_node(), options); };
  SIDEDB_ASSIGN(const std::string qualified_text,
                qualify_names_with_oids(context.get_session(), text, kExpressionPrefix.size(), bind_text));
  return replace_names_by_oids(context.get_session(), table, qualified_text);
}

Result<ObjectId> resolve_trigger_function(const DdlContext& context, ParseNodeList name_parts) {
  const CatalogPointer catalog = context.get_catalog();
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(name_parts));
  for (const UserObjectPointer& object : list_user_routines(*catalog, name, context.get_search_path())) {
    if (!object->get_routine()->list_input_types().empty()) continue;
    if (object->get_routine()->result_type.id != kTriggerType)
      return make_error(ErrorCode::kInvalidObjectDefinition, "function {} must return type trigger", name);
    const PrivilegeRequirement requirements[] = {
        {describe_object(*catalog->find_schema(object->schema_name)), kUsagePrivilege},
        {describe_object(*object), kExecutePrivilege}};
    SIDEDB_TRY(get_authorization(context.get_session()).check_requirements(requirements));
    return object->id;
  }
  return make_error(ErrorCode::kUndefinedFunction, "function {}() does not exist", name);
}

Error make_missing_trigger_error(const Table& table, std::string_view name) {
  return make_error(ErrorCode::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)", name, table.name);
}

Error make_duplicate_trigger_error(const Table& table, std::string_view name) {
  return make_error(ErrorCode::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)", name, table.name);
}

// edit gets the trigger's position in its table.
Task<Status> edit_trigger(DdlContext& context, QualifiedName table_name, std::string_view name, bool is_optional,
                          absl::FunctionRef<Status(Table&, std::vector<Trigger>::iterator)> edit,
                          TableLockMode mode = TableLockMode::kAccessExclusive) {
  SIDEDB_CO_ASSIGN(const CatalogRelation relation, co_await context.lock_relation(table_name, mode));
  if (!relation) co_return context.fail_unless_skipped(context.make_missing_error(table_name), is_optional);
  SIDEDB_CO_TRY(check_relation_kind(relation, RelationKind::kTable));
  Table table = *relation.table;
  const auto trigger = std::ranges::find(table.triggers, name, &Trigger::name);
  if (trigger == table.triggers.end())
    co_return context.fail_unless_skipped(make_missing_trigger_error(table, name), is_optional);
  SIDEDB_CO_TRY(edit(table, trigger));
  std::ranges::sort(table.triggers, {}, &Trigger::name);
  co_return context.change_catalog(PutTable{std::move(table)});
}

}  // namespace

Task<Status> create_trigger(DdlContext& context, const PgQuery__CreateTrigStmt& statement) {
  if (statement.isconstraint != 0 || statement.n_transition_rels != 0 || (statement.timing & ~kBefore) != 0)
    co_return make_unsupported_error("a constraint trigger, an INSTEAD OF trigger or a transition table");
  SIDEDB_CO_ASSIGN(const ObjectId id, co_await context.lock_table(
                                          *statement.relation, TableLockMode::kShareRowExclusive, kTriggerPrivilege));
  SIDEDB_CO_ASSIGN(Table table, context.copy_table(id));
  Trigger trigger{
      .id = ObjectId(context.allocate_ids()),
      .name = statement.trigname,
      .flags = static_cast<uint8_t>(statement.timing | statement.events | (statement.row != 0 ? kForEachRow : 0))};
  if ((trigger.flags & kOnTruncate) != 0 && statement.row != 0)
    co_return make_unsupported_error("a TRUNCATE trigger FOR EACH ROW");
  SIDEDB_CO_ASSIGN(trigger.function, resolve_trigger_function(context, SIDEDB_NODE_LIST(statement, funcname)));
  for (const ParseNode* argument : SIDEDB_NODE_LIST(statement, args))
    trigger.arguments.emplace_back(get_string(*argument));
  for (const ParseNode* name : SIDEDB_NODE_LIST(statement, columns)) {
    SIDEDB_CO_ASSIGN(const size_t column_index, resolve_column_name(table, get_string(*name)));
    if (std::ranges::count(trigger.columns, table.columns[column_index].id) > 0)
      co_return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" specified more than once", get_string(*name));
    trigger.columns.push_back(table.columns[column_index].id);
  }
  if (statement.when_clause != nullptr) {
    SIDEDB_CO_ASSIGN(trigger.condition, build_trigger_condition(context, table, trigger, *statement.when_clause));
  }
  const auto position = std::ranges::lower_bound(table.triggers, trigger.name, {}, &Trigger::name);
  if (position == table.triggers.end() || position->name != trigger.name) {
    table.triggers.insert(position, std::move(trigger));
  } else {
    if (statement.replace == 0) co_return make_duplicate_trigger_error(table, trigger.name);
    trigger.id = position->id;
    *position = std::move(trigger);
  }
  co_return context.change_catalog(PutTable{std::move(table)});
}

Task<Status> drop_trigger(DdlContext& context, const PgQuery__DropStmt& statement) {
  const ParseNodeList name_parts = SIDEDB_NODE_LIST(*statement.objects[0]->list, items);
  SIDEDB_CO_ASSIGN(const QualifiedName table_name, read_member_relation_name(name_parts));
  const auto erase_trigger = [](Table& table, auto trigger) -> Status {
    table.triggers.erase(trigger);
    return Ok{};
  };
  co_return co_await edit_trigger(context, table_name, get_string(*name_parts.back()), statement.missing_ok != 0,
                                  erase_trigger);
}

Task<Status> rename_trigger(DdlContext& context, const PgQuery__RenameStmt& statement) {
  SIDEDB_CO_ASSIGN(const QualifiedName table_name, read_relation_name(*statement.relation));
  const auto set_name = [&](const Table& table, auto trigger) -> Status {
    if (trigger->name != statement.newname && std::ranges::count(table.triggers, statement.newname, &Trigger::name) > 0)
      return make_duplicate_trigger_error(table, statement.newname);
    trigger->name = statement.newname;
    return Ok{};
  };
  co_return co_await edit_trigger(context, table_name, statement.subname, false, set_name);
}

Task<Status> set_trigger_comment(DdlContext& context, const PgQuery__CommentStmt& statement) {
  const ParseNodeList name_parts = SIDEDB_NODE_LIST(*statement.object->list, items);
  SIDEDB_CO_ASSIGN(const QualifiedName table_name, read_member_relation_name(name_parts));
  const auto set_text = [&](const Table& /*table*/, auto trigger) -> Status {
    trigger->comment = statement.comment;
    return Ok{};
  };
  co_return co_await edit_trigger(context, table_name, get_string(*name_parts.back()), false, set_text,
                                  TableLockMode::kShareUpdateExclusive);
}

bool is_trigger_command(const PgQuery__AlterTableCmd& command) {
  return command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig ||
         (command.subtype >= PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrig &&
          command.subtype <= PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigUser);
}

Status set_triggers_enabled(const DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command) {
  const bool includes_foreign_keys = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll ||
                                     command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll;
  const bool enables = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig ||
                       command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll ||
                       command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigUser;
  SIDEDB_ASSIGN(Table definition, context.copy_table(table));
  const std::string_view name = command.name;
  if (!name.empty() && std::ranges::count(definition.triggers, name, &Trigger::name) == 0)
    return make_missing_trigger_error(definition, name);
  for (Trigger& trigger : definition.triggers) {
    if (name.empty() || trigger.name == name) trigger.is_enabled = enables;
  }
  if (includes_foreign_keys) {
    const bool has_foreign_keys = !definition.foreign_keys.empty() || !definition.referencing_tables.empty();
    if (has_foreign_keys && !get_authorization(context.get_session()).get_current_roles().is_superuser)
      return Error{ErrorCode::kInsufficientPrivilege,
                   "permission denied: the trigger of a foreign key is a system trigger"};
    definition.has_disabled_foreign_keys = has_foreign_keys && !enables;
    definition.first_enabled_foreign_key = {};
  }
  return context.change_catalog(PutTable{std::move(definition)});
}

bool does_trigger_read_column(const Trigger& trigger, const Column& column) {
  return std::ranges::count(trigger.columns, column.id) > 0 ||
         std::ranges::count(list_field_references(trigger.condition), column.name, &FieldReference::name) > 0;
}

void follow_column_renames(const Table& previous, Table& table) {
  for (Trigger& trigger : table.triggers) {
    const std::vector<FieldReference> references = list_field_references(trigger.condition);
    for (const auto& [name, token] : std::views::reverse(references)) {
      const Column* old_column = previous.find_column(name);
      const auto column =
          std::ranges::find(table.columns, old_column != nullptr ? old_column->id : ColumnId(), &Column::id);
      if (column != table.columns.end() && column->name != name)
        trigger.condition.replace(token.begin, token.end - token.begin, quote_identifier(column->name));
    }
  }
}

}  // namespace sidedb
