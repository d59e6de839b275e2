// Adds a foreign key.
#include <algorithm>

#include "sql/ddl/constraint_definition.h"
#include "sql/ddl/row_validation.h"

namespace sidedb {
namespace {

Result<std::vector<ColumnId>> resolve_columns(const Table& table, std::span<const std::string_view> names) {
  std::vector<ColumnId> columns;
  for (const std::string_view name : names) {
    SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table, name));
    columns.push_back(table.columns[column_index].id);
  }
  return columns;
}

// Sets referenced_columns and referenced_index.
Status resolve_referenced_key(const Table& parent, const PgQuery__Constraint& node, ForeignKey& foreign_key) {
  if (node.n_pk_attrs == 0) {
    foreign_key.referenced_columns = list_key_columns(parent.primary_key);
    if (!parent.primary_key.empty()) return Ok{};
    return make_error(ErrorCode::kUndefinedObject, "there is no primary key for referenced table \"{}\"", parent.name);
  }
  std::vector<std::string_view> names;
  for (const ParseNode* name : SIDEDB_NODE_LIST(node, pk_attrs)) names.push_back(get_string(*name));
  SIDEDB_ASSIGN(foreign_key.referenced_columns, resolve_columns(parent, names));
  const auto has_columns = [&](const std::vector<KeyColumn>& key) {
    return std::ranges::is_permutation(list_key_columns(key), foreign_key.referenced_columns);
  };
  const bool is_primary_key = has_columns(parent.primary_key);
  for (const Index& index : parent.indexes) {
    if (!index.is_unique || !index.is_plain() || !has_columns(index.columns) ||
        (is_primary_key && !index.is_older_than_primary_key))
      continue;
    foreign_key.referenced_index = index.get_object_id();
    return Ok{};
  }
  if (is_primary_key) return Ok{};
  return make_error(ErrorCode::kInvalidForeignKey,
                    "there is no unique constraint matching given keys for referenced table \"{}\"", parent.name);
}

Result<ForeignKey> build_foreign_key(const DdlContext& context, const Table& child, const Table& parent,
                                     const ConstraintDeclaration& declaration) {
  const PgQuery__Constraint& node = *declaration.node;
  if (node.n_fk_del_set_cols > 0) return make_unsupported_error("a column list in ON DELETE SET NULL or SET DEFAULT");
  ForeignKey foreign_key{.id = ObjectId(context.allocate_ids()),
                         .name = std::string(declaration.name),
                         .referenced_table = parent.get_object_id(),
                         .on_update = static_cast<ReferentialAction>(*node.fk_upd_action),
                         .on_delete = static_cast<ReferentialAction>(*node.fk_del_action),
                         .is_match_full = *node.fk_matchtype == 'f',
                         .is_deferrable = declaration.is_deferrable,
                         .is_initially_deferred = declaration.is_initially_deferred,
                         .is_validated = node.skip_validation == 0};
  SIDEDB_ASSIGN(foreign_key.columns, resolve_columns(child, declaration.column_names));
  if (foreign_key.name.empty())
    foreign_key.name = context.generate_name(child, foreign_key.columns, "fkey", DdlContext::NameKind::kConstraint);
  SIDEDB_TRY(check_constraint_name_unused(child, foreign_key.name));
  SIDEDB_TRY(resolve_referenced_key(parent, node, foreign_key));
  if (foreign_key.columns.size() != foreign_key.referenced_columns.size()) {
    return Error{ErrorCode::kInvalidForeignKey,
                 "number of referencing and referenced columns for foreign key disagree"};
  }
  for (const ColumnId column : foreign_key.columns) {
    if (std::ranges::count(foreign_key.columns, column) > 1)
      return make_unsupported_error("a repeated column in a foreign key");
  }
  SIDEDB_TRY(check_foreign_key_types(child, foreign_key, parent));
  return foreign_key;
}

}  // namespace

Status check_foreign_key_types(const Table& child, const ForeignKey& foreign_key, const Table& parent) {
  const auto assigns_columns = [](ReferentialAction action) {
    return action == ReferentialAction::kSetNull || action == ReferentialAction::kSetDefault;
  };
  if ((foreign_key.on_update == ReferentialAction::kCascade || assigns_columns(foreign_key.on_update) ||
       assigns_columns(foreign_key.on_delete)) &&
      std::ranges::any_of(foreign_key.columns, [&](ColumnId id) { return child.get_column(id).is_generated(); })) {
    return Error{ErrorCode::kSyntaxError, "invalid action for foreign key constraint containing generated column"};
  }
  const auto is_text = [](TypeId type) { return type == TypeId::kText || type == TypeId::kVarchar; };
  for (size_t i = 0; i < foreign_key.columns.size(); ++i) {
    const Column& column = child.get_column(foreign_key.columns[i]);
    const Column& referenced = parent.get_column(foreign_key.referenced_columns[i]);
    const TypeId source = column.type.id;
    const TypeId target = referenced.type.id;
    if (source == target || (is_integer_type(source) && is_integer_type(target)) ||
        (is_text(source) && is_text(target)))
      continue;
    if (is_cast_allowed(source, target, CastContext::kImplicit) ||
        (is_datetime_type(source) && is_datetime_type(target)) || (is_float_type(source) && is_float_type(target))) {
      return make_unsupported_error(
          fmt::format("a foreign key from type {} to type {}", format_type_name(source), format_type_name(target)));
    }
    return Error{ErrorCode::kDatatypeMismatch,
                 fmt::format("foreign key constraint \"{}\" cannot be implemented", foreign_key.name),
                 fmt::format(R"(Key columns "{}" and "{}" are of incompatible types: {} and {}.)", column.name,
                             referenced.name, format_type_name(source), format_type_name(target))};
  }
  return Ok{};
}

Task<Status> add_foreign_key(DdlContext& context, ObjectId table, const ConstraintDeclaration& declaration) {
  SIDEDB_CO_ASSIGN(
      const ObjectId parent,
      co_await context.lock_table(*declaration.node->pktable, TableLockMode::kShareRowExclusive, kReferencesPrivilege));
  SIDEDB_CO_ASSIGN(const auto child_table, context.get_table(table));
  SIDEDB_CO_ASSIGN(const auto parent_table, context.get_table(parent));
  SIDEDB_CO_ASSIGN(const ForeignKey foreign_key, build_foreign_key(context, *child_table, *parent_table, declaration));
  const auto enable_key = [&](Table& definition) {
    if (!definition.enforces_foreign_key(foreign_key)) definition.first_enabled_foreign_key = foreign_key.id;
  };
  SIDEDB_CO_TRY(context.edit_table(table, [&](Table& child) {
    child.foreign_keys.push_back(foreign_key);
    enable_key(child);
  }));
  SIDEDB_CO_TRY(context.edit_table(parent, [&](Table& definition) {
    enable_key(definition);
    if (std::ranges::count(definition.referencing_tables, table) == 0) definition.referencing_tables.push_back(table);
  }));
  if (!foreign_key.is_validated) co_return Ok{};
  co_return co_await validate_foreign_key(context, table, foreign_key.id);
}

}  // namespace sidedb
