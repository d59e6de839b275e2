// The statements that change roles, owners and privileges. Like other DDL, they are part of the open transaction.
#pragma once

#include "sql/access/access_checks.h"
#include "sql/ddl/ddl_context.h"

namespace sidedb {

Task<Status> create_role(DdlContext& context, const PgQuery__CreateRoleStmt& statement);
Task<Status> alter_role(DdlContext& context, const PgQuery__AlterRoleStmt& statement);
Task<Status> rename_role(DdlContext& context, const PgQuery__RenameStmt& statement);
Task<Status> drop_roles(DdlContext& context, const PgQuery__DropRoleStmt& statement);
Task<Status> alter_role_defaults(DdlContext& context, const PgQuery__AlterRoleSetStmt& statement);
Task<Status> alter_database_defaults(DdlContext& context, const PgQuery__AlterDatabaseSetStmt& statement);
Task<Status> alter_database(DdlContext& context, const PgQuery__AlterDatabaseStmt& statement);
// GRANT and REVOKE of roles, and of privileges.
Task<Status> change_memberships(DdlContext& context, const PgQuery__GrantRoleStmt& statement);
Task<Status> change_privileges(DdlContext& context, const PgQuery__GrantStmt& statement);
Task<Status> change_default_privileges(DdlContext& context, const PgQuery__AlterDefaultPrivilegesStmt& statement);
Task<Status> change_schema_owner(DdlContext& context, const PgQuery__AlterOwnerStmt& statement);
Task<Status> reassign_owned(DdlContext& context, const PgQuery__ReassignOwnedStmt& statement);
Task<Status> drop_owned(DdlContext& context, const PgQuery__DropOwnedStmt& statement);

// ---- For other DDL. The schema lock is held. ----

// kUndefinedObject for PUBLIC too.
Result<RoleId> resolve_role(const DdlContext& context, const PgQuery__RoleSpec& role);
Result<std::vector<RoleId>> resolve_roles(const DdlContext& context, ParseNodeList role_nodes);
// Fails for a built-in role.
Status check_role_is_changeable(const AccessControl& access, RoleId role);
Result<int32_t> parse_connection_limit(std::string_view text);
// kPublicRole stands for the database. The current user is a superuser.
Status set_connection_limit(const DdlContext& context, RoleId role, int32_t limit);
// The current user owns relation.
Status change_relation_owner(const DdlContext& context, const CatalogRelation& relation,
                             const PgQuery__RoleSpec& new_owner);
// The same for objects of one schema.
Status change_owner_in_schema(const DdlContext& context, std::vector<ObjectId> objects, std::string_view schema_name,
                              RoleId owner);
// Checks that the current user may create schemas, and may give one to owner.
Status check_may_create_schema(const DdlContext& context, RoleId owner);
// The owner and the default privileges of the table, view or sequence that change creates. nullopt if it creates none,
// or if the object needs no entry. catalog is the one before change.
std::optional<ChangeAccess> define_new_relation_access(const Catalog& catalog, const CatalogChange& change,
                                                       RoleId creator);
ObjectAccess define_new_object_access(const AccessControl& access, const DefaultPrivilegeKey& key);

// As DdlContext::change_access(), but the commit fails if the current user may no longer make the change by then.
Status change_access_as_current_user(const DdlContext& context, AccessEdit edit, SchemaLockUse lock_use);
// Those that roles have defined or get, in database or else in all.
ChangeAccess remove_default_privileges(const AccessControl& access, std::span<const RoleId> roles,
                                       std::optional<ObjectId> database = std::nullopt);

}  // namespace sidedb
