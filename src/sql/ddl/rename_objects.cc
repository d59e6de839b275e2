// ALTER ... RENAME and COMMENT ON.
#include <algorithm>

#include "sql/access/access_checks.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/materialized_views.h"
#include "sql/ddl/routine_statements.h"
#include "sql/ddl/schema_statements.h"
#include "sql/ddl/table_expressions.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/parser/expression_text.h"

namespace sidedb {
namespace {

// The fields of a table's definition that belong to one index or constraint.
struct Labels {
  std::string& name;
  std::string& comment;
};

Labels get_index_labels(Table& table, std::string_view name) {
  const auto index = std::ranges::find(table.indexes, name, &Index::name);
  return index == table.indexes.end() ? Labels{table.primary_key_name, table.primary_key_index_comment}
                                      : Labels{index->name, index->comment};
}

// The table has the constraint.
Labels get_constraint_labels(Table& table, std::string_view name) {
  for (CheckConstraint& check : table.checks) {
    if (check.name == name) return {check.name, check.comment};
  }
  for (ForeignKey& foreign_key : table.foreign_keys) {
    if (foreign_key.name == name) return {foreign_key.name, foreign_key.comment};
  }
  const auto index = std::ranges::find(table.indexes, name, &Index::name);
  return index == table.indexes.end() ? Labels{table.primary_key_name, table.primary_key_comment}
                                      : Labels{index->name, index->constraint_comment};
}

// Applies edit to a column of a table or view.
Status edit_relation_column(const DdlContext& context, const CatalogRelation& relation, std::string_view name,
                            absl::FunctionRef<void(Column&)> edit) {
  if (!relation.view) {
    SIDEDB_TRY(check_relation_kind(relation, RelationKind::kTable));
    SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(*relation.table, name));
    return context.edit_column(relation.get_object_id(), relation.table->columns[column_index].id, edit);
  }
  View view = *relation.view;
  const auto column = std::ranges::find(view.columns, name, &Column::name);
  if (column == view.columns.end())
    return make_error(ErrorCode::kUndefinedColumn, "column \"{}\" does not exist", name);
  edit(*column);
  return context.change_catalog(PutView{std::move(view)});
}

Status rename_column(const DdlContext& context, const CatalogRelation& relation, std::string_view old_name,
                     std::string_view new_name) {
  SIDEDB_TRY(edit_relation_column(context, relation, old_name, [&](Column& column) { column.name = new_name; }));
  SIDEDB_TRY(check_column_name_unused(relation.get_qualified_name().name,
                                      relation.view ? relation.view->columns : relation.table->columns, new_name));
  if (relation.view) return Ok{};
  SIDEDB_ASSIGN(Table table, context.copy_table(relation.get_object_id()));
  const auto map_name = [&](std::string_view name) { return std::string(name == old_name ? new_name : name); };
  const std::vector<std::string*> expressions = list_column_expressions(table);
  for (std::string* expression : expressions) {
    SIDEDB_ASSIGN(*expression, map_column_names(*expression, map_name));
  }
  return expressions.empty() ? Ok{} : context.change_catalog(PutTable{std::move(table)});
}

Status rename_constraint(const DdlContext& context, const CatalogRelation& relation, std::string_view old_name,
                         const std::string& new_name) {
  SIDEDB_TRY(check_relation_kind(relation, RelationKind::kTable));
  const Table& table = *relation.table;
  if (!has_constraint(table, old_name)) return make_missing_constraint_error(table, old_name);
  const auto is_index = [&](const Index& index) { return index.is_constraint && index.name == old_name; };
  if (table.primary_key_name == old_name || std::ranges::any_of(table.indexes, is_index)) {
    SIDEDB_TRY(context.check_relation_name_unused({table.schema_name, new_name}));
  }
  SIDEDB_TRY(check_constraint_name_unused(table, new_name));
  return context.edit_table(table.get_object_id(), [&](Table& edited) {
    get_constraint_labels(edited, old_name).name = new_name;
    std::ranges::sort(edited.checks, {}, &CheckConstraint::name);
  });
}

Status set_relation_comment(const DdlContext& context, const CatalogRelation& relation, std::string_view comment) {
  if (relation.view) {
    View view = *relation.view;
    view.comment = comment;
    return context.change_catalog(PutView{std::move(view)});
  }
  if (relation.sequence != nullptr) {
    Sequence sequence = *relation.sequence;
    sequence.comment = comment;
    return context.change_catalog(PutSequence{std::move(sequence), SequencePart::kAllButPosition});
  }
  return context.edit_table(relation.table->get_object_id(), [&](Table& table) {
    (relation.kind == RelationKind::kTable ? table.comment
                                           : get_index_labels(table, relation.get_qualified_name().name).comment) =
        comment;
  });
}

Task<Status> set_schema_comment(DdlContext& context, std::string name, std::string comment) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  const CatalogPointer catalog = context.get_catalog();
  const Schema* schema = catalog->find_schema(name);
  if (schema == nullptr) co_return context.make_missing_error({name});
  SIDEDB_CO_TRY(check_owner(context.get_session(), describe_object(*schema)));
  co_return context.change_catalog(PutSchema{{schema->id, std::move(name), std::move(comment)}});
}

