#include "sql/ddl/alter_column.h"

#include <algorithm>

#include "sql/binder/assignment_binder.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/object_dropper.h"
#include "sql/ddl/row_validation.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/ddl/storage_hints.h"
#include "sql/ddl/table_building.h"
#include "sql/ddl/table_expressions.h"
#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

// Gives the existing rows the default of a new column. Only a volatile one is stored in each row.
Task<Status> fill_column(DdlContext& context, ObjectId table, ColumnId id) {
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  const Column& column = definition->get_column(id);
  if (column.is_generated()) co_return co_await rewrite_table(context, *definition);
  const CatalogPointer catalog = context.get_catalog();
  RowExpressions expressions(definition);
  BindContext bind_context(*catalog, {}, expressions.get_plan());
  ColumnConversion conversion{id, &expressions};
  SIDEDB_CO_ASSIGN(conversion.value, bind_column_default(bind_context, column));
  if (conversion.value->volatility == Volatility::kVolatile)
    co_return co_await rewrite_table(context, *definition, conversion);
  ExecutionContext execution = expressions.make_context(context.get_session());
  SIDEDB_CO_ASSIGN(const Value value, co_await evaluate_expression(*conversion.value, execution));
  if (value.is_null() && column.is_not_null) co_return co_await validate_not_null(context, table, id);
  CellArena arena;
  const Cell cell = convert_value_to_cell(column.type, value, arena);
  co_return context.edit_column(
      table, id, [&](Column& edited) { edited.absent_value = {cell.kind, cell.integer, std::string(cell.bytes)}; });
}

class ColumnEditor {
 public:
  ColumnEditor(DdlContext& context, std::shared_ptr<const Table> table, size_t column_index)
      : context_(context),
        table_(std::move(table)),
        id_(table_->get_object_id()),
        column_(table_->columns[column_index]) {}

  // expression is null for DROP DEFAULT.
  Status set_default(const ParseNode* expression) const {
    if (is_identity()) return make_column_error(ErrorCode::kSyntaxError, "is an identity column");
    if (column_.is_generated()) return make_column_error(ErrorCode::kSyntaxError, "is a generated column");
    ColumnDefault default_value;
    if (expression != nullptr) {
      SIDEDB_ASSIGN(default_value, build_column_default(context_, column_, *expression));
    }
    SIDEDB_TRY(context_.edit_column(id_, column_.id, [&](Column& column) { column.default_value = default_value; }));
    return resolve_default_objects(context_, id_, column_.id);
  }

  Status drop_expression(bool if_exists) const {
    if (!column_.is_generated()) {
      return context_.fail_unless_skipped(
          make_column_error(ErrorCode::kObjectNotInPrerequisiteState, "is not a stored generated column"), if_exists);
    }
    return context_.edit_column(id_, column_.id, [](Column& column) {
      column.generation_expression.clear();
      column.generation_columns.clear();
    });
  }

  Task<Status> set_not_null() const {
    if (column_.is_not_null) co_return Ok{};
    SIDEDB_CO_TRY(co_await validate_not_null(context_, id_, column_.id));
    co_return context_.edit_column(id_, column_.id, [](Column& column) { column.is_not_null = true; });
  }

  Task<Status> drop_not_null() const {
    if (is_identity()) co_return make_column_error(ErrorCode::kSyntaxError, "is an identity column");
    if (std::ranges::count(table_->primary_key, column_.id, &KeyColumn::column) > 0) {
      co_return make_column_error(ErrorCode::kInvalidTableDefinition, "is in a primary key");
    }
    if (is_in_replica_identity(*table_, column_.id))
      co_return make_column_error(ErrorCode::kInvalidTableDefinition, "is in the index used as replica identity");
    SIDEDB_CO_TRY(context_.edit_column(id_, column_.id, [](Column& column) { column.is_not_null = false; }));
    for (const Index& old_index : table_->indexes) {
      Index index = old_index;
      for (KeyColumn& part : index.columns) part.is_nullable |= part.column == column_.id;
      if (index.columns != old_index.columns) SIDEDB_CO_TRY(co_await build_index(context_, id_, std::move(index)));
    }
    co_return Ok{};
  }

  Status set_hint(const PgQuery__AlterTableCmd& command) const {
    Column changed = column_;
    SIDEDB_TRY(set_column_hint(changed, command));
    return context_.edit_column(id_, column_.id, [&](Column& column) { column.hints = changed.hints; });
  }

