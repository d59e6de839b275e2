#include "sql/ddl/database_statements.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "catalog/databases.h"
#include "pgwire/activity/cluster_sessions.h"
#include "sql/access/access_checks.h"
#include "sql/ddl/temporary_objects.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumDatabaseCount = 1000;
// As in PostgreSQL, the sessions of a database get this time to end.
constexpr Duration kSessionExitTimeout = 5s;
constexpr Duration kSessionPollInterval = 50ms;

Status check_may_manage_databases(const DdlContext& context, std::string_view command) {
  SIDEDB_TRY(context.check_starts_transaction(command));
  if (get_authorization(context.get_session()).get_current_roles().is_superuser) return Ok{};
  return make_error(ErrorCode::kInsufficientPrivilege, "permission denied for {}: only superusers may run it", command);
}

// A new database is empty and has the properties of the cluster, so an option can only restate those.
Status check_database_option(const Catalog& catalog, const PgQuery__DefElem& option, bool has_builtin_locale) {
  if (option.arg == nullptr) return Ok{};  // DEFAULT
  SIDEDB_ASSIGN(const std::string text, get_constant_text(*option.arg));
  const std::string value = absl::StrReplaceAll(absl::AsciiStrToLower(text), {{"-", ""}});
  const bool is_unicode = catalog.character_rules == CharacterRules::kUnicode;
  const std::string_view locale = is_unicode ? "c.utf8" : "c";
  const std::pair<std::string_view, std::string_view> accepted_options[] = {
      {"encoding", "utf8"},
      {"encoding", "unicode"},
      {"template", "template0"},
      {"template", "template1"},
      {"locale", locale},
      {"locale", has_builtin_locale ? "c" : locale},  // BUILTIN_LOCALE overrides it
      {"builtin_locale", locale},
      {"lc_collate", "c"},
      {"lc_collate", "c.utf8"},
      {"lc_ctype", locale},
      {"locale_provider", is_unicode ? "builtin" : "libc"},
      {"owner", kAdministratorName},
      {"tablespace", "pg_default"}};
  for (const auto& [name, accepted_value] : accepted_options) {
    if (name == option.defname && accepted_value == value) return Ok{};
  }
  return make_unsupported_error(fmt::format("CREATE DATABASE with {} {}", option.defname, text));
}

Task<size_t> count_database_sessions(const DdlContext& context, std::string name) {
  const StartupRequest& request = context.get_session().connection.get_startup_request();
  if (request.cluster == nullptr) co_return request.database == name ? 1 : 0;
  const ClusterSessions cluster = *co_await list_cluster_sessions(*request.cluster);
  co_return std::ranges::count(cluster.sessions, name, &SessionActivity::database);
}

Task<Status> wait_until_database_is_unused(const DdlContext& context, std::string name, bool is_forced) {
  const auto deadline = get_monotonic_time() + kSessionExitTimeout;
  while (true) {
    const size_t session_count = co_await count_database_sessions(context, name);
    if (session_count == 0) co_return Ok{};
    if (get_monotonic_time() < deadline) {
      co_await sleep_for(kSessionPollInterval);
      continue;
    }
    Error error = is_forced
                      ? make_unsupported_error("ending sessions with FORCE")
                      : make_error(ErrorCode::kObjectInUse, "database \"{}\" is being accessed by other users", name);
    error.detail = fmt::format("{} other sessions are using the database.", session_count);
    error.hint = "End them with pg_terminate_backend().";
    co_return error;
  }
}

}  // namespace

Task<Status> create_database(DdlContext& context, const PgQuery__CreatedbStmt& statement) {
  SIDEDB_CO_TRY(check_may_manage_databases(context, "CREATE DATABASE"));
  const ParseNodeList options = SIDEDB_NODE_LIST(statement, options);
  const bool has_builtin_locale = std::ranges::any_of(options, [](const ParseNode* node) {
    return std::string_view(node->def_elem->defname) == "builtin_locale" && node->def_elem->arg != nullptr;
  });
  for (const ParseNode* node : options)
    SIDEDB_CO_TRY(check_database_option(*context.get_catalog(), *node->def_elem, has_builtin_locale));
  const std::string name = statement.dbname;
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kAddition));
  const AccessPointer access = context.get_catalog()->access;
  if (resolve_database(*access, name))
    co_return make_error(ErrorCode::kDuplicateDatabase, "database \"{}\" already exists", name);
  if (std::cmp_greater_equal(std::ranges::count(std::views::values(access->databases), false, &Database::is_dropped),
                             kMaximumDatabaseCount))
    co_return make_error(ErrorCode::kProgramLimitExceeded, "a cluster has at most {} databases", kMaximumDatabaseCount);
  // The database has the id of its first schema.
  const ObjectId id(context.allocate_ids());
  SIDEDB_CO_TRY(context.change_catalog(ChangeAccess{.databases = {{name, {id}}}}));
  SIDEDB_CO_TRY(context.change_catalog(PutSchema{{id, std::string(kDefaultSchemaName), "standard public schema", id}}));
  SIDEDB_CO_TRY(context.change_catalog(ChangeAccess{.objects = {{id, get_initial_access()->objects.at(ObjectId())}}}));
  co_return co_await context.commit_statement();
}

Task<Status> drop_database(DdlContext& context, const PgQuery__DropdbStmt& statement) {
  SIDEDB_CO_TRY(check_may_manage_databases(context, "DROP DATABASE"));
  const std::string name = statement.dbname;
  SessionState& session = context.get_session();
  if (name == session.connection.get_startup_request().database)
    co_return Error{ErrorCode::kObjectInUse, "cannot drop the currently open database"};
  if (is_default_database_name(name)) co_return make_unsupported_error("dropping the default database");
  if (resolve_database(*context.get_catalog()->access, name))
    SIDEDB_CO_TRY(co_await wait_until_database_is_unused(context, name, statement.n_options > 0));
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kExclusive));
  const CatalogPointer cluster = session.engine.get_cluster_catalog();
  const Result<ObjectId> id = resolve_database(*cluster->access, name);
  if (!id) co_return context.fail_unless_skipped(id.get_error(), statement.missing_ok != 0);
  const CatalogPointer catalog = select_database(cluster, *id);
  for (const Schema& schema : catalog->schemas)
    SIDEDB_CO_TRY(co_await drop_whole_schema(session.engine, catalog, schema));
  SIDEDB_CO_TRY(context.change_catalog(ChangeAccess{.databases = {{name, {*id, true}}}}));
  co_return co_await context.commit_statement();
}

Status check_database_privilege(const DdlContext& context, PrivilegeSet privilege) {
  const SessionState& session = context.get_session();
  const PrivilegeRequirement requirement{
      describe_database(context.get_catalog()->database, session.connection.get_startup_request().database), privilege};
  return get_authorization(session).check_requirements({&requirement, 1});
}

}  // namespace sidedb
