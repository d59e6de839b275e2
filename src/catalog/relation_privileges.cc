#include "catalog/relation_privileges.h"

namespace sidedb {

NamedObject describe_object(const Schema& schema) { return {ObjectKind::kSchema, schema.id, schema.name}; }

NamedObject describe_object(const Table& table) { return {ObjectKind::kTable, table.get_object_id(), table.name}; }

NamedObject describe_object(const CatalogRelation& relation) {
  if (relation.table) return describe_object(*relation.table);
  return {relation.view ? ObjectKind::kView : ObjectKind::kSequence, relation.get_object_id(),
          relation.get_qualified_name().name};
}

std::vector<PrivilegeRequirement> list_requirements(const Catalog& catalog, const CatalogRelation& relation,
                                                    PrivilegeSet privileges) {
  std::vector<PrivilegeRequirement> requirements;
  if (const Schema* schema = catalog.find_schema(relation.get_qualified_name().schema_name)) {
    requirements.push_back({describe_object(*schema), kUsagePrivilege});
  }
  if (privileges != 0) requirements.push_back({describe_object(relation), privileges});
  return requirements;
}

}  // namespace sidedb
