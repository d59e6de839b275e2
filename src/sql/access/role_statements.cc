// CREATE, ALTER and DROP ROLE, and memberships. Only superusers manage roles, but every role may change its password.
#include <absl/strings/ascii.h>

#include <set>

#include "catalog/access_change.h"
#include "pgwire/scram.h"
#include "runtime/detachable_section.h"
#include "sql/access/access_statements.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumRoleCount = 10'000;
constexpr size_t kMaximumPasswordBytes = 1024;

// The attributes that SideDB accepts only in their negative form, by the parser's names.
constexpr std::pair<std::string_view, std::string_view> kUnsupportedAttributes[] = {{"createrole", "CREATEROLE"},
                                                                                    {"createdb", "CREATEDB"},
                                                                                    {"isreplication", "REPLICATION"},
                                                                                    {"bypassrls", "BYPASSRLS"}};

struct RoleAttributes {
  std::optional<bool> is_superuser;
  std::optional<bool> can_login;
  std::optional<bool> inherits;
  std::optional<std::string> password_verifier;

  void apply_attributes(DatabaseRole& role) const {
    role.is_superuser = is_superuser.value_or(role.is_superuser);
    role.can_login = can_login.value_or(role.can_login);
    role.inherits = inherits.value_or(role.inherits);
    role.password_verifier = password_verifier.value_or(role.password_verifier);
  }
};

struct RoleOptions : RoleAttributes {
  std::optional<int32_t> connection_limit;
  ParseNodeList parents;  // IN ROLE
  ParseNodeList members;  // ROLE, or ADD USER and DROP USER
};

// Empty for no password. No error quotes password.
Result<std::string> convert_password(const DdlContext& context, std::string_view password) {
  constexpr size_t kMd5HashBytes = 35;
  if (password.size() > kMaximumPasswordBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a password has at most {} bytes", kMaximumPasswordBytes);
  }
  if (password.empty()) context.send_notice("empty string is not a valid password, clearing password");
  if (password.empty() || parse_scram_verifier(password)) return std::string(password);
  if (password.size() == kMd5HashBytes && password.starts_with("md5") &&
      std::ranges::all_of(password.substr(3), absl::ascii_isxdigit)) {
    return make_unsupported_error("an MD5 password hash");
  }
  if (!std::ranges::all_of(password, absl::ascii_isascii)) {
    Error error = make_unsupported_error("a clear-text password with non-ASCII characters");
    error.hint = "Use psql's \\password, which normalizes and hashes the password on the client.";
    return error;
  }
  const DetachableSection section;
  return format_scram_verifier(compute_scram_verifier(password));
}

Status read_option(const DdlContext& context, const PgQuery__DefElem& option, RoleOptions& options) {
  const std::string_view name = option.defname;
  if (name == "addroleto" || name == "rolemembers") {
    (name == "addroleto" ? options.parents : options.members) = SIDEDB_NODE_LIST(*option.arg->list, items);
    return Ok{};
  }
  if (name == "adminmembers") return make_unsupported_error("the ADMIN option of a role");
  SIDEDB_ASSIGN(const std::string value, option.arg == nullptr ? "" : get_constant_text(*option.arg));
  if (name == "password") {
    SIDEDB_ASSIGN(options.password_verifier, option.arg == nullptr ? "" : convert_password(context, value));
  }
  if (name == "superuser") options.is_superuser = value == "true";
  if (name == "canlogin") options.can_login = value == "true";
  if (name == "inherit") options.inherits = value == "true";
  if (name == "connectionlimit") {
    SIDEDB_ASSIGN(options.connection_limit, parse_connection_limit(value));
  }
  if (name == "validUntil" && value != "infinity") return make_unsupported_error("VALID UNTIL");
  for (const auto& [attribute, keyword] : kUnsupportedAttributes) {
    if (name == attribute && value == "true") return make_unsupported_error(fmt::format("role attribute {}", keyword));
  }
  return Ok{};
}

Result<RoleOptions> read_options(const DdlContext& context, ParseNodeList nodes) {
  RoleOptions options;
  std::set<std::string_view> names;
  for (const ParseNode* node : nodes) {
    if (!names.insert(node->def_elem->defname).second) {
      return Error{ErrorCode::kSyntaxError, "conflicting or redundant options"};
    }
    SIDEDB_TRY(read_option(context, *node->def_elem, options));
  }
  return options;
}

