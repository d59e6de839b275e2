#include "catalog/staging_tables.h"

namespace sidedb {

Table make_staging_layout(const Table& definition) {
  Table layout{.name = definition.name,
               .primary_key = definition.primary_key,
               .primary_key_name = definition.primary_key_name,
               .schema_name = "",
               .environment = definition.environment};
  for (const Column& column : definition.columns) {
    layout.columns.push_back({column.id, column.name, column.get_collated_type(), column.is_not_null});
    layout.columns.back().generation_expression = column.generation_expression;
    layout.columns.back().generation_columns = column.generation_columns;
  }
  for (const Index& index : definition.indexes) {
    layout.indexes.push_back({.name = index.name,
                              .columns = index.columns,
                              .predicate = index.predicate,
                              .expression_columns = index.expression_columns});
  }
  return layout;
}

Table assign_staging_maps(const Catalog& catalog, Table layout) {
  uint32_t last_id = catalog.last_staging_map.value;
  layout.is_staging = true;
  layout.id = MapId(++last_id);
  for (Index& index : layout.indexes) index.id = MapId(++last_id);
  return layout;
}

Table adopt_staging_maps(Table definition, const Table& staging) {
  definition.object_id = definition.get_object_id();
  definition.id = staging.id;
  for (size_t i = 0; i < definition.indexes.size(); ++i) {
    Index& index = definition.indexes[i];
    index.object_id = index.get_object_id();
    index.id = staging.indexes[i].id;
  }
  return definition;
}

}  // namespace sidedb
