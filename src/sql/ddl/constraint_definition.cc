#include "sql/ddl/constraint_definition.h"

#include <absl/strings/str_join.h>
#include <algorithm>

#include "sql/access/access_checks.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/row_validation.h"
#include "sql/ddl/storage_hints.h"
#include "sql/ddl/table_building.h"
#include "sql/parser/expression_text.h"
#include "sql/system/object_literals.h"
#include "sql/system/system_catalog.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

using NameKind = DdlContext::NameKind;

// PostgreSQL's limit.
constexpr size_t kMaximumKeyColumns = 32;

Status check_key_size(size_t column_count) {
  if (column_count <= kMaximumKeyColumns) return Ok{};
  return make_error(ErrorCode::kTooManyColumns, "cannot use more than {} columns in an index", kMaximumKeyColumns);
}

Result<std::vector<ColumnId>> resolve_key_columns(const Table& table, const ConstraintDeclaration& declaration) {
  const PgQuery__Constraint& node = *declaration.node;
  SIDEDB_TRY(
      check_supported_fields(node.base, {"contype", "conname", "keys", "nulls_not_distinct", "options", "including"}));
  if (declaration.is_primary_key() && node.n_including > 0) return make_unsupported_error("INCLUDE in a primary key");
  if (declaration.is_deferrable) return make_unsupported_error("a DEFERRABLE unique or primary key");
  std::vector<ColumnId> columns;
  for (const std::string_view name : declaration.column_names) {
    SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table, name));
    if (std::ranges::count(declaration.column_names, name) > 1) {
      return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" appears twice in {} constraint", name,
                        declaration.is_primary_key() ? "primary key" : "unique");
    }
    columns.push_back(table.columns[column_index].id);
  }
  return columns;
}

Task<Status> add_primary_key(DdlContext& context, ObjectId table, const ConstraintDeclaration& declaration) {
  SIDEDB_CO_ASSIGN(Table definition, context.copy_table(table));
  SIDEDB_CO_TRY(set_primary_key(context, definition, declaration));
  co_return co_await rewrite_table(context, std::move(definition));
}

Task<Status> add_unique_constraint(DdlContext& context, ObjectId table, const ConstraintDeclaration& declaration) {
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  Index index{.name = std::string(declaration.name),
              .is_unique = true,
              .is_constraint = true,
              .are_nulls_distinct = declaration.node->nulls_not_distinct == 0};
  SIDEDB_CO_ASSIGN(const std::vector<ColumnId> columns, resolve_key_columns(*definition, declaration));
  for (const ColumnId column : columns)
    SIDEDB_CO_TRY(append_key_column(index.columns, definition->get_column(column), false));
  for (const ParseNode* name : SIDEDB_NODE_LIST(*declaration.node, including))
    SIDEDB_CO_TRY(append_included_column(*definition, get_string(*name), index));
  SIDEDB_CO_TRY(set_storage_options(index.hints, SIDEDB_NODE_LIST(*declaration.node, options)));
  SIDEDB_CO_TRY(assign_index_name(context, *definition, index));
  co_return co_await build_index(context, table, std::move(index));
}

// ADD UNIQUE USING INDEX.
Status convert_index_to_constraint(DdlContext& context, ObjectId table, const ConstraintDeclaration& declaration) {
  if (declaration.is_primary_key()) return make_unsupported_error("PRIMARY KEY USING INDEX");
  SIDEDB_TRY(check_supported_fields(declaration.node->base, {"contype", "conname", "indexname"}));
  SIDEDB_ASSIGN(Table definition, context.copy_table(table));
  const std::string_view index_name = declaration.node->indexname;
  const auto index = std::ranges::find(definition.indexes, index_name, &Index::name);
  if (index == definition.indexes.end()) return context.make_missing_error({"", std::string(index_name)}, "index");
  if (!index->is_unique) return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a unique index", index_name);
  if (!index->is_plain())
    return make_error(ErrorCode::kWrongObjectType, "index \"{}\" is partial or contains expressions", index_name);
  if (std::ranges::any_of(index->columns, [](const auto& part) { return part.is_descending || part.is_null_smallest; }))
    return make_error(ErrorCode::kWrongObjectType, "index \"{}\" does not have default sorting behavior", index_name);
  if (index->is_constraint) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "index \"{}\" is already associated with a constraint",
                      index_name);
  }
  if (!declaration.name.empty() && declaration.name != index_name) {
    index->name = declaration.name;
    SIDEDB_TRY(context.check_relation_name_unused({definition.schema_name, index->name}));
  }
  SIDEDB_TRY(check_constraint_name_unused(definition, index->name));
  index->is_constraint = true;
  return context.change_catalog(PutTable{std::move(definition)});
}