// action is such as "create role".
Status check_is_superuser(const DdlContext& context, std::string_view action) {
  if (get_authorization(context.get_session()).get_current_roles().is_superuser) return Ok{};
  return Error{ErrorCode::kInsufficientPrivilege, fmt::format("permission denied to {}", action),
               "Only superusers manage roles."};
}

Status check_name_is_unused(const AccessControl& access, std::string_view name) {
  if (name.starts_with("pg_")) return make_error(ErrorCode::kReservedName, "role name \"{}\" is reserved", name);
  if (find_role(access, name)) return make_error(ErrorCode::kDuplicateObject, "role \"{}\" already exists", name);
  return Ok{};
}

// edit does not refer to the statement, and has no effect if the role is dropped before the commit.
AccessEdit make_role_edit(RoleId id, std::function<void(DatabaseRole&)> edit) {
  return [id, edit = std::move(edit)](const AccessControl& access) {
    if (!access.roles.contains(id)) return ChangeAccess{};
    DatabaseRole role = access.roles.at(id);
    edit(role);
    return ChangeAccess{.roles = {{id, std::move(role)}}};
  };
}

Status edit_role(const DdlContext& context, RoleId id, SchemaLockUse lock_use,
                 std::function<void(DatabaseRole&)> edit) {
  return change_access_as_current_user(context, make_role_edit(id, std::move(edit)), lock_use);
}

// id is the current role. The commit fails if the session may no longer act as it.
Status edit_own_role(const DdlContext& context, RoleId id, std::function<void(DatabaseRole&)> edit) {
  const auto checked_edit = [authorizing_role = get_authorization(context.get_session()).get_authorizing_role(), id,
                             edit = make_role_edit(id, std::move(edit))](const AccessControl& access) {
    return !access.roles.contains(id) || can_set_role(access, authorizing_role, id) ? edit(access)
                                                                                    : make_denied_change();
  };
  return context.change_access(checked_edit, SchemaLockUse::kNone);
}

Status add_membership(const DdlContext& context, RoleId parent, RoleId member_id) {
  const AccessPointer access = context.get_catalog()->access;
  const DatabaseRole& member = access->roles.at(member_id);
  const std::string parent_name = get_role_name(*access, parent);
  if (is_member_of(*access, parent, member_id)) {
    return make_error(ErrorCode::kInvalidGrantOperation, R"(role "{}" is a member of role "{}")", parent_name,
                      member.name);
  }
  if (!member.memberships.contains(parent)) {
    return edit_role(context, member_id, SchemaLockUse::kHeld,
                     [parent, inherits = member.inherits](DatabaseRole& role) { role.memberships[parent] = inherits; });
  }
  context.send_notice(
      fmt::format(R"(role "{}" has already been granted membership in role "{}")", member.name, parent_name));
  return Ok{};
}

Status remove_membership(const DdlContext& context, RoleId parent, RoleId member_id) {
  const AccessPointer access = context.get_catalog()->access;
  const auto member = access->roles.find(member_id);
  if (member != access->roles.end() && member->second.memberships.contains(parent)) {
    return edit_role(context, member_id, SchemaLockUse::kNone,
                     [parent](DatabaseRole& role) { role.memberships.erase(parent); });
  }
  context.get_session().connection.send_notice(
      Severity::kWarning, make_error(ErrorCode::kWarning, R"(role "{}" has not been granted membership in role "{}")",
                                     get_role_name(*access, member_id), get_role_name(*access, parent)));
  return Ok{};
}

Status change_members(const DdlContext& context, RoleId parent, ParseNodeList member_nodes,
                      decltype(&add_membership) change_membership) {
  SIDEDB_ASSIGN(const std::vector<RoleId> members, resolve_roles(context, member_nodes));
  for (const RoleId member : members) SIDEDB_TRY(change_membership(context, parent, member));
  return Ok{};
}

bool is_in_session(const DdlContext& context, RoleId role) {
  const SessionAuthorization& authorization = get_authorization(context.get_session());
  return role == authorization.get_current_roles().role || role == authorization.get_session_role();
}

