// What a role may do under an AccessControl, by PostgreSQL's rules.
#pragma once

#include <vector>

#include "catalog/access_control.h"
#include "common/result.h"

namespace sidedb {

// A role, and the roles whose privileges it has.
struct EffectiveRoles {
  RoleId role;
  bool is_superuser = false;
  std::vector<RoleId> inherited_roles;  // with role and PUBLIC; empty if role does not exist

  bool has_privileges_of(RoleId other) const;
};

// An object as error messages name it.
struct NamedObject {
  ObjectKind kind = ObjectKind::kTable;
  ObjectId id;
  std::string name;

  bool operator==(const NamedObject&) const = default;
};

// A check that precedes every execution of a statement.
struct PrivilegeRequirement {
  NamedObject object;
  PrivilegeSet privileges = 0;  // all are needed
  ObjectId view;                // if not zero, the owner of this view needs them instead of the current user

  bool operator==(const PrivilegeRequirement&) const = default;
};

// nullopt if no role has the name.
std::optional<RoleId> find_role(const AccessControl& access, std::string_view name);
// The same, but kUndefinedObject instead of nullopt.
Result<RoleId> resolve_role(const AccessControl& access, std::string_view name);
// As pg_get_userbyid().
std::string get_role_name(const AccessControl& access, RoleId role);
EffectiveRoles get_effective_roles(const AccessControl& access, RoleId role);
// True if member is role, or is a direct or indirect member of it, whether or not it inherits.
bool is_member_of(const AccessControl& access, RoleId member, RoleId role);
// The same, and true for a superuser.
bool can_set_role(const AccessControl& access, RoleId member, RoleId role);

// For an object that exists in the catalog of access.
const ObjectAccess& get_object_access(const AccessControl& access, ObjectId object);
// For an object that may have been dropped. A view or function without an entry has no owner and no grants.
const ObjectAccess& get_object_access(const AccessControl& access, ObjectId object, ObjectKind kind);
// object.grants, or the default for kind.
Grants get_grants(const ObjectAccess& object, ObjectKind kind);
PrivilegeSet get_all_privileges(ObjectKind kind);
PrivilegeSet get_privileges(const AccessControl& access, const EffectiveRoles& roles, ObjectKind kind, ObjectId object);
// Zero for an unknown name. The case of name does not matter.
PrivilegeSet parse_privilege(std::string_view name);
// The letters of an aclitem, such as "arwd".
std::string format_privilege_letters(PrivilegeSet privileges);
// Such as "table".
std::string_view get_object_noun(ObjectKind kind);

// These fail with kInsufficientPrivilege.
Error make_permission_error(const NamedObject& object);
Status check_privileges(const AccessControl& access, const EffectiveRoles& roles,
                        const PrivilegeRequirement& requirement);
Status check_ownership(const AccessControl& access, const EffectiveRoles& roles, const NamedObject& object);

}  // namespace sidedb
