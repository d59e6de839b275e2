#include "sql/binder/view_expansion.h"

#include <algorithm>
#include "types/record.h"

#include "catalog/relation_privileges.h"

namespace sidedb {

Status NamedRelation::expose_columns(RelationNames& names, const PgQuery__Alias* alias) const {
  const std::vector<Column>& definitions = relation.view ? relation.view->columns : relation.table->columns;
  if (names.columns.size() != definitions.size()) {
    return make_error(ErrorCode::kInternalError, "the columns of view \"{}\" differ from its definition", written_name);
  }
  for (size_t i = 0; i < definitions.size(); ++i) names.columns[i].name = definitions[i].name;
  std::optional<std::vector<Target>> row_fields;
  if (view_binding != nullptr || (alias != nullptr && alias->n_colnames != 0)) row_fields = names.columns;
  if (view_binding != nullptr) {
    const std::vector<Target> current_columns = std::exchange(names.columns, {});
    for (const ViewColumn& column : view_binding->columns) {
      const auto definition = std::ranges::find(definitions, column.id, &Column::id);
      // A dropped column is not referenced, but column aliases are assigned by position.
      names.columns.push_back(definition == definitions.end() ? Target{"", make_constant({TypeId::kText}, {})}
                                                              : current_columns[definition - definitions.begin()]);
      if (definition != definitions.end()) names.columns.back().name = column.name;
    }
  }
  SIDEDB_TRY(names.apply_alias(alias, written_name.name));
  names.ranges[0].row_fields = std::move(row_fields);
  names.ranges[0].row_type = make_row_type(compute_oid(relation.get_object_id(), OidKind::kRowType));
  names.ranges[0].has_required_column = !relation.view && std::ranges::any_of(definitions, &Column::is_not_null);
  if (alias == nullptr) {
    names.ranges[0].schema_name = (view_binding != nullptr ? written_name : relation.get_qualified_name()).schema_name;
  }
  return Ok{};
}

Result<NamedRelation> resolve_named_relation(BindContext& context, const View* view, const QualifiedName& name) {
  if (view != nullptr) {
    for (const ViewRelation& binding : view->relations) {
      if (binding.written_name != name.name || binding.written_schema_name != name.schema_name) continue;
      const CatalogRelation relation = find_relation(context.get_catalog(), binding.object_id);
      if (!relation) continue;
      context.get_plan().add_privilege_requirement({describe_object(relation), kSelectPrivilege, view->id});
      return NamedRelation{name, relation, &binding};
    }
    return make_error(ErrorCode::kUndefinedTable, R"(relation "{}" of view "{}" does not exist)", name, view->name);
  }
  SIDEDB_ASSIGN(const CatalogRelation relation, context.resolve_relation(name));
  if (relation.kind == RelationKind::kSequence) return make_unsupported_error("a sequence in FROM");
  context.get_plan().add_privilege_requirement({describe_object(relation), kSelectPrivilege});
  if (relation.kind == RelationKind::kTable || relation.view) return NamedRelation{name, relation};
  return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", name);
}

}  // namespace sidedb
