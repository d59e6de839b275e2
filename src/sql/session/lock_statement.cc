#include "sql/session/lock_statement.h"

#include "sql/access/access_checks.h"

namespace sidedb {

Status check_may_lock(const SessionAuthorization& authorization, const Catalog& catalog,
                      const CatalogRelation& relation, TableLockMode mode) {
  SIDEDB_TRY(authorization.check_requirements(list_requirements(catalog, relation, 0)));
  PrivilegeSet privileges = kMaintainPrivilege | kUpdatePrivilege | kDeletePrivilege | kTruncatePrivilege;
  if (mode <= TableLockMode::kRowExclusive) privileges |= kInsertPrivilege;
  if (mode == TableLockMode::kAccessShare) privileges |= kSelectPrivilege;
  const NamedObject object = describe_object(relation);
  if (authorization.has_any_privilege(object.kind, object.id, privileges)) return Ok{};
  return make_permission_error(object);
}

Task<Result<std::shared_ptr<const Table>>> lock_table_by_name(SessionState& session, const PgQuery__RangeVar& relation,
                                                              TableLockMode mode, LockWaitPolicy policy) {
  const QualifiedName name{relation.schemaname, relation.relname};
  const SearchPath& search_path = session.connection.get_settings().get_search_path();
  const LockTimeoutScope timeout(session);
  // After a wait, the name may denote another table.
  for (MapId locked_table;;) {
    const CatalogPointer catalog = session.engine.get_catalog();
    if (find_relation(*catalog, name, search_path).view)
      co_return make_unsupported_error("LOCK or COPY FROM on a view");
    SIDEDB_CO_ASSIGN(auto table, resolve_table(*catalog, name, search_path));
    SIDEDB_CO_TRY(check_may_lock(get_authorization(session), *catalog, {RelationKind::kTable, table}, mode));
    if (std::exchange(locked_table, table->id) == table->id) co_return table;
    const Status status = co_await session.engine.lock_table(table->id, mode, policy);
    if (policy == LockWaitPolicy::kFail && status.has_error(ErrorCode::kLockNotAvailable)) {
      co_return Error{ErrorCode::kLockNotAvailable, fmt::format("could not obtain lock on relation \"{}\"", name),
                      status.get_error().detail};
    }
    SIDEDB_CO_TRY(status);
  }
}

// PostgreSQL numbers the same modes from 1.
TableLockMode get_lock_mode(const PgQuery__LockStmt& statement) {
  return static_cast<TableLockMode>(statement.mode - 1);
}

Task<Result<ExecutionResult>> execute_lock_statement(SessionState& session, const PgQuery__LockStmt& statement) {
  const LockWaitPolicy policy = statement.nowait != 0 ? LockWaitPolicy::kFail : LockWaitPolicy::kWait;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, relations)) {
    SIDEDB_CO_TRY(co_await lock_table_by_name(session, *node->range_var, get_lock_mode(statement), policy));
  }
  session.engine.observe_latest_commit();
  co_return ExecutionResult{"LOCK TABLE"};
}

}  // namespace sidedb
