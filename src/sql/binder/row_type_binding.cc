#include "sql/binder/row_type_binding.h"

#include <algorithm>

#include "sql/functions/function_records.h"

namespace sidedb {
namespace {

// The columns that a query knows of a row type whose current ones are columns. Each has its name in the query, and its
// index in columns unless it has been dropped.
struct KnownColumn {
  std::string name;
  std::optional<size_t> index;
};

std::vector<KnownColumn> list_known_columns(const NameScope& scope, const CatalogRelation& relation,
                                            std::span<const ResultColumn> columns) {
  std::vector<KnownColumn> known_columns;
  if (const View* view = scope.get_root().view; view != nullptr && relation) {
    for (const ViewRelation& binding : view->relations) {
      if (!binding.written_name.empty() || binding.object_id != relation.get_object_id()) continue;
      for (const ViewColumn& column : binding.columns) {
        const auto current = std::ranges::find(columns, column.id.value, &ResultColumn::column_number);
        known_columns.push_back(current == columns.end() ? KnownColumn()
                                                         : KnownColumn{column.name, current - columns.begin()});
      }
      return known_columns;
    }
  }
  for (size_t i = 0; i < columns.size(); ++i) known_columns.push_back({columns[i].name, i});
  return known_columns;
}

}  // namespace

std::vector<Target> expose_function_columns(BindContext& context, const NameScope& scope, const Expression& call,
                                            const std::vector<Target>& columns, RowTypeUse& use) {
  const size_t first_index = use.columns.size();
  for (const Target& column : columns) use.columns.push_back({column.name, column.expression});
  const CatalogRelation relation = find_row_type_relation(context.get_catalog(), call.type);
  const std::vector<ResultColumn> definitions = list_named_columns(call);
  if (!relation || definitions.empty()) return columns;
  std::vector<Target> known_columns;
  for (const auto& [name, index] : list_known_columns(scope, relation, definitions))
    known_columns.push_back(
        {name, index ? use.columns[first_index + *index].value : make_constant({TypeId::kText}, {})});
  if (std::vector<RelationUse>* uses = scope.get_root().relation_uses)
    uses->push_back({.relation = relation, .first_slot = columns.front().expression->index});
  return known_columns;
}

Result<std::vector<Target>> bind_record_fields(BindContext& context, const NameScope& scope,
                                               const ExpressionPointer& record, const ParseNode& indirection) {
  const Catalog& catalog = context.get_catalog();
  context.add_row_type(record->type);
  const CatalogRelation relation = find_row_type_relation(catalog, record->type);
  SIDEDB_ASSIGN(const std::vector<ResultColumn> columns, list_record_columns(catalog, record->type));
  const ParseNode& selector = *indirection.a_indirection->indirection[0];
  const bool is_star = selector.node_case == PG_QUERY__NODE__NODE_A_STAR;
  const NameScope& root = scope.get_root();
  RowTypeUse use{&indirection};
  std::vector<Target> fields;
  for (const auto& [name, index] : list_known_columns(scope, relation, columns)) {
    if (!index || (!is_star && (name != get_string(selector) || !fields.empty()))) continue;
    SIDEDB_ASSIGN(ExpressionPointer field, select_record_field(catalog, record, columns[*index].name));
    fields.push_back({name, std::move(field)});
    use.columns.push_back({columns[*index].name, nullptr, name});
    if (relation && root.relation_uses != nullptr)
      root.relation_uses->push_back({.relation = relation, .field_index = index});
  }
  if (fields.empty() && !is_star) {
    return make_error(ErrorCode::kUndefinedColumn, "could not identify column \"{}\" in record data type",
                      get_string(selector));
  }
  use.has_added_column = is_star && fields.size() < columns.size();
  use.is_whole_row = indirection.a_indirection->arg->node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
                     record->kind == ExpressionKind::kCall;
  if (root.row_type_uses != nullptr) root.row_type_uses->push_back(std::move(use));
  return fields;
}

}  // namespace sidedb
