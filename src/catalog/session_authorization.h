// The roles of one SQL session: the one that logged in, the session user and the current user.
#pragma once

#include <span>

#include "catalog/privileges.h"

namespace sidedb {

// The run-time parameters that select the session user and the current user.
constexpr std::string_view kSessionUserSetting = "session_authorization";
constexpr std::string_view kRoleSetting = "role";
bool is_role_setting(std::string_view name);

struct Login {
  RoleId role = kAdministratorRole;
  std::string user_name;
  AccessPointer access = get_initial_access();  // under which the client was authenticated
};

struct DefinerRole {
  RoleId role;  // not zero
  // The present owner of a function whose definition at an earlier position runs. It needs each privilege too.
  std::optional<RoleId> later_owner;
};

// Not thread-safe. The roles are resolved again whenever the AccessControl or the selection changes, so a session whose
// role was dropped, or that has lost the right to its selected role, has no privileges. A parameter
// keeps the role that it named when it was set, whatever is renamed later.
class SessionAuthorization {
 public:
  explicit SessionAuthorization(Login login = {});

  // Call it with the newest AccessControl before a statement is checked.
  void update_access(const AccessPointer& access) {
    if (access != access_) [[unlikely]]
      replace_access(access);
  }
  // For a statement that reads an earlier log position: the AccessControl there, or null. The statement needs its
  // privileges under both, because a grant does not cover values that were overwritten before it.
  void set_earlier_access(AccessPointer access) { earlier_access_ = std::move(access); }
  const AccessPointer& get_earlier_access() const { return earlier_access_; }
  // The arguments are the values of the parameters session_authorization and role.
  void select_roles(std::string_view session_user_name, std::string_view role_name);
  // These precede an assignment to those two parameters, and return its error.
  Status bind_session_user(std::string_view session_user_name);
  Status bind_current_user(std::string_view role_name);

  // The owner of running code, such as a SECURITY DEFINER function, is the current user until the matching pop.
  void push_definer_role(DefinerRole definer);
  void pop_definer_role();
  // The innermost one, or zero.
  RoleId get_definer_role() const { return definers_.empty() ? RoleId() : definers_.back().role; }
  // Only a superuser has privileges on another temporary schema.
  void set_temporary_schema(const std::string& name) { temporary_schema_ = name; }

  const AccessControl& get_access() const { return *access_; }
  const EffectiveRoles& get_current_roles() const { return current_roles_; }
  RoleId get_login_role() const { return login_role_; }
  // The role whose right to act as the current user a commit checks again.
  RoleId get_authorizing_role() const { return definers_.empty() ? login_role_ : get_definer_role(); }
  RoleId get_session_role() const { return session_role_; }
  // True if the administrator has logged in and selected no other role, which no change of the catalog affects.
  bool is_administrator() const {
    return login_role_ == kAdministratorRole && current_roles_.role == kAdministratorRole;
  }
  const std::string& get_session_user_name() const;
  const std::string& get_current_user_name() const;

  Status check_requirements(std::span<const PrivilegeRequirement> requirements) const;
  // True if the current user has at least one of privileges.
  bool has_any_privilege(ObjectKind kind, ObjectId object, PrivilegeSet privileges) const;

 private:
  void replace_access(const AccessPointer& access);
  void resolve_roles();
  // The name that role has now, or bound_name if it was dropped.
  const std::string& get_user_name(RoleId role, const std::string& bound_name) const;
  // The current user under earlier_access_, or nullopt if that restricts nothing.
  std::optional<EffectiveRoles> get_earlier_roles() const;
  // Those of DefinerRole::later_owner.
  std::optional<EffectiveRoles> get_later_owner_roles() const;

  AccessPointer access_;
  AccessPointer earlier_access_;
  EffectiveRoles current_roles_;
  RoleId session_role_;
  std::vector<DefinerRole> definers_;
  RoleId login_role_;
  std::string login_name_;
  std::string session_user_name_;
  std::string role_name_;
  std::string temporary_schema_;
  // The roles of the values that the two parameters have had, any of which a rollback or RESET may restore.
  std::map<std::string, RoleId> session_user_ids_;
  std::map<std::string, RoleId> role_ids_;
};

}  // namespace sidedb