// ALTER INDEX also renames other relations, whose names the statements of other sessions use.
Task<Result<CatalogRelation>> lock_renamed_relation(DdlContext& context, const PgQuery__RenameStmt& statement) {
  const bool is_optional = statement.missing_ok != 0;
  if (statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) {
    SIDEDB_CO_ASSIGN(const auto relation, co_await context.lock_existing_relation(
                                              *statement.relation, is_optional, TableLockMode::kShareUpdateExclusive));
    if (!relation || check_relation_kind(relation, RelationKind::kIndex)) co_return relation;
  }
  co_return co_await context.lock_existing_relation(*statement.relation, is_optional);
}

}  // namespace

Task<Status> rename_object(DdlContext& context, const PgQuery__RenameStmt& statement) {
  if (statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA)
    co_return co_await rename_schema(context, statement.subname, statement.newname);
  SIDEDB_CO_ASSIGN(const auto relation, co_await lock_renamed_relation(context, statement));
  if (!relation) co_return Ok{};
  if (statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN)
    co_return rename_column(context, relation, statement.subname, statement.newname);
  const std::optional<RelationKind> kind = find_relation_kind(statement.rename_type);
  if (!kind) co_return rename_constraint(context, relation, statement.subname, statement.newname);
  SIDEDB_CO_TRY(check_altered_object_type(relation, statement.rename_type));
  // ALTER TABLE and ALTER INDEX rename any relation.
  if (kind == RelationKind::kView || kind == RelationKind::kSequence)
    SIDEDB_CO_TRY(check_relation_kind(relation, *kind));
  const QualifiedName old_name = relation.get_qualified_name();
  SIDEDB_CO_TRY(check_may_create_in(context.get_session(), old_name.schema_name));
  const QualifiedName new_name{old_name.schema_name, statement.newname};
  if (!relation.table || relation.kind == RelationKind::kTable)
    co_return co_await set_relation_name(context, relation.get_object_id(), new_name);
  SIDEDB_CO_TRY(context.check_relation_name_unused(new_name));
  co_return context.edit_table(relation.table->get_object_id(),
                               [&](Table& table) { get_index_labels(table, old_name.name).name = new_name.name; });
}

Task<Status> set_comment(DdlContext& context, const PgQuery__CommentStmt& statement) {
  constexpr size_t kMaximumCommentBytes = size_t{64} << 10;
  const std::string_view comment = statement.comment;
  if (comment.size() > kMaximumCommentBytes) {
    co_return make_error(ErrorCode::kProgramLimitExceeded, "a comment has at most {} bytes, not {}",
                         kMaximumCommentBytes, comment.size());
  }
  if (is_user_object_type(statement.objtype)) co_return co_await set_user_object_comment(context, statement);
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER)
    co_return co_await set_trigger_comment(context, statement);
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA)
    co_return co_await set_schema_comment(context, statement.object->string->sval, statement.comment);
  const std::optional<RelationKind> kind = find_relation_kind(statement.objtype);
  const bool is_column = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
  if (!kind && !is_column && statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT) {
    co_return make_unsupported_error("COMMENT ON " + format_object_type(statement.objtype));
  }
  const ParseNodeList name_parts = SIDEDB_NODE_LIST(*statement.object->list, items);
  SIDEDB_CO_ASSIGN(const QualifiedName name,
                   kind ? read_relation_name(name_parts) : read_member_relation_name(name_parts));
  SIDEDB_CO_ASSIGN(const auto relation, co_await context.lock_relation(name, TableLockMode::kShareUpdateExclusive));
  if (!relation) co_return context.make_missing_error(name);
  const std::string_view member_name = get_string(*name_parts.back());
  if (is_column)
    co_return edit_relation_column(context, relation, member_name, [&](Column& column) { column.comment = comment; });
  SIDEDB_CO_TRY(check_relation_kind(relation, kind.value_or(RelationKind::kTable)));
  SIDEDB_CO_TRY(check_materialized_view_type(relation, statement.objtype));
  if (kind) co_return set_relation_comment(context, relation, comment);
  if (!has_constraint(*relation.table, member_name))
    co_return make_missing_constraint_error(*relation.table, member_name);
  co_return context.edit_table(relation.get_object_id(),
                               [&](Table& table) { get_constraint_labels(table, member_name).comment = comment; });
}

}  // namespace sidedb
