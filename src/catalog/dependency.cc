#include "catalog/dependency.h"

#include <algorithm>

#include "catalog/user_object_lookup.h"

namespace sidedb {

std::optional<Dependency> find_dependency(const Catalog& catalog, uint32_t oid) {
  using enum DependencyKind;
  if (oid < kFirstUserOid) return std::nullopt;
  if (const UserObjectPointer object = find_user_object(catalog, oid))
    return Dependency{object->is_type() ? kType : kFunction, {object->schema_name, object->name}};
  const ObjectId id((oid - kFirstUserOid) / kOidsPerObject);
  if (const CatalogRelation relation = find_relation(catalog, id)) {
    QualifiedName name = relation.get_qualified_name();
    if (relation.table && oid == compute_oid(id, OidKind::kPrimaryKeyIndex))
      name.name = relation.table->primary_key_name;
    return Dependency{oid == compute_oid(id, OidKind::kRowType) ? kRowType : kRelation, std::move(name)};
  }
  for (const Schema& schema : catalog.schemas) {
    if (schema.id == id) return Dependency{kSchema, {"", schema.name}};
  }
  for (const auto& [map, table] : catalog.tables) {
    const auto index = std::ranges::find(table->indexes, id, &Index::get_object_id);
    if (index != table->indexes.end()) return Dependency{kRelation, {table->schema_name, index->name}};
  }
  return std::nullopt;
}

}  // namespace sidedb
