// The owners of new objects, OWNER TO, REASSIGN OWNED and DROP OWNED.
#include "catalog/access_change.h"
#include "catalog/user_object_lookup.h"
#include "sql/access/access_statements.h"
#include "sql/ddl/database_statements.h"
#include "sql/ddl/sequence_definition.h"

namespace sidedb {
namespace {

// The new owner takes over the grants of the old one.
ObjectAccess transfer_ownership(ObjectAccess object, RoleId new_owner) {
  const RoleId old_owner = std::exchange(object.owner, new_owner);
  if (!object.grants) return object;
  if (const auto grant = object.grants->extract(old_owner)) (*object.grants)[new_owner] |= grant.mapped();
  return object;
}

Status check_may_act_as(const DdlContext& context, RoleId role) {
  const SessionAuthorization& authorization = get_authorization(context.get_session());
  if (can_set_role(authorization.get_access(), authorization.get_current_roles().role, role)) return Ok{};
  return make_error(ErrorCode::kInsufficientPrivilege, "must be able to SET ROLE \"{}\"",
                    get_role_name(authorization.get_access(), role));
}

// The roles of REASSIGN OWNED or DROP OWNED.
Result<std::vector<RoleId>> resolve_old_owners(const DdlContext& context, ParseNodeList role_nodes) {
  SIDEDB_ASSIGN(std::vector<RoleId> roles, resolve_roles(context, role_nodes));
  for (const RoleId role : roles) {
    if (!get_authorization(context.get_session()).get_current_roles().has_privileges_of(role)) {
      return Error{ErrorCode::kInsufficientPrivilege, "permission denied to reassign or drop objects"};
    }
    if (role <= kLastBuiltInRole) {
      return Error{ErrorCode::kDependentObjectsStillExist, "the objects of a built-in role are required by the system"};
    }
  }
  return roles;
}

// Returns whether one of roles had a grant.
bool remove_grants(Grants& grants, std::span<const RoleId> roles) {
  return std::erase_if(grants, [&](const auto& grant) { return std::ranges::count(roles, grant.first) > 0; }) > 0;
}

Status change_owner(const DdlContext& context, std::vector<ObjectId> objects, RoleId new_owner,
                    const std::vector<RoleId>& revoked_roles = {}) {
  for (const ObjectId id : objects) {
    const UserObjectPointer object = find_user_object(*context.get_catalog(), compute_oid(id));
    if (!object || !object->has_body()) continue;
    UserObject function = *object;
    std::get<UserRoutine>(function.definition).owner = new_owner;
    SIDEDB_TRY(context.change_catalog(PutUserObject{std::move(function)}));
  }
  const SchemaLockUse lock_use = objects.empty() ? SchemaLockUse::kNone : SchemaLockUse::kHeld;
  const auto edit = [objects = std::move(objects), new_owner, revoked_roles](const AccessControl& access) {
    ChangeAccess change{.revoked_roles = revoked_roles};
    std::erase(change.revoked_roles, new_owner);
    for (const ObjectId id : objects) change.objects[id] = transfer_ownership(get_object_access(access, id), new_owner);
    return change;
  };
  return context.change_access(edit, lock_use);
}

}  // namespace

Status change_access_as_current_user(const DdlContext& context, AccessEdit edit, SchemaLockUse lock_use) {
  const SessionAuthorization& authorization = get_authorization(context.get_session());
  const auto checked_edit = [authorizing_role = authorization.get_authorizing_role(),
                             role = authorization.get_current_roles().role,
                             edit = std::move(edit)](const AccessControl& access) {
    if (!can_set_role(access, authorizing_role, role)) return make_denied_change();
    const EffectiveRoles roles = get_effective_roles(access, role);
    ChangeAccess change = edit(access);
    const auto is_owner = [&](const auto& entry) { return roles.has_privileges_of(entry.second.owner); };
    const auto is_creator = [&](const auto& entry) { return roles.has_privileges_of(entry.first.creator); };
    if ((roles.is_superuser || (change.roles.empty() && change.databases.empty())) &&
        std::ranges::all_of(change.objects, is_owner) && std::ranges::all_of(change.default_privileges, is_creator))
      return change;
    return make_denied_change();
  };
  return context.change_access(checked_edit, lock_use);
}

ChangeAccess remove_default_privileges(const AccessControl& access, std::span<const RoleId> roles,
                                       std::optional<ObjectId> database) {
  ChangeAccess change;
  for (auto [key, grants] : access.default_privileges) {
    if (database && key.database != *database) continue;
    if (std::ranges::count(roles, key.creator) > 0) {
      change.default_privileges[key] = {};
    } else if (remove_grants(grants, roles)) {
      change.default_privileges[key] = std::move(grants);
    }
  }
  return change;
}

ObjectAccess define_new_object_access(const AccessControl& access, const DefaultPrivilegeKey& key) {
  ObjectAccess object{key.creator};
  for (const DefaultPrivilegeKey& matching_key : {key, {key.creator, key.kind, std::nullopt, key.database}}) {
    const auto defaults = access.default_privileges.find(matching_key);
    if (defaults == access.default_privileges.end()) continue;
    object.grants = get_grants(object, key.kind);
    for (const auto& [grantee, privileges] : defaults->second) (*object.grants)[grantee] |= privileges;
  }
  return object;
}

std::optional<ChangeAccess> define_new_relation_access(const Catalog& catalog, const CatalogChange& change,
                                                       RoleId creator) {
  const auto define_access = [&](ObjectId id, ObjectKind kind,
                                 std::string_view schema_name) -> std::optional<ChangeAccess> {
    if (find_relation(catalog, id)) return std::nullopt;
    ObjectAccess object = define_new_object_access(
        *catalog.access, {creator, kind, catalog.find_schema(schema_name)->id, catalog.database});
    const bool needs_entry = std::holds_alternative<PutView>(change);
    if (!needs_entry && object.owner == kAdministratorRole && !object.grants) return std::nullopt;
    return ChangeAccess{.objects = {{id, std::move(object)}}};
  };
  if (const auto* put = std::get_if<PutTable>(&change); put != nullptr && !put->table.is_staging) {
    return define_access(put->table.get_object_id(), ObjectKind::kTable, put->table.schema_name);
  }
  if (const auto* put = std::get_if<PutView>(&change)) {
    return define_access(put->view.id, ObjectKind::kTable, put->view.schema_name);
  }
  const auto* put = std::get_if<PutSequence>(&change);
  if (put == nullptr) return std::nullopt;
  if (const auto table = catalog.find_table(put->sequence.owner_table)) {
    creator = get_object_access(*catalog.access, table->get_object_id()).owner;
  }
  return define_access(put->sequence.get_object_id(), ObjectKind::kSequence, put->sequence.schema_name);
}

Status check_may_create_schema(const DdlContext& context, RoleId owner) {
  SIDEDB_TRY(check_database_privilege(context, kCreatePrivilege));
  return check_may_act_as(context, owner);
}

Status change_relation_owner(const DdlContext& context, const CatalogRelation& relation,
                             const PgQuery__RoleSpec& new_owner) {
  SIDEDB_ASSIGN(const RoleId owner, resolve_role(context, new_owner));
  const CatalogPointer catalog = context.get_catalog();
  const AccessControl& access = *catalog->access;
  const NamedObject object = describe_object(relation);
  const bool is_index = relation.table && relation.kind != RelationKind::kTable;
  if (is_index || get_object_access(access, object.id).owner == owner) return Ok{};
  if (relation.sequence != nullptr && relation.sequence->owner_table) {
    return make_error(ErrorCode::kFeatureNotSupported, "cannot change owner of sequence \"{}\"", object.name);
  }

  std::vector objects{object.id};
  if (relation.table) {
    for (const Sequence& sequence : list_owned_sequences(*catalog, *relation.table))
      objects.push_back(sequence.get_object_id());
  }
  return change_owner_in_schema(context, std::move(objects), relation.get_qualified_name().schema_name, owner);
}

Status change_owner_in_schema(const DdlContext& context, std::vector<ObjectId> objects, std::string_view schema_name,
                              RoleId owner) {
  const CatalogPointer catalog = context.get_catalog();
  const AccessControl& access = *catalog->access;
  if (get_object_access(access, objects.front()).owner == owner) return Ok{};
  SIDEDB_TRY(check_may_act_as(context, owner));
  if (!get_authorization(context.get_session()).get_current_roles().is_superuser) {
    SIDEDB_TRY(check_privileges(access, get_effective_roles(access, owner),
                                {describe_object(*catalog->find_schema(schema_name)), kCreatePrivilege}));
  }
  return change_owner(context, std::move(objects), owner);
}

Task<Status> change_schema_owner(DdlContext& context, const PgQuery__AlterOwnerStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  SIDEDB_CO_ASSIGN(const RoleId owner, resolve_role(context, *statement.newowner));
  const CatalogPointer catalog = context.get_catalog();
  const std::string name(get_string(*statement.object));
  const Schema* schema = catalog->find_schema(name);
  if (schema == nullptr) co_return context.make_missing_error({name});
  if (get_object_access(*catalog->access, schema->id).owner == owner) co_return Ok{};
  SIDEDB_CO_TRY(check_owner(context.get_session(), describe_object(*schema)));
  SIDEDB_CO_TRY(check_may_create_schema(context, owner));
  co_return change_owner(context, {schema->id}, owner);
}

Task<Status> reassign_owned(DdlContext& context, const PgQuery__ReassignOwnedStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kExclusive));
  SIDEDB_CO_ASSIGN(const std::vector<RoleId> roles, resolve_old_owners(context, SIDEDB_NODE_LIST(statement, roles)));
  SIDEDB_CO_ASSIGN(const RoleId owner, resolve_role(context, *statement.newrole));
  SIDEDB_CO_TRY(check_may_act_as(context, owner));
  // Without the entries of dropped objects: a dropped view must not get the privileges of the new owner.
  const AccessPointer access = apply_access_change(*context.get_catalog(), {});
  std::vector<ObjectId> objects;
  for (const auto& [id, object] : access->objects) {
    if (std::ranges::count(roles, object.owner) > 0) objects.push_back(id);
  }
  for (const CatalogPointer catalog = context.get_catalog(); const Schema& schema : catalog->schemas) {
    if (std::ranges::binary_search(objects, schema.id) && get_object_access(*access, schema.id).owner != owner)
      SIDEDB_CO_TRY(check_may_create_schema(context, owner));
  }
  co_return change_owner(context, std::move(objects), owner, roles);
}

