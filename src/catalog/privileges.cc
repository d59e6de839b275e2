#include "catalog/privileges.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>

namespace sidedb {
namespace {

struct PrivilegeName {
  PrivilegeSet privilege = 0;
  std::string_view name;
  char letter = 0;
};

// In the order of the letters in an aclitem.
constexpr auto kPrivilegeNames = std::to_array<PrivilegeName>({{kInsertPrivilege, "insert", 'a'},
                                                               {kSelectPrivilege, "select", 'r'},
                                                               {kUpdatePrivilege, "update", 'w'},
                                                               {kDeletePrivilege, "delete", 'd'},
                                                               {kTruncatePrivilege, "truncate", 'D'},
                                                               {kReferencesPrivilege, "references", 'x'},
                                                               {kTriggerPrivilege, "trigger", 't'},
                                                               {kExecutePrivilege, "execute", 'X'},
                                                               {kUsagePrivilege, "usage", 'U'},
                                                               {kCreatePrivilege, "create", 'C'},
                                                               {kTemporaryPrivilege, "temporary", 'T'},
                                                               {kConnectPrivilege, "connect", 'c'},
                                                               {kMaintainPrivilege, "maintain", 'm'}});

// Indexed by ObjectKind.
constexpr auto kObjectNouns =
    std::to_array<std::string_view>({"table", "view", "sequence", "schema", "database", "type", "function"});

PrivilegeSet get_default_public_privileges(ObjectKind kind) {
  if (kind == ObjectKind::kDatabase) return kConnectPrivilege | kTemporaryPrivilege;
  return kind == ObjectKind::kType || kind == ObjectKind::kFunction ? get_all_privileges(kind) : 0;
}

enum class MembershipFilter : uint8_t { kAll, kInherited };

// role exists.
std::vector<RoleId> list_reachable_roles(const AccessControl& access, RoleId role, MembershipFilter filter) {
  std::vector<RoleId> roles{role};
  for (size_t i = 0; i < roles.size(); ++i) {
    for (const auto& [parent, is_inherited] : access.roles.at(roles[i]).memberships) {
      if ((is_inherited || filter == MembershipFilter::kAll) && std::ranges::count(roles, parent) == 0) {
        roles.push_back(parent);
      }
    }
  }
  return roles;
}

// What pg_read_all_data and pg_write_all_data have without a grant.
PrivilegeSet get_predefined_privileges(RoleId role, ObjectKind kind) {
  if (role != kReadAllDataRole && role != kWriteAllDataRole) return 0;
  const PrivilegeSet row_privileges =
      role == kReadAllDataRole ? kSelectPrivilege : kInsertPrivilege | kUpdatePrivilege | kDeletePrivilege;
  return kind == ObjectKind::kSchema ? kUsagePrivilege : row_privileges & get_all_privileges(kind);
}

}  // namespace

bool EffectiveRoles::has_privileges_of(RoleId other) const {
  return is_superuser || std::ranges::count(inherited_roles, other) > 0;
}

std::optional<RoleId> find_role(const AccessControl& access, std::string_view name) {
  const auto role = std::ranges::find_if(access.roles, [&](const auto& entry) { return entry.second.name == name; });
  return role == access.roles.end() ? std::nullopt : std::optional(role->first);
}

Result<RoleId> resolve_role(const AccessControl& access, std::string_view name) {
  if (const std::optional<RoleId> role = find_role(access, name)) return *role;
  constexpr std::string_view kPredefinedRoles[] = {"pg_checkpoint",
                                                   "pg_create_subscription",
                                                   "pg_database_owner",
                                                   "pg_execute_server_program",
                                                   "pg_maintain",
                                                   "pg_monitor",
                                                   "pg_read_all_data",
                                                   "pg_read_all_settings",
                                                   "pg_read_all_stats",
                                                   "pg_read_server_files",
                                                   "pg_signal_backend",
                                                   "pg_stat_scan_tables",
                                                   "pg_use_reserved_connections",
                                                   "pg_write_all_data",
                                                   "pg_write_server_files"};
  if (std::ranges::count(kPredefinedRoles, name) > 0)
    return make_error(ErrorCode::kFeatureNotSupported, "predefined role \"{}\" is not supported", name);
  return make_error(ErrorCode::kUndefinedObject, "role \"{}\" does not exist", name);
}

std::string get_role_name(const AccessControl& access, RoleId role) {
  const auto entry = access.roles.find(role);
  return entry == access.roles.end() ? fmt::format("unknown (OID={})", role) : entry->second.name;
}

EffectiveRoles get_effective_roles(const AccessControl& access, RoleId role) {
  if (role == kPublicRole) return {.inherited_roles = {kPublicRole}};
  const auto entry = access.roles.find(role);
  if (entry == access.roles.end()) return {role};
  EffectiveRoles roles{role, entry->second.is_superuser,
                       list_reachable_roles(access, role, MembershipFilter::kInherited)};
  roles.inherited_roles.push_back(kPublicRole);
  return roles;
}

bool is_member_of(const AccessControl& access, RoleId member, RoleId role) {
  return access.roles.contains(member) &&
         std::ranges::count(list_reachable_roles(access, member, MembershipFilter::kAll), role) > 0;
}

bool can_set_role(const AccessControl& access, RoleId member, RoleId role) {
  return get_effective_roles(access, member).is_superuser || is_member_of(access, member, role);
}

const ObjectAccess& get_object_access(const AccessControl& access, ObjectId object) {
  static const ObjectAccess default_access;
  const auto entry = access.objects.find(object);
  return entry == access.objects.end() ? default_access : entry->second;
}

const ObjectAccess& get_object_access(const AccessControl& access, ObjectId object, ObjectKind kind) {
  static const ObjectAccess denied_access{kInvalidRole, Grants()};
  const bool needs_entry = access.has_definer_entries && (kind == ObjectKind::kView || kind == ObjectKind::kFunction);
  return needs_entry && !access.objects.contains(object) ? denied_access : get_object_access(access, object);
}

Grants get_grants(const ObjectAccess& object, ObjectKind kind) {
  if (object.grants) return *object.grants;
  Grants grants{{object.owner, get_all_privileges(kind)}};
  if (const PrivilegeSet privileges = get_default_public_privileges(kind)) grants[kPublicRole] = privileges;
  return grants;
}

PrivilegeSet get_all_privileges(ObjectKind kind) {
  if (kind == ObjectKind::kSequence) return kSelectPrivilege | kUpdatePrivilege | kUsagePrivilege;
  if (kind == ObjectKind::kSchema) return kUsagePrivilege | kCreatePrivilege;
  if (kind == ObjectKind::kType) return kUsagePrivilege;
  if (kind == ObjectKind::kFunction) return kExecutePrivilege;
  if (kind == ObjectKind::kDatabase) return kCreatePrivilege | kTemporaryPrivilege | kConnectPrivilege;
  return kInsertPrivilege | kSelectPrivilege | kUpdatePrivilege | kDeletePrivilege | kTruncatePrivilege |
         kReferencesPrivilege | kTriggerPrivilege | kMaintainPrivilege;
}

PrivilegeSet get_privileges(const AccessControl& access, const EffectiveRoles& roles, ObjectKind kind,
                            ObjectId object) {
  if (roles.is_superuser) return get_all_privileges(kind);
  const auto& [owner, grants] = get_object_access(access, object, kind);
  PrivilegeSet privileges = 0;
  for (const RoleId role : roles.inherited_roles) {
    privileges |= get_predefined_privileges(role, kind);
    if (!grants) {
      privileges |= role == owner ? get_all_privileges(kind) : get_default_public_privileges(kind);
    } else if (const auto grant = grants->find(role); grant != grants->end()) {
      privileges |= grant->second;
    }
  }
  return privileges;
}

PrivilegeSet parse_privilege(std::string_view name) {
  if (absl::EqualsIgnoreCase(name, "temp")) return kTemporaryPrivilege;
  const auto* entry = std::ranges::find_if(
      kPrivilegeNames, [&](const PrivilegeName& candidate) { return absl::EqualsIgnoreCase(candidate.name, name); });
  return entry == kPrivilegeNames.end() ? 0 : entry->privilege;
}

std::string format_privilege_letters(PrivilegeSet privileges) {
  std::string letters;
  for (const PrivilegeName& entry : kPrivilegeNames) {
    if ((privileges & entry.privilege) != 0) letters.push_back(entry.letter);
  }
  return letters;
}

std::string_view get_object_noun(ObjectKind kind) { return kObjectNouns.at(static_cast<size_t>(kind)); }

Error make_permission_error(const NamedObject& object) {
  return make_error(ErrorCode::kInsufficientPrivilege, "permission denied for {} {}", get_object_noun(object.kind),
                    object.name);
}

Status check_privileges(const AccessControl& access, const EffectiveRoles& roles,
                        const PrivilegeRequirement& requirement) {
  const auto& [object, required_privileges, view] = requirement;
  const auto get_object_privileges = [&](const EffectiveRoles& holder) {
    return get_privileges(access, holder, object.kind, object.id);
  };
  const PrivilegeSet privileges =
      view
          ? get_object_privileges(get_effective_roles(access, get_object_access(access, view, ObjectKind::kView).owner))
          : get_object_privileges(roles);
  if ((required_privileges & ~privileges) != 0) return make_permission_error(object);
  return Ok{};
}

Status check_ownership(const AccessControl& access, const EffectiveRoles& roles, const NamedObject& object) {
  if (roles.has_privileges_of(get_object_access(access, object.id).owner)) return Ok{};
  return make_error(ErrorCode::kInsufficientPrivilege, "must be owner of {} {}", get_object_noun(object.kind),
                    object.name);
}

}  // namespace sidedb