Status check_is_droppable(const DdlContext& context, RoleId role) {
  if (is_in_session(context, role)) return Error{ErrorCode::kObjectInUse, "current user cannot be dropped"};
  // Without the entries of dropped objects.
  const AccessPointer access = apply_access_change(*context.get_session().engine.get_cluster_catalog(), {});
  const auto refers_to_role = [&](const auto& entry) {
    return entry.second.owner == role || (entry.second.grants && entry.second.grants->contains(role));
  };
  const auto has_default = [&](const auto& entry) {
    return entry.first.creator == role || entry.second.contains(role);
  };
  if (role > kLastBuiltInRole && std::ranges::none_of(access->objects, refers_to_role) &&
      std::ranges::none_of(access->default_privileges, has_default)) {
    return Ok{};
  }
  return Error{
      ErrorCode::kDependentObjectsStillExist,
      fmt::format("role \"{}\" cannot be dropped because some objects depend on it", get_role_name(*access, role)), "",
      role > kLastBuiltInRole ? "Run REASSIGN OWNED and DROP OWNED first." : ""};
}

Status drop_role(const DdlContext& context, RoleId role) {
  return context.change_access([role](const AccessControl& access) {
    // ALTER DEFAULT PRIVILEGES does not wait for this transaction.
    ChangeAccess change = remove_default_privileges(access, {&role, 1});
    change.roles[role] = std::nullopt;
    return change;
  });
}

}  // namespace

Status check_role_is_changeable(const AccessControl& access, RoleId role) {
  if (role > kLastBuiltInRole) return Ok{};
  if (role != kAdministratorRole) {
    return make_error(ErrorCode::kReservedName, "role name \"{}\" is reserved", get_role_name(access, role));
  }
  Error error = make_unsupported_error(fmt::format("changing role \"{}\"", kAdministratorName));
  error.hint = "Its password is in the credentials directory.";
  return error;
}

Result<RoleId> resolve_role(const DdlContext& context, const PgQuery__RoleSpec& role) {
  const SessionAuthorization& authorization = get_authorization(context.get_session());
  const AccessControl& access = authorization.get_access();
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING) return resolve_role(access, role.rolename);
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) return resolve_role(access, "public");
  const RoleId id = role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER
                        ? authorization.get_session_role()
                        : authorization.get_current_roles().role;
  if (access.roles.contains(id)) return id;
  return Error{ErrorCode::kUndefinedObject, "the role of this session no longer exists"};
}

Result<std::vector<RoleId>> resolve_roles(const DdlContext& context, ParseNodeList role_nodes) {
  std::vector<RoleId> roles;
  for (const ParseNode* node : role_nodes) {
    SIDEDB_ASSIGN(roles.emplace_back(), resolve_role(context, *node->role_spec));
  }
  return roles;
}

Task<Status> create_role(DdlContext& context, const PgQuery__CreateRoleStmt& statement) {
  SIDEDB_CO_TRY(check_is_superuser(context, "create role"));
  SIDEDB_CO_ASSIGN(const RoleOptions options, read_options(context, SIDEDB_NODE_LIST(statement, options)));
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kAddition));
  const AccessPointer access = context.get_catalog()->access;
  SIDEDB_CO_TRY(check_name_is_unused(*access, statement.role));
  if (access->roles.size() >= kMaximumRoleCount) {
    co_return make_error(ErrorCode::kProgramLimitExceeded, "a cluster has at most {} roles", kMaximumRoleCount);
  }
  const RoleId id(access->last_role.value + 1);
  DatabaseRole role{.name = statement.role,
                    .can_login = statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER};
  options.apply_attributes(role);
  SIDEDB_CO_TRY(context.change_catalog(ChangeAccess{.roles = {{id, std::move(role)}}}));
  if (options.connection_limit) SIDEDB_CO_TRY(set_connection_limit(context, id, *options.connection_limit));
  SIDEDB_CO_ASSIGN(const std::vector<RoleId> parents, resolve_roles(context, options.parents));
  for (const RoleId parent : parents) SIDEDB_CO_TRY(add_membership(context, parent, id));
  co_return change_members(context, id, options.members, add_membership);
}

