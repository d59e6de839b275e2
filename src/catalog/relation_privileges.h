// The privileges that the use of a relation of the catalog needs.
#pragma once

#include "catalog/name_resolution.h"
#include "catalog/privileges.h"

namespace sidedb {

NamedObject describe_object(const Schema& schema);
NamedObject describe_object(const Table& table);
// An index has the owner and the privileges of its table.
NamedObject describe_object(const CatalogRelation& relation);

// For a statement that names relation: USAGE on its schema, and privileges on it.
std::vector<PrivilegeRequirement> list_requirements(const Catalog& catalog, const CatalogRelation& relation,
                                                    PrivilegeSet privileges);

}  // namespace sidedb
