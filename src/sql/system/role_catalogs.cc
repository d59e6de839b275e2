#include "sql/system/role_catalogs.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "catalog/databases.h"
#include "catalog/relation_privileges.h"
#include "types/array.h"

namespace sidedb {
namespace {

constexpr uint32_t kPgDatabaseOid = 1262;
constexpr uint32_t kPgDefaultAclOid = 826;

const AccessControl& get_access(const SystemCatalog& catalog) { return *catalog.get_catalog().access; }

std::string format_grant_role(const AccessControl& access, RoleId role) {
  std::string name = role == kPublicRole ? "" : get_role_name(access, role);
  const auto is_plain = [](char character) { return absl::ascii_isalnum(character) || character == '_'; };
  if (std::ranges::all_of(name, is_plain)) return name;
  return '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

// An array of aclitem, with the grantor's own item first.
Value format_grants(const AccessControl& access, const Grants& grants, RoleId grantor) {
  std::vector<std::pair<RoleId, PrivilegeSet>> items(grants.begin(), grants.end());
  std::ranges::stable_partition(items, [&](const auto& item) { return item.first == grantor; });
  ArrayBuilder builder;
  for (const auto& [grantee, privileges] : items) {
    const std::string item = fmt::format("{}={}/{}", format_grant_role(access, grantee),
                                         format_privilege_letters(privileges), format_grant_role(access, grantor));
    builder.append_cell({.kind = CellKind::kBytes, .bytes = item});
  }
  return *builder.build_array();
}

// NULL if there are none.
Value format_setting_values(const SettingValues& values) {
  if (values.empty()) return {};
  ArrayBuilder builder;
  for (const auto& [name, value] : values) {
    const std::string item = fmt::format("{}={}", name, value);
    builder.append_cell({.kind = CellKind::kBytes, .bytes = item});
  }
  return *builder.build_array();
}

void generate_role_settings(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const auto& [id, options] : get_access(catalog).login_options) {
    if (!options.settings.empty()) add_row({0, id.value, format_setting_values(options.settings)});
    if (!options.database_settings.empty())
      add_row({compute_database_oid(ObjectId()), id.value, format_setting_values(options.database_settings)});
    for (const auto& [database, values] : options.created_database_settings)
      add_row({compute_database_oid(database), id.value, format_setting_values(values)});
  }
}

constexpr std::string_view kRoleColumns = R"(
    rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool, rolcanlogin bool,
    rolreplication bool, rolconnlimit int4, rolpassword text ********, rolvaliduntil timestamptz NULL,
    rolbypassrls bool, rolconfig _text, oid oid)";

void generate_roles(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const auto& [id, role] : get_access(catalog).roles) {
    // PostgreSQL's first superuser has every attribute.
    const bool is_first = id == kAdministratorRole;
    const LoginOptions& options = get_login_options(get_access(catalog), id);
    add_row({role.name, role.is_superuser, role.inherits, is_first, is_first, role.can_login, is_first,
             options.connection_limit, is_first, format_setting_values(options.settings), id.value});
  }
}

constexpr std::string_view kMembershipColumns =
    "oid oid, roleid oid, member oid, grantor oid 10, admin_option bool f, inherit_option bool, set_option bool t";

void generate_memberships(const SystemCatalog& catalog, SystemRowSink add_row) {
  uint32_t oid = 0;
  for (const auto& [id, role] : get_access(catalog).roles) {
    for (const auto& [parent, is_inherited] : role.memberships) add_row({++oid, parent.value, id.value, is_inherited});
  }
}

// A row of pg_default_acl.
struct DefaultPrivilegeEntry {
  uint32_t oid = 0;
  uint32_t schema_oid = 0;
  DefaultPrivilegeKey key;
  Grants grants;
};

std::vector<DefaultPrivilegeEntry> list_default_privileges(const SystemCatalog& catalog) {
  const SharedList<Schema>& schemas = catalog.get_catalog().schemas;
  std::vector<DefaultPrivilegeEntry> entries;
  uint32_t oid = 0;
  for (auto [key, grants] : get_access(catalog).default_privileges) {
    const auto schema = std::ranges::find(schemas, key.schema, &Schema::id);
    if (key.database != catalog.get_catalog().database || (key.schema && schema == schemas.end())) continue;
    // An entry for all schemas also lists the privileges that a new object has without one.
    for (const auto& [role, privileges] : key.schema ? Grants() : get_grants({key.creator}, key.kind))
      grants[role] |= privileges;
    entries.push_back({++oid, key.schema ? catalog.find_schema(schema->name)->oid : 0, key, std::move(grants)});
  }
  return entries;
}