Task<Status> drop_owned(DdlContext& context, const PgQuery__DropOwnedStmt& statement) {
  SIDEDB_CO_TRY(co_await context.begin_access_change(SchemaLockUse::kNone));
  SIDEDB_CO_ASSIGN(const std::vector<RoleId> roles, resolve_old_owners(context, SIDEDB_NODE_LIST(statement, roles)));
  const auto is_listed = [&](RoleId role) { return std::ranges::count(roles, role) > 0; };
  const EffectiveRoles current_roles = get_authorization(context.get_session()).get_current_roles();
  const auto check_may_revoke = [&](RoleId grantor) -> Status {
    if (current_roles.has_privileges_of(grantor)) return Ok{};
    return make_unsupported_error("DROP OWNED for a role with a privilege that the current role cannot revoke");
  };
  // Without the entries of dropped objects.
  const AccessPointer access = apply_access_change(*context.get_catalog(), {});
  std::vector<ObjectId> objects;
  for (auto [id, object] : access->objects) {
    if (is_listed(object.owner)) {
      Error error = make_unsupported_error("DROP OWNED for a role that owns objects");
      error.hint = "Drop them by name, or run REASSIGN OWNED first.";
      co_return error;
    }
    if (object.grants && remove_grants(*object.grants, roles)) {
      SIDEDB_CO_TRY(check_may_revoke(object.owner));
      objects.push_back(id);
    }
  }
  const ObjectId database = context.get_catalog()->database;
  for (const auto& [key, grants] : remove_default_privileges(*access, roles, database).default_privileges)
    SIDEDB_CO_TRY(check_may_revoke(key.creator));
  const auto revoke_all = [roles, objects, database](const AccessControl& newest) {
    ChangeAccess change = remove_default_privileges(newest, roles, database);
    change.revoked_roles = roles;
    for (const ObjectId id : objects) {
      ObjectAccess object = get_object_access(newest, id);
      if (object.grants && remove_grants(*object.grants, roles)) change.objects[id] = std::move(object);
    }
    return change;
  };
  co_return change_access_as_current_user(context, revoke_all, SchemaLockUse::kNone);
}

}  // namespace sidedb
