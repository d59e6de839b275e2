#include "catalog/session_authorization.h"

#include <absl/strings/match.h>

#include "catalog/schema.h"

namespace sidedb {
namespace {

// The value of the parameter role while the session user is the current user.
constexpr std::string_view kNoRoleName = "none";

Result<RoleId> resolve_parameter_value(const AccessControl& access, std::string_view name) {
  Result<RoleId> role = resolve_role(access, name);
  if (!role) return Error{ErrorCode::kInvalidParameterValue, role.get_error().message};
  return role;
}

RoleId get_bound_role(const std::map<std::string, RoleId>& ids, const std::string& name) {
  const auto found = ids.find(name);
  return found == ids.end() ? kInvalidRole : found->second;
}

}  // namespace

bool is_role_setting(std::string_view name) {
  return absl::EqualsIgnoreCase(name, kSessionUserSetting) || absl::EqualsIgnoreCase(name, kRoleSetting);
}

SessionAuthorization::SessionAuthorization(Login login)
    : access_(std::move(login.access)),
      login_role_(login.role),
      login_name_(std::move(login.user_name)),
      session_user_name_(login_name_),
      role_name_(kNoRoleName),
      session_user_ids_{{login_name_, login_role_}} {
  resolve_roles();
}

void SessionAuthorization::select_roles(std::string_view session_user_name, std::string_view role_name) {
  if (session_user_name == session_user_name_ && role_name == role_name_) return;
  session_user_name_ = session_user_name;
  role_name_ = role_name;
  resolve_roles();
}

void SessionAuthorization::push_definer_role(DefinerRole definer) {
  definers_.push_back(definer);
  resolve_roles();
}

void SessionAuthorization::pop_definer_role() {
  definers_.pop_back();
  resolve_roles();
}

Status SessionAuthorization::bind_session_user(std::string_view session_user_name) {
  if (session_user_name == login_name_) return Ok{};
  SIDEDB_ASSIGN(const RoleId role, resolve_parameter_value(*access_, session_user_name));
  if (role != login_role_ && !get_effective_roles(*access_, login_role_).is_superuser) {
    return make_error(ErrorCode::kInsufficientPrivilege, "permission denied to set session authorization \"{}\"",
                      session_user_name);
  }
  session_user_ids_[std::string(session_user_name)] = role;
  return Ok{};
}

Status SessionAuthorization::bind_current_user(std::string_view role_name) {
  if (role_name == kNoRoleName) return Ok{};
  SIDEDB_ASSIGN(const RoleId role,
                role_name == get_session_user_name() ? session_role_ : resolve_parameter_value(*access_, role_name));
  if (role != session_role_ && !can_set_role(*access_, session_role_, role))
    return make_error(ErrorCode::kInsufficientPrivilege, "permission denied to set role \"{}\"", role_name);
  role_ids_[std::string(role_name)] = role;
  return Ok{};
}

const std::string& SessionAuthorization::get_user_name(RoleId role, const std::string& bound_name) const {
  const auto found = access_->roles.find(role);
  // In a cluster without authentication, any unknown name stands for the administrator.
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): bound_name is a member.
  return found == access_->roles.end() || role == kAdministratorRole ? bound_name : found->second.name;
}

const std::string& SessionAuthorization::get_session_user_name() const {
  return get_user_name(get_bound_role(session_user_ids_, session_user_name_), session_user_name_);
}

const std::string& SessionAuthorization::get_current_user_name() const {
  if (const auto definer = access_->roles.find(get_definer_role()); definer != access_->roles.end())
    return definer->second.name;
  return role_name_ == kNoRoleName ? get_session_user_name()
                                   : get_user_name(get_bound_role(role_ids_, role_name_), role_name_);
}

Status SessionAuthorization::check_requirements(std::span<const PrivilegeRequirement> requirements) const {
  const std::optional<EffectiveRoles> later_owner_roles = get_later_owner_roles();
  for (const PrivilegeRequirement& requirement : requirements) {
    const NamedObject& object = requirement.object;
    if (object.kind == ObjectKind::kSchema && !current_roles_.is_superuser && is_temporary_schema(object.name) &&
        object.name != temporary_schema_)
      return make_permission_error(object);
    SIDEDB_TRY(check_privileges(*access_, current_roles_, requirement));
    if (later_owner_roles) SIDEDB_TRY(check_privileges(*access_, *later_owner_roles, requirement));
  }
  const std::optional<EffectiveRoles> earlier_roles = get_earlier_roles();
  if (!earlier_roles) return Ok{};
  for (const PrivilegeRequirement& requirement : requirements) {
    if (check_privileges(*earlier_access_, *earlier_roles, requirement)) continue;
    Error error = make_permission_error(requirement.object);
    error.detail = "The privilege was granted after the snapshot.";
    return error;
  }
  return Ok{};
}

std::optional<EffectiveRoles> SessionAuthorization::get_earlier_roles() const {
  if (!earlier_access_ || current_roles_.is_superuser) return std::nullopt;
  const bool had_role = !definers_.empty() || can_set_role(*earlier_access_, session_role_, current_roles_.role);
  return get_effective_roles(*earlier_access_, had_role ? current_roles_.role : kInvalidRole);
}

std::optional<EffectiveRoles> SessionAuthorization::get_later_owner_roles() const {
  if (definers_.empty() || !definers_.back().later_owner) return std::nullopt;
  return get_effective_roles(*access_, *definers_.back().later_owner);
}

bool SessionAuthorization::has_any_privilege(ObjectKind kind, ObjectId object, PrivilegeSet privileges) const {
  if (const std::optional<EffectiveRoles> later_owner_roles = get_later_owner_roles())
    privileges &= get_privileges(*access_, *later_owner_roles, kind, object);
  if (const std::optional<EffectiveRoles> earlier_roles = get_earlier_roles()) {
    privileges &= get_privileges(*earlier_access_, *earlier_roles, kind, object);
  }
  return (get_privileges(*access_, current_roles_, kind, object) & privileges) != 0;
}

void SessionAuthorization::replace_access(const AccessPointer& access) {
  access_ = access;
  resolve_roles();
}

void SessionAuthorization::resolve_roles() {
  session_role_ = get_bound_role(session_user_ids_, session_user_name_);
  if (session_role_ != login_role_ && !get_effective_roles(*access_, login_role_).is_superuser)
    session_role_ = kInvalidRole;
  const RoleId role = role_name_ == kNoRoleName ? session_role_ : get_bound_role(role_ids_, role_name_);
  const bool is_permitted = role == session_role_ || can_set_role(*access_, session_role_, role);
  const RoleId selected_role = is_permitted ? role : kInvalidRole;
  current_roles_ = get_effective_roles(*access_, definers_.empty() ? selected_role : get_definer_role());
}

}  // namespace sidedb