void generate_default_privileges(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const auto& [oid, schema_oid, key, grants] : list_default_privileges(catalog)) {
    const char type = "rrSn Tf"[static_cast<size_t>(key.kind)];
    add_row({oid, key.creator.value, schema_oid, type, format_grants(get_access(catalog), grants, key.creator)});
  }
}

constexpr std::string_view kRoleDependencyColumns =
    "dbid oid, classid oid, objid oid, objsubid int4 0, refclassid oid 1260, refobjid oid, deptype char";

// As in PostgreSQL, nothing depends on a built-in role, and an owner is not listed again as a grantee.
void generate_role_dependencies(const SystemCatalog& catalog, SystemRowSink add_row) {
  const AccessControl& access = get_access(catalog);
  const ObjectId database = catalog.get_catalog().database;
  const auto add_object = [&](uint32_t class_oid, uint32_t oid, const ObjectAccess& object) {
    const auto add_dependency = [&](RoleId role, char type) {
      if (role > kLastBuiltInRole)
        add_row({class_oid == kPgDatabaseOid ? 0 : compute_database_oid(database), class_oid, oid, role.value, type});
    };
    add_dependency(object.owner, 'o');
    for (const auto& [grantee, privileges] : object.grants.value_or(Grants())) {
      if (grantee != object.owner) add_dependency(grantee, 'a');
    }
  };
  add_object(kPgDatabaseOid, compute_database_oid(database), get_object_access(access, get_database_object(database)));
  for (const SchemaEntry& schema : catalog.list_schemas()) {
    if (const std::optional<NamedObject> object = find_secured_object(catalog, schema))
      add_object(kPgNamespaceOid, schema.oid, get_object_access(access, object->id));
  }
  for (const RelationEntry& relation : catalog.list_relations()) {
    const std::optional<NamedObject> object = find_secured_object(relation);
    if (object && relation.kind != ClassKind::kIndex)
      add_object(kPgClassOid, relation.oid, get_object_access(access, object->id));
  }
  for (const DefaultPrivilegeEntry& entry : list_default_privileges(catalog))
    add_object(kPgDefaultAclOid, entry.oid, {entry.key.creator, entry.grants});
}

}  // namespace

std::optional<NamedObject> find_secured_object(const RelationEntry& relation) {
  if (relation.table != nullptr) return describe_object(*relation.table);
  if (relation.view != nullptr) return NamedObject{ObjectKind::kView, relation.view->id};
  if (relation.sequence != nullptr) return NamedObject{ObjectKind::kSequence, relation.sequence->get_object_id()};
  return std::nullopt;
}

std::optional<NamedObject> find_secured_object(const SystemCatalog& catalog, const SchemaEntry& schema) {
  const Schema* definition = catalog.get_catalog().find_schema(schema.name);
  return definition == nullptr ? std::nullopt : std::optional(describe_object(*definition));
}

uint32_t get_owner_oid(const SystemCatalog& catalog, const std::optional<NamedObject>& object) {
  return (object ? get_object_access(get_access(catalog), object->id).owner : kAdministratorRole).value;
}

Value make_default_access_list(const SystemCatalog& catalog, ObjectKind kind, RoleId owner) {
  return format_grants(get_access(catalog), get_grants({owner}, kind), owner);
}

Value make_access_list(const SystemCatalog& catalog, const std::optional<NamedObject>& object) {
  if (!object) return {};
  const auto& [owner, grants] = get_object_access(get_access(catalog), object->id);
  return grants ? format_grants(get_access(catalog), *grants, owner) : Value();
}

std::vector<SystemRelation> define_role_catalogs() {
  return {{0, "pg_roles", kRoleColumns, generate_roles},
          {1261, "pg_auth_members", kMembershipColumns, generate_memberships},
          {2964, "pg_db_role_setting", "setdatabase oid, setrole oid, setconfig _text", generate_role_settings},
          {kPgDefaultAclOid, "pg_default_acl",
           "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _aclitem",
           generate_default_privileges},
          {1214, "pg_shdepend", kRoleDependencyColumns, generate_role_dependencies}};
}

}  // namespace sidedb