Result<CheckConstraint> build_check(const DdlContext& context, ObjectId table,
                                    const ConstraintDeclaration& declaration) {
  const PgQuery__Constraint& node = *declaration.node;
  const CatalogPointer catalog = context.get_catalog();
  SIDEDB_ASSIGN(const auto definition, context.get_table(table));
  RowExpressions expressions(definition);
  SIDEDB_ASSIGN(const auto condition,
                expressions.bind_check(*catalog, *node.raw_expr, context.get_bind_options(DefinitionKind::kNew)));
  if (!expressions.get_plan().sequences.empty()) return make_unsupported_error("a sequence function in CHECK");
  CheckConstraint check{.name = std::string(declaration.name),
                        .is_validated = node.skip_validation == 0,
                        .is_no_inherit = node.is_no_inherit != 0};
  SIDEDB_ASSIGN(const std::string text, format_expression(*node.raw_expr));
  SIDEDB_ASSIGN(check.expression, map_column_names(text, [](std::string_view name) { return std::string(name); }));
  SIDEDB_ASSIGN(check.expression, qualify_names_with_oids(context.get_session(), *definition, check.expression));
  RowExpressions stored_expressions(definition);  // its plan owns the routines that stored_condition calls
  SIDEDB_ASSIGN(const auto stored_condition, stored_expressions.bind_check(*catalog, check));
  SIDEDB_TRY(check_independent_of_time_zone(*condition, *stored_condition));
  SIDEDB_ASSIGN(check.expression, replace_names_by_oids(context.get_session(), *definition, check.expression));
  auto slots = expressions.get_reference().column_slots;
  std::ranges::sort(slots, {}, &ColumnSlot::slot);  // in the order of their first use, as in pg_constraint.conkey
  for (const ColumnSlot& slot : slots) check.columns.push_back(definition->columns[slot.column_index].id);
  if (check.name.empty()) {
    check.name = context.generate_name(*definition, std::span(check.columns).first(check.columns.size() == 1 ? 1 : 0),
                                       "check", NameKind::kConstraint);
  }
  return check;
}

Task<Status> add_check(DdlContext& context, ObjectId table, const ConstraintDeclaration& declaration) {
  SIDEDB_CO_ASSIGN(const CheckConstraint check, build_check(context, table, declaration));
  SIDEDB_CO_TRY(add_check_definition(context, table, check));
  if (!check.is_validated) co_return Ok{};
  co_return co_await validate_check(context, table, check);
}

int get_constraint_rank(const ConstraintDeclaration& declaration) {
  if (declaration.is_primary_key()) return 0;
  if (declaration.node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) return 1;
  return declaration.is_key() ? 2 : 3;
}

}  // namespace

ConstraintDeclaration read_table_constraint(const PgQuery__Constraint& constraint) {
  ConstraintDeclaration declaration{
      &constraint, {}, constraint.conname, constraint.deferrable != 0, constraint.initdeferred != 0};
  for (const ParseNode* name :
       declaration.is_key() ? SIDEDB_NODE_LIST(constraint, keys) : SIDEDB_NODE_LIST(constraint, fk_attrs)) {
    declaration.column_names.push_back(get_string(*name));
  }
  return declaration;
}

void sort_constraints(std::vector<ConstraintDeclaration>& declarations) {
  std::ranges::stable_sort(declarations, {}, get_constraint_rank);
}

std::vector<ConstraintDeclaration> merge_repeated_keys(std::vector<ConstraintDeclaration> declarations) {
  std::vector<ConstraintDeclaration> result;
  for (ConstraintDeclaration& declaration : declarations) {
    const auto earlier = std::ranges::find_if(result, [&](const ConstraintDeclaration& other) {
      return other.is_key() && other.column_names == declaration.column_names &&
             other.node->nulls_not_distinct == declaration.node->nulls_not_distinct &&
             other.is_deferrable == declaration.is_deferrable;
    });
    if (!declaration.is_key() || declaration.is_primary_key() || earlier == result.end()) {
      result.push_back(std::move(declaration));
    } else if (earlier->name.empty()) {
      earlier->name = declaration.name;
    }
  }
  return result;
}

