// Roles, owners and grants. These types are stored in the log: see common/serialization.h before changing them.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/shared_map.h"
#include "common/ids.h"

namespace sidedb {

// The role's OID in pg_roles. It is never reused.
using RoleId = StrongInteger<struct RoleIdTag, uint32_t>;

// Every catalog has these roles, and they cannot be changed. PUBLIC stands for all roles and is not in `roles`.
constexpr RoleId kPublicRole{0};
constexpr RoleId kAdministratorRole{10};
constexpr RoleId kReadAllDataRole{6181};
constexpr RoleId kWriteAllDataRole{6182};
constexpr RoleId kLastBuiltInRole{16383};
// No role has this id, so it has no privileges.
constexpr RoleId kInvalidRole = RoleId::get_maximum();
constexpr std::string_view kAdministratorName = "sidedb";

// The object under which the privileges on a database are stored. Its own id is also that of its first schema.
constexpr ObjectId get_database_object(ObjectId database) {
  return ObjectId(ObjectId::get_maximum().value - database.value);
}

using PrivilegeSet = uint32_t;
constexpr PrivilegeSet kInsertPrivilege = 1 << 0;
constexpr PrivilegeSet kSelectPrivilege = 1 << 1;
constexpr PrivilegeSet kUpdatePrivilege = 1 << 2;
constexpr PrivilegeSet kDeletePrivilege = 1 << 3;
constexpr PrivilegeSet kTruncatePrivilege = 1 << 4;
constexpr PrivilegeSet kReferencesPrivilege = 1 << 5;
constexpr PrivilegeSet kTriggerPrivilege = 1 << 6;
constexpr PrivilegeSet kUsagePrivilege = 1 << 7;
constexpr PrivilegeSet kCreatePrivilege = 1 << 8;
constexpr PrivilegeSet kTemporaryPrivilege = 1 << 9;
constexpr PrivilegeSet kConnectPrivilege = 1 << 10;
constexpr PrivilegeSet kMaintainPrivilege = 1 << 11;
constexpr PrivilegeSet kExecutePrivilege = 1 << 12;

// No value is zero.
using Grants = std::map<RoleId, PrivilegeSet>;

// The kinds of objects that have an owner and privileges.
enum class ObjectKind : uint8_t { kTable, kView, kSequence, kSchema, kDatabase, kType, kFunction };

struct DatabaseRole {
  std::string name;
  bool is_superuser = false;
  bool can_login = false;
  bool inherits = true;           // the default of its new memberships
  std::string password_verifier;  // SCRAM-SHA-256, in PostgreSQL's format; empty if the role has no password
  // The roles that it is a direct member of, and whether it has their privileges without SET ROLE.
  std::map<RoleId, bool> memberships;
};

struct ObjectAccess {
  RoleId owner = kAdministratorRole;
  std::optional<Grants> grants;  // nullopt: the default of get_grants()
};

// Selects the new objects that ALTER DEFAULT PRIVILEGES applies to.
struct DefaultPrivilegeKey {
  RoleId creator;
  ObjectKind kind = ObjectKind::kTable;  // never kView, which counts as kTable
  std::optional<ObjectId> schema;        // nullopt: all schemas
  ObjectId database;

  auto operator<=>(const DefaultPrivilegeKey&) const = default;
};

// Names and values of run-time parameters.
using SettingValues = std::vector<std::pair<std::string, std::string>>;
constexpr int32_t kNoConnectionLimit = -1;

// What applies to the new sessions of a role. Those of kPublicRole apply to all sessions.
struct LoginOptions {
  SettingValues settings;                         // of ALTER ROLE ... SET
  SettingValues database_settings;                // of ALTER ROLE ... IN DATABASE ... SET and ALTER DATABASE ... SET
  int32_t connection_limit = kNoConnectionLimit;  // that of kPublicRole is the default database's
  std::map<ObjectId, SettingValues> created_database_settings;  // as database_settings, which is the default database's

  bool operator==(const LoginOptions&) const = default;
};

// One of CREATE DATABASE. Only a change, or a catalog that an earlier release has stored, has a dropped one.
struct Database {
  ObjectId id;
  bool is_dropped = false;
  int32_t connection_limit = kNoConnectionLimit;
};

struct AccessControl {
  SharedMap<RoleId, DatabaseRole> roles;
  RoleId last_role = kLastBuiltInRole;
  // See has_definer_entries for an object without an entry, and apply_access_change() for dropped objects.
  SharedMap<ObjectId, ObjectAccess> objects;
  std::map<DefaultPrivilegeKey, Grants> default_privileges;  // in addition to the owner's
  // For entries of objects: the last record that revoked a privilege or changed the owner.
  SharedMap<ObjectId, Lsn> revocation_lsns;
  // No removed entry of objects had such a record after this one. Earlier releases stored neither field, so it is
  // unknown until the next term starts.
  Lsn forgotten_revocation_lsn = Lsn::get_maximum();
  std::map<RoleId, Lsn> role_revocation_lsns;    // the last record that had the role in ChangeAccess::revoked_roles
  std::map<RoleId, LoginOptions> login_options;  // none has the default value
  std::map<std::string, Database> databases;
  // Every view and function has an entry of objects, so one without an entry has no owner and no grants. Any other
  // object without an entry has the default ObjectAccess, as these two kinds have before kClusterVersion2.
  bool has_definer_entries = false;
};
using AccessPointer = std::shared_ptr<const AccessControl>;

// The built-in roles, and what PUBLIC may do in a new database.
const AccessPointer& get_initial_access();

const LoginOptions& get_login_options(const AccessControl& access, RoleId role);
// The defaults of a new session of role. A later one overrides an earlier one.
SettingValues list_session_defaults(const AccessControl& access, RoleId role, ObjectId database);

// A catalog change that replaces the listed entries of AccessControl.
struct ChangeAccess {
  std::map<RoleId, std::optional<DatabaseRole>> roles;  // nullopt drops the role and the memberships in it
  std::map<ObjectId, ObjectAccess> objects;
  std::map<DefaultPrivilegeKey, Grants> default_privileges;  // empty grants remove the entry
  std::vector<RoleId> revoked_roles;  // they lose their ownership of, and their grants on, all dropped objects
  std::map<RoleId, LoginOptions> login_options;
  std::map<std::string, Database> databases;
};

}  // namespace sidedb
