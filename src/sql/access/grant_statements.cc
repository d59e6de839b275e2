// GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES. There are no grant options, so only owners grant.
#include <absl/strings/ascii.h>

#include "catalog/databases.h"
#include "catalog/user_object_lookup.h"
#include "sql/access/access_statements.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/system/system_relation.h"

namespace sidedb {
namespace {

Result<ObjectKind> read_object_kind(const PgQuery__GrantStmt& statement) {
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) return ObjectKind::kTable;
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) return ObjectKind::kSequence;
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) return ObjectKind::kSchema;
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE) return ObjectKind::kDatabase;
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE) return ObjectKind::kType;
  if (is_user_object_type(statement.objtype)) return ObjectKind::kFunction;
  return make_unsupported_error("a privilege on a " + format_object_type(statement.objtype));
}

Error make_invalid_privilege_error(std::string_view name, ObjectKind kind) {
  return make_error(ErrorCode::kInvalidGrantOperation, "invalid privilege type {} for {}", absl::AsciiStrToUpper(name),
                    get_object_noun(kind));
}

// A GRANT or REVOKE for one kind of object. It does not refer to the parse tree.
struct GrantEdit {
  std::vector<RoleId> grantees;
  PrivilegeSet privileges = 0;
  bool is_grant = false;

  void apply_to_grants(Grants& grants) const {
    for (const RoleId grantee : grantees) {
      grants[grantee] = is_grant ? grants[grantee] | privileges : grants[grantee] & ~privileges;
      if (grants[grantee] == 0) grants.erase(grantee);
    }
  }
};

// What one statement grants or revokes, and to or from whom.
class GrantEditor {
 public:
  static Result<GrantEditor> create(const DdlContext& context, const PgQuery__GrantStmt& statement) {
    if (statement.grant_option != 0) return make_unsupported_error("GRANT OPTION");
    if (statement.grantor != nullptr) return make_unsupported_error("GRANTED BY");
    GrantEditor editor(statement);
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement, grantees)) {
      const bool is_public = node->role_spec->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC;
      SIDEDB_ASSIGN(editor.grantees_.emplace_back(), is_public ? kPublicRole : resolve_role(context, *node->role_spec));
    }
    return editor;
  }

  Result<GrantEdit> make_edit(ObjectKind kind) const {
    SIDEDB_ASSIGN(const PrivilegeSet privileges, read_privileges(kind));
    return GrantEdit{grantees_, privileges, statement_.is_grant != 0};
  }

 private:
  explicit GrantEditor(const PgQuery__GrantStmt& statement) : statement_(statement) {}

  Result<PrivilegeSet> read_privileges(ObjectKind kind) const {
    PrivilegeSet privileges = statement_.n_privileges == 0 ? get_all_privileges(kind) : 0;
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement_, privileges)) {
      if (node->access_priv->n_cols > 0) return make_unsupported_error("a privilege on a column");
      const std::string_view name = node->access_priv->priv_name;
      const PrivilegeSet privilege = parse_privilege(name);
      if (privilege == 0) return make_error(ErrorCode::kSyntaxError, "unrecognized privilege type \"{}\"", name);
      if ((privilege & get_all_privileges(kind)) == 0) return make_invalid_privilege_error(name, kind);
      privileges |= privilege;
    }
    return privileges;
  }

  const PgQuery__GrantStmt& statement_;
  std::vector<RoleId> grantees_;
};

Result<NamedObject> resolve_schema(const DdlContext& context, const ParseNode& name_node) {
  const std::string name(get_string(name_node));
  if (const Schema* schema = context.get_catalog()->find_schema(name)) return describe_object(*schema);
  return context.make_missing_error({name});
}

// kTable includes views.
void append_schema_relations(const Catalog& catalog, std::string_view schema_name, ObjectKind kind,
                             std::vector<NamedObject>& objects) {
  if (kind == ObjectKind::kSequence) {
    for (const auto& [id, sequence] : catalog.sequences) {
      if (sequence.schema_name == schema_name) objects.push_back({kind, sequence.get_object_id(), sequence.name});
    }
    return;
  }
  for (const auto& [id, table] : catalog.tables) {
    if (table->schema_name == schema_name && !table->is_staging) objects.push_back(describe_object(*table));
  }
  for (const auto& [id, view] : catalog.views) {
    if (view->schema_name == schema_name) objects.push_back({ObjectKind::kView, id, view->name});
  }
}

