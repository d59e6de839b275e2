// ALTER ROLE ... SET, ALTER DATABASE ... SET and connection limits: the changes of LoginOptions.
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "catalog/access_change.h"
#include "catalog/databases.h"
#include "common/serialization.h"
#include "sql/access/access_statements.h"
#include "sql/session/setting_statements.h"

namespace sidedb {
namespace {

// For each list of a role. Every node holds them in memory.
constexpr size_t kMaximumDefaultBytes = 8192;

// Only a superuser may change the options of another role, or a connection limit. edit does not refer to the statement.
Status edit_login_options(const DdlContext& context, RoleId id, std::function<void(LoginOptions&)> edit) {
  const SessionAuthorization& authorization = get_authorization(context.get_session());
  const auto checked_edit = [authorizing_role = authorization.get_authorizing_role(),
                             role = authorization.get_current_roles().role, id,
                             edit = std::move(edit)](const AccessControl& access) {
    if (id != kPublicRole && !access.roles.contains(id)) return ChangeAccess{};
    LoginOptions options = get_login_options(access, id);
    edit(options);
    const bool needs_superuser =
        id != role || options.connection_limit != get_login_options(access, id).connection_limit;
    if (!can_set_role(access, authorizing_role, role) ||
        (needs_superuser && !get_effective_roles(access, role).is_superuser))
      return make_denied_change();
    return ChangeAccess{.login_options = {{id, std::move(options)}}};
  };
  return context.change_access(checked_edit, SchemaLockUse::kNone);
}

using DefaultsEdit = std::function<void(SettingValues&)>;

Result<DefaultsEdit> read_defaults_edit(const DdlContext& context, const PgQuery__VariableSetStmt& statement) {
  if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) return DefaultsEdit(&SettingValues::clear);
  if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI || statement.name == kSessionUserSetting) {
    return make_unsupported_error(fmt::format("a default for {}", statement.name));
  }
  SessionSettings trial_settings;
  trial_settings.copy_values(context.get_session().connection.get_settings());
  SIDEDB_TRY(apply_set_statement(statement, trial_settings));
  SIDEDB_ASSIGN(SessionSettings::Setting setting, trial_settings.get_setting(statement.name));
  const bool has_value = statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE ||
                         statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT;
  return DefaultsEdit([has_value, setting = std::move(setting)](SettingValues& values) {
    auto entry = std::ranges::find_if(
        values, [&](const auto& value) { return absl::EqualsIgnoreCase(value.first, setting.name); });
    if (entry != values.end()) entry = values.erase(entry);
    if (has_value) values.emplace(entry, setting.name, setting.value);
  });
}

// database is nullopt for the defaults in all databases.
Status change_defaults(const DdlContext& context, RoleId id, std::optional<ObjectId> database,
                       const PgQuery__VariableSetStmt& statement) {
  SIDEDB_ASSIGN(DefaultsEdit edit, read_defaults_edit(context, statement));
  const LoginOptions& previous = get_login_options(*context.get_catalog()->access, id);
  SettingValues values = database ? get_database_settings(previous, *database) : previous.settings;
  const size_t previous_bytes = serialize(values).size();
  edit(values);
  if (serialize(values).size() > std::max(kMaximumDefaultBytes, previous_bytes)) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "the parameter defaults of a role or database have at most {} bytes", kMaximumDefaultBytes);
  }
  return edit_login_options(context, id, [database, edit = std::move(edit)](LoginOptions& options) {
    if (!database) return edit(options.settings);
    SettingValues newest = get_database_settings(options, *database);
    edit(newest);
    set_database_settings(options, *database, std::move(newest));
  });
}

// The administrator owns every database.
Result<ObjectId> resolve_owned_database(const DdlContext& context, std::string_view name) {
  SIDEDB_ASSIGN(const ObjectId database, resolve_database(*context.get_catalog()->access, name));
  if (get_authorization(context.get_session()).get_current_roles().is_superuser) return database;
  return make_error(ErrorCode::kInsufficientPrivilege, "must be owner of database {}", name);
}

Status set_database_connection_limit(const DdlContext& context, ObjectId database, int32_t limit) {
  if (!database) return set_connection_limit(context, kPublicRole, limit);
  const auto edit = [database, limit](const AccessControl& access) {
    ChangeAccess change;
    for (const auto& [name, entry] : access.databases) {
      if (entry.id == database && !entry.is_dropped) change.databases[name] = {database, false, limit};
    }
    return change;
  };
  return change_access_as_current_user(context, edit, SchemaLockUse::kNone);
}

}  // namespace

Result<int32_t> parse_connection_limit(std::string_view text) {
  int32_t limit = 0;
  if (absl::SimpleAtoi(text, &limit) && limit >= kNoConnectionLimit) return limit;
  return make_error(ErrorCode::kInvalidParameterValue, "invalid connection limit: {}", text);
}

Status set_connection_limit(const DdlContext& context, RoleId role, int32_t limit) {
  return edit_login_options(context, role, [limit](LoginOptions& options) { options.connection_limit = limit; });
}

Task<Status> alter_role_defaults(DdlContext& context, const PgQuery__AlterRoleSetStmt& statement) {
  SIDEDB_CO_TRY(co_await context.begin_access_change(SchemaLockUse::kNone));
  RoleId id = kPublicRole;
  if (statement.role != nullptr) {
    SIDEDB_CO_ASSIGN(id, resolve_role(context, *statement.role));
    if (id != kAdministratorRole) SIDEDB_CO_TRY(check_role_is_changeable(*context.get_catalog()->access, id));
  }
  const EffectiveRoles& roles = get_authorization(context.get_session()).get_current_roles();
  if (!roles.is_superuser && roles.role != id) {
    co_return Error{ErrorCode::kInsufficientPrivilege, "permission denied to alter role",
                    "Only superusers change the defaults of other roles."};
  }
  std::optional<ObjectId> database;
  if (*statement.database != '\0') {
    SIDEDB_CO_ASSIGN(database, resolve_database(*context.get_catalog()->access, statement.database));
  }
  co_return change_defaults(context, id, database, *statement.setstmt);
}

Task<Status> alter_database_defaults(DdlContext& context, const PgQuery__AlterDatabaseSetStmt& statement) {
  SIDEDB_CO_TRY(co_await context.begin_access_change(SchemaLockUse::kNone));
  SIDEDB_CO_ASSIGN(const ObjectId database, resolve_owned_database(context, statement.dbname));
  co_return change_defaults(context, kPublicRole, database, *statement.setstmt);
}

Task<Status> alter_database(DdlContext& context, const PgQuery__AlterDatabaseStmt& statement) {
  SIDEDB_CO_TRY(co_await context.begin_access_change(SchemaLockUse::kNone));
  SIDEDB_CO_ASSIGN(const ObjectId database, resolve_owned_database(context, statement.dbname));
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, options)) {
    const PgQuery__DefElem& option = *node->def_elem;
    if (std::string_view(option.defname) != "connection_limit") {
      co_return make_unsupported_error(fmt::format("ALTER DATABASE ... {}", option.defname));
    }
    if (option.arg == nullptr) continue;  // DEFAULT, which PostgreSQL ignores
    SIDEDB_CO_ASSIGN(const std::string text, get_constant_text(*option.arg));
    SIDEDB_CO_ASSIGN(const int32_t limit, parse_connection_limit(text));
    SIDEDB_CO_TRY(set_database_connection_limit(context, database, limit));
  }
  co_return Ok{};
}

}  // namespace sidedb