Task<Status> add_constraint(DdlContext& context, ObjectId table, const ConstraintDeclaration& declaration) {
  if (*declaration.node->indexname != '\0') co_return convert_index_to_constraint(context, table, declaration);
  switch (declaration.node->contype) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
      co_return co_await add_primary_key(context, table, declaration);
    case PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE:
      co_return co_await add_unique_constraint(context, table, declaration);
    case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
      co_return co_await add_check(context, table, declaration);
    case PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN:
      co_return co_await add_foreign_key(context, table, declaration);
    default:
      co_return make_unsupported_error("EXCLUDE");
  }
}

Status add_check_definition(DdlContext& context, ObjectId table, CheckConstraint check) {
  SIDEDB_ASSIGN(const auto old_definition, context.get_table(table));
  SIDEDB_TRY(check_constraint_name_unused(*old_definition, check.name));
  check.id = ObjectId(context.allocate_ids());
  return context.edit_table(table, [&](Table& definition) {
    definition.checks.insert(std::ranges::lower_bound(definition.checks, check.name, {}, &CheckConstraint::name),
                             check);
  });
}

Status set_primary_key(const DdlContext& context, Table& table, std::span<const ColumnId> columns,
                       std::string_view name) {
  if (!table.primary_key.empty()) {
    return make_error(ErrorCode::kInvalidTableDefinition, "multiple primary keys for table \"{}\" are not allowed",
                      table.name);
  }
  table.primary_key_name =
      name.empty() ? context.generate_name(table, "", "pkey", NameKind::kKeyConstraint) : std::string(name);
  if (name == table.name) return make_error(ErrorCode::kDuplicateTable, "relation \"{}\" already exists", name);
  SIDEDB_TRY(context.check_relation_name_unused({table.schema_name, table.primary_key_name}));
  SIDEDB_TRY(check_constraint_name_unused(table, table.primary_key_name));
  for (Index& index : table.indexes) index.is_older_than_primary_key = true;
  for (const ColumnId id : columns) {
    Column& column = table.columns[table.get_column_index(id)];
    column.is_not_null = true;
    SIDEDB_TRY(append_key_column(table.primary_key, column, false));
  }
  return Ok{};
}

Status set_primary_key(const DdlContext& context, Table& table, const ConstraintDeclaration& declaration) {
  SIDEDB_ASSIGN(const std::vector<ColumnId> columns, resolve_key_columns(table, declaration));
  SIDEDB_TRY(set_storage_options(table.primary_key_hints, SIDEDB_NODE_LIST(*declaration.node, options)));
  return set_primary_key(context, table, columns, declaration.name);
}

Status assign_index_name(const DdlContext& context, const Table& table, Index& index) {
  if (index.name.empty()) {
    index.name = context.generate_name(
        table, absl::StrJoin(list_index_column_names(table, index.columns, index.included_columns), "_"),
        index.is_constraint ? "key" : "idx", index.is_constraint ? NameKind::kKeyConstraint : NameKind::kRelation);
  }
  SIDEDB_TRY(context.check_relation_name_unused({table.schema_name, index.name}));
  return index.is_constraint ? check_constraint_name_unused(table, index.name) : Ok{};
}

Status append_included_column(const Table& table, std::string_view name, Index& index) {
  SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table, name));
  index.included_columns.push_back(table.columns[column_index].id);
  return check_key_size(index.columns.size() + index.included_columns.size());
}

Status check_key_type(TypeId type) {
  if (is_key_type(type)) return Ok{};
  return make_unsupported_error(fmt::format("a key or index on type {}", format_type_name(type)));
}

Status append_key_column(std::vector<KeyColumn>& key, const Column& column, bool is_descending) {
  SIDEDB_TRY(check_key_type(column.type.id));
  key.push_back({column.id, !column.is_not_null, is_descending});
  return check_key_size(key.size());
}

}  // namespace sidedb