void append_schema_routines(const Catalog& catalog, std::string_view schema_name, PgQuery__ObjectType type,
                            std::vector<NamedObject>& objects) {
  for (const auto& [id, object] : catalog.user_objects) {
    if (object->schema_name != schema_name || object->get_routine() == nullptr) continue;
    if (type != (object->get_routine()->is_procedure ? PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION
                                                     : PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE))
      objects.push_back(describe_object(*object));
  }
}

Result<NamedObject> resolve_granted_relation(const DdlContext& context, const PgQuery__RangeVar& written_name,
                                             ObjectKind kind) {
  const CatalogPointer catalog = context.get_catalog();
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(written_name));
  const CatalogRelation relation = find_relation(*catalog, name, context.get_search_path());
  if (!relation && may_name_system_catalog(name))
    return make_unsupported_error(fmt::format("a privilege on system catalog \"{}\"", name));
  if (!relation) return context.make_missing_error(name);
  SIDEDB_TRY(check_relation_privileges(context.get_session(), relation, 0));
  if (relation.table) SIDEDB_TRY(check_relation_kind(relation, RelationKind::kTable));
  if (kind == ObjectKind::kSequence) SIDEDB_TRY(check_relation_kind(relation, RelationKind::kSequence));
  return describe_object(relation);
}

Result<std::vector<NamedObject>> list_objects(const DdlContext& context, const PgQuery__GrantStmt& statement) {
  SIDEDB_ASSIGN(const ObjectKind kind, read_object_kind(statement));
  std::vector<NamedObject> objects;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, objects)) {
    if (statement.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA) {
      SIDEDB_ASSIGN(const NamedObject schema, resolve_schema(context, *node));
      if (kind != ObjectKind::kFunction) append_schema_relations(*context.get_catalog(), schema.name, kind, objects);
      if (kind == ObjectKind::kFunction)
        append_schema_routines(*context.get_catalog(), schema.name, statement.objtype, objects);
    } else if (kind == ObjectKind::kType || kind == ObjectKind::kFunction) {
      SIDEDB_ASSIGN(const UserObjectPointer object, resolve_user_object(context, statement.objtype, *node));
      objects.push_back(describe_object(*object));
    } else if (kind == ObjectKind::kDatabase) {
      SIDEDB_ASSIGN(const ObjectId database, resolve_database(*context.get_catalog()->access, get_string(*node)));
      objects.push_back(describe_database(database, get_string(*node)));
    } else {
      SIDEDB_ASSIGN(objects.emplace_back(), kind == ObjectKind::kSchema
                                                ? resolve_schema(context, *node)
                                                : resolve_granted_relation(context, *node->range_var, kind));
    }
  }
  return objects;
}

// Returns false, after a warning, if the current user has a privilege on object but does not own it.
Result<bool> check_may_grant(const DdlContext& context, const PgQuery__GrantStmt& statement,
                             const NamedObject& object) {
  const SessionState& session = context.get_session();
  if (check_owner(session, object)) return true;
  if (!get_authorization(session).has_any_privilege(object.kind, object.id, get_all_privileges(object.kind))) {
    return make_permission_error(object);
  }
  session.connection.send_notice(
      Severity::kWarning,
      statement.is_grant != 0
          ? make_error(ErrorCode::kPrivilegeNotGranted, "no privileges were granted for \"{}\"", object.name)
          : make_error(ErrorCode::kPrivilegeNotRevoked, "no privileges could be revoked for \"{}\"", object.name));
  return false;
}

// The keys that FOR ROLE and IN SCHEMA select.
Result<std::vector<DefaultPrivilegeKey>> list_default_keys(const DdlContext& context, ParseNodeList options,
                                                           ObjectKind kind) {
  const EffectiveRoles current_roles = get_authorization(context.get_session()).get_current_roles();
  std::vector<RoleId> creators{current_roles.role};
  std::vector<std::optional<ObjectId>> schemas;
  for (const ParseNode* option : options) {
    const ParseNodeList items = SIDEDB_NODE_LIST(*option->def_elem->arg->list, items);
    if (std::string_view(option->def_elem->defname) == "roles") {
      SIDEDB_ASSIGN(creators, resolve_roles(context, items));
      continue;
    }
    if (kind == ObjectKind::kSchema) {
      return Error{ErrorCode::kInvalidGrantOperation, "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS"};
    }
    for (const ParseNode* item : items) {
      SIDEDB_ASSIGN(const NamedObject schema, resolve_schema(context, *item));
      schemas.emplace_back(schema.id);
    }
  }
  if (schemas.empty()) schemas.emplace_back();
  std::vector<DefaultPrivilegeKey> keys;
  for (const RoleId creator : creators) {
    if (!current_roles.has_privileges_of(creator)) {
      return Error{ErrorCode::kInsufficientPrivilege, "permission denied to change default privileges"};
    }
    for (const std::optional<ObjectId>& schema : schemas)
      keys.push_back({creator, kind, schema, context.get_catalog()->database});
  }
  return keys;
}