  Status add_identity(const PgQuery__Constraint& identity) const {
    SIDEDB_TRY(check_sequence_type(column_.type.id));
    constexpr ErrorCode kCode = ErrorCode::kObjectNotInPrerequisiteState;
    if (!column_.is_not_null) return make_column_error(kCode, "must be declared NOT NULL before identity can be added");
    if (is_identity()) return make_column_error(kCode, "is already an identity column");
    if (column_.default_value.kind != DefaultKind::kNone || column_.is_generated())
      return make_column_error(kCode, "already has a default value");
    return add_column_sequence(context_, id_, column_.id, &identity);
  }

  Task<Status> change_identity(ParseNodeList option_nodes) const {
    if (!is_identity()) co_return make_no_identity_error();
    SIDEDB_CO_ASSIGN(const auto options, SequenceOptions::read(option_nodes, {"generated"}));
    Sequence sequence = context_.get_catalog()->sequences.at(column_.default_value.sequence);
    SIDEDB_CO_TRY(co_await change_sequence(context_, std::move(sequence), options));
    const PgQuery__DefElem* generated = options.find_option("generated");
    if (generated == nullptr) co_return Ok{};
    co_return context_.edit_column(id_, column_.id, [&](Column& column) {
      column.identity = generated->arg->integer->ival == 'a' ? IdentityKind::kAlways : IdentityKind::kByDefault;
    });
  }

  Task<Status> drop_identity(bool if_exists) const {
    if (!is_identity()) co_return context_.fail_unless_skipped(make_no_identity_error(), if_exists);
    SIDEDB_CO_TRY(context_.edit_column(id_, column_.id, [](Column& column) {
      column.identity = IdentityKind::kNone;
      column.default_value = {};
    }));
    ObjectDropper dropper(context_, PG_QUERY__DROP_BEHAVIOR__DROP_RESTRICT);
    std::set sequences{ObjectId(column_.default_value.sequence.value)};
    co_return co_await dropper.drop_relations(std::move(sequences));
  }

 private:
  bool is_identity() const { return column_.identity != IdentityKind::kNone; }

  Error make_column_error(ErrorCode code, std::string_view problem) const {
    return make_error(code, R"(column "{}" of relation "{}" {})", column_.name, table_->name, problem);
  }

  Error make_no_identity_error() const {
    return make_column_error(ErrorCode::kObjectNotInPrerequisiteState, "is not an identity column");
  }

  DdlContext& context_;
  std::shared_ptr<const Table> table_;  // before the subcommand
  ObjectId id_;
  const Column& column_;
};

}  // namespace

Task<Status> add_column(DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command,
                        std::vector<ConstraintDeclaration>& constraints) {
  SIDEDB_CO_ASSIGN(ColumnDeclaration declaration, read_column_declaration(context, *command.def->column_def));
  if (declaration.default_expression != nullptr) {
    SIDEDB_CO_ASSIGN(declaration.column.default_value,
                     build_column_default(context, declaration.column, *declaration.default_expression));
  }
  SIDEDB_CO_ASSIGN(Table definition, context.copy_table(table));
  const bool is_skipped = command.missing_ok != 0 && definition.find_column(declaration.column.name) != nullptr;
  const Result<ColumnId> column = append_column(definition, std::move(declaration.column));
  if (!column) co_return context.fail_unless_skipped(column.get_error(), is_skipped);
  if (declaration.generation_expression != nullptr)
    SIDEDB_CO_TRY(set_generation_expression(context, definition, *column, *declaration.generation_expression));
  SIDEDB_CO_TRY(context.change_catalog(PutTable{std::move(definition)}));
  if (declaration.has_sequence) SIDEDB_CO_TRY(add_column_sequence(context, table, *column, declaration.identity));
  SIDEDB_CO_TRY(resolve_default_objects(context, table, *column));
  std::ranges::move(declaration.constraints, std::back_inserter(constraints));
  co_return co_await fill_column(context, table, *column);
}

Task<Status> alter_column(DdlContext& context, ObjectId table, const PgQuery__AlterTableCmd& command) {
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  SIDEDB_CO_ASSIGN(const size_t column_index, resolve_column_name(*definition, command.name));
  const ColumnEditor editor(context, definition, column_index);
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      co_return editor.set_default(command.def);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      co_return editor.drop_expression(command.missing_ok != 0);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      co_return co_await editor.set_not_null();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      co_return co_await editor.drop_not_null();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      co_return editor.add_identity(*command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
      co_return co_await editor.change_identity(SIDEDB_NODE_LIST(*command.def->list, items));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
      co_return co_await editor.drop_identity(command.missing_ok != 0);
    default:
      co_return editor.set_hint(command);
  }
}

}  // namespace sidedb
