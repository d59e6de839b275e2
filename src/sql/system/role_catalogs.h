// Roles, owners and grants as pg_catalog presents them.
#pragma once

#include "catalog/privileges.h"
#include "sql/system/system_catalog.h"

namespace sidedb {

// nullopt for a built-in relation or schema, which every role may read. An index yields its table.
std::optional<NamedObject> find_secured_object(const RelationEntry& relation);
std::optional<NamedObject> find_secured_object(const SystemCatalog& catalog, const SchemaEntry& schema);

// The values of columns such as relowner and relacl.
uint32_t get_owner_oid(const SystemCatalog& catalog, const std::optional<NamedObject>& object);
Value make_access_list(const SystemCatalog& catalog, const std::optional<NamedObject>& object);
// As acldefault().
Value make_default_access_list(const SystemCatalog& catalog, ObjectKind kind, RoleId owner);

// pg_roles, pg_auth_members, pg_db_role_setting, pg_default_acl and pg_shdepend.
std::vector<SystemRelation> define_role_catalogs();

}  // namespace sidedb