// The roles may have been dropped since the statement.
ChangeAccess edit_default_privileges(const AccessControl& access, std::span<const DefaultPrivilegeKey> keys,
                                     const GrantEdit& edit) {
  ChangeAccess change;
  for (const DefaultPrivilegeKey& key : keys) {
    if (!access.roles.contains(key.creator)) continue;
    const auto previous = access.default_privileges.find(key);
    Grants grants = previous == access.default_privileges.end() ? Grants() : previous->second;
    edit.apply_to_grants(grants);
    std::erase_if(grants,
                  [&](const auto& grant) { return grant.first != kPublicRole && !access.roles.contains(grant.first); });
    if (!key.schema) grants.erase(key.creator);
    change.default_privileges[key] = std::move(grants);
  }
  return change;
}

}  // namespace

Task<Status> change_privileges(DdlContext& context, const PgQuery__GrantStmt& statement) {
  const SchemaLockUse lock_use = statement.is_grant != 0 ? SchemaLockUse::kHeld : SchemaLockUse::kNone;
  SIDEDB_CO_TRY(co_await context.begin_access_change(lock_use));
  SIDEDB_CO_ASSIGN(const std::vector<NamedObject> objects, list_objects(context, statement));
  SIDEDB_CO_ASSIGN(const GrantEditor editor, GrantEditor::create(context, statement));
  std::map<ObjectId, ObjectKind> kinds;
  std::map<ObjectKind, GrantEdit> edits;
  for (const NamedObject& object : objects) {
    SIDEDB_CO_ASSIGN(const GrantEdit edit, editor.make_edit(object.kind));
    SIDEDB_CO_ASSIGN(const bool may_grant, check_may_grant(context, statement, object));
    if (!may_grant) continue;
    if (object.kind == ObjectKind::kDatabase && !edit.is_grant && (edit.privileges & kConnectPrivilege) != 0 &&
        std::ranges::count(edit.grantees, kPublicRole) > 0) {
      Error error = make_unsupported_error("revoking CONNECT from PUBLIC");
      error.hint = "Use ALTER ROLE ... NOLOGIN.";
      co_return error;
    }
    if (object.kind == ObjectKind::kType && !edit.is_grant && std::ranges::count(edit.grantees, kPublicRole) > 0)
      co_return make_unsupported_error("revoking USAGE on a type from PUBLIC");
    kinds[object.id] = object.kind;
    edits.try_emplace(object.kind, edit);
  }
  const auto edit_grants = [kinds, edits](const AccessControl& access) {
    ChangeAccess change;
    for (const auto& [id, kind] : kinds) {
      const ObjectAccess& previous = get_object_access(access, id, kind);
      Grants grants = get_grants(previous, kind);
      edits.at(kind).apply_to_grants(grants);
      change.objects[id] = {previous.owner, std::move(grants)};
    }
    return change;
  };
  co_return kinds.empty() ? Ok{} : change_access_as_current_user(context, edit_grants, lock_use);
}

Task<Status> change_default_privileges(DdlContext& context, const PgQuery__AlterDefaultPrivilegesStmt& statement) {
  SIDEDB_CO_ASSIGN(const ObjectKind kind, read_object_kind(*statement.action));
  SIDEDB_CO_TRY(co_await context.begin_access_change(SchemaLockUse::kNone));
  SIDEDB_CO_ASSIGN(const GrantEditor editor, GrantEditor::create(context, *statement.action));
  SIDEDB_CO_ASSIGN(const auto keys, list_default_keys(context, SIDEDB_NODE_LIST(statement, options), kind));
  SIDEDB_CO_ASSIGN(const GrantEdit edit, editor.make_edit(kind));
  for (const DefaultPrivilegeKey& key : keys) {
    if ((kind == ObjectKind::kType || kind == ObjectKind::kFunction) && !key.schema && !edit.is_grant &&
        std::ranges::count(edit.grantees, kPublicRole) > 0)
      co_return make_unsupported_error("revoking a default privilege on types or functions from PUBLIC");
    // Only the entry for all schemas could take away from the creator's own privileges.
    if (!key.schema && !edit.is_grant && std::ranges::count(edit.grantees, key.creator) > 0) {
      co_return make_unsupported_error("revoking a default privilege from the creating role itself");
    }
  }
  co_return change_access_as_current_user(
      context, [keys, edit](const AccessControl& access) { return edit_default_privileges(access, keys, edit); },
      SchemaLockUse::kNone);
}

}  // namespace sidedb