Task<Status> alter_role(DdlContext& context, const PgQuery__AlterRoleStmt& statement) {
  SIDEDB_CO_ASSIGN(const RoleOptions options, read_options(context, SIDEDB_NODE_LIST(statement, options)));
  const bool adds_members = !options.members.empty() && statement.action >= 0;
  const SchemaLockUse lock_use = adds_members ? SchemaLockUse::kHeld : SchemaLockUse::kNone;
  SIDEDB_CO_TRY(co_await context.begin_access_change(lock_use));
  SIDEDB_CO_ASSIGN(const RoleId id, resolve_role(context, *statement.role));
  const bool sets_own_password = options.password_verifier && statement.n_options == 1 &&
                                 id == get_authorization(context.get_session()).get_current_roles().role;
  if (!sets_own_password) SIDEDB_CO_TRY(check_is_superuser(context, "alter role"));
  const AccessPointer access = context.get_catalog()->access;
  SIDEDB_CO_TRY(check_role_is_changeable(*access, id));
  const auto set_attributes = [attributes = RoleAttributes{options}](DatabaseRole& role) {
    attributes.apply_attributes(role);
  };
  if (sets_own_password) co_return edit_own_role(context, id, set_attributes);
  SIDEDB_CO_TRY(edit_role(context, id, SchemaLockUse::kNone, set_attributes));
  if (options.connection_limit) SIDEDB_CO_TRY(set_connection_limit(context, id, *options.connection_limit));
  co_return change_members(context, id, options.members, adds_members ? add_membership : remove_membership);
}

Task<Status> rename_role(DdlContext& context, const PgQuery__RenameStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kAddition));
  const AccessPointer access = context.get_catalog()->access;
  SIDEDB_CO_ASSIGN(const RoleId id, resolve_role(*access, statement.subname));
  if (is_in_session(context, id)) co_return Error{ErrorCode::kFeatureNotSupported, "current user cannot be renamed"};
  SIDEDB_CO_TRY(check_role_is_changeable(*access, id));
  SIDEDB_CO_TRY(check_name_is_unused(*access, statement.newname));
  SIDEDB_CO_TRY(check_is_superuser(context, "rename role"));
  co_return edit_role(context, id, SchemaLockUse::kHeld,
                      [name = std::string(statement.newname)](DatabaseRole& role) { role.name = name; });
}

Task<Status> drop_roles(DdlContext& context, const PgQuery__DropRoleStmt& statement) {
  SIDEDB_CO_TRY(check_is_superuser(context, "drop role"));
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kExclusive));
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, roles)) {
    if (node->role_spec->roletype != PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING) {
      co_return Error{ErrorCode::kInvalidParameterValue, "cannot use special role specifier in DROP ROLE"};
    }
    const Result<RoleId> role = resolve_role(context, *node->role_spec);
    if (!role) {
      SIDEDB_CO_TRY(context.fail_unless_skipped(role.get_error(), statement.missing_ok != 0));
      continue;
    }
    SIDEDB_CO_TRY(check_is_droppable(context, *role));
    SIDEDB_CO_TRY(drop_role(context, *role));
  }
  co_return Ok{};
}

Task<Status> change_memberships(DdlContext& context, const PgQuery__GrantRoleStmt& statement) {
  if (statement.admin_opt != 0) co_return make_unsupported_error("the ADMIN option of a role");
  if (statement.grantor != nullptr) co_return make_unsupported_error("GRANTED BY");
  const SchemaLockUse lock_use = statement.is_grant != 0 ? SchemaLockUse::kHeld : SchemaLockUse::kNone;
  SIDEDB_CO_TRY(co_await context.begin_access_change(lock_use));
  SIDEDB_CO_TRY(resolve_roles(context, SIDEDB_NODE_LIST(statement, grantee_roles)));
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, granted_roles)) {
    if (node->access_priv->n_cols > 0) {
      co_return Error{ErrorCode::kInvalidGrantOperation, "column names cannot be included in GRANT/REVOKE ROLE"};
    }
    SIDEDB_CO_ASSIGN(const RoleId parent, resolve_role(*context.get_catalog()->access, node->access_priv->priv_name));
    SIDEDB_CO_TRY(check_is_superuser(context, statement.is_grant != 0 ? "grant role" : "revoke role"));
    SIDEDB_CO_TRY(change_members(context, parent, SIDEDB_NODE_LIST(statement, grantee_roles),
                                 statement.is_grant != 0 ? add_membership : remove_membership));
  }
  co_return Ok{};
}

}  // namespace sidedb
