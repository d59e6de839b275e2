#include "sql/session/snapshot_sharing.h"

namespace sidedb {
namespace {

Result<SnapshotSharing*> get_sharing(SessionState& session) {
  if (SnapshotSharing* sharing = session.engine.get_snapshot_sharing()) return sharing;
  return Error{ErrorCode::kFeatureNotSupported, "snapshots can be exported and imported only on the primary"};
}

// It is asynchronous, which confines it to the row executor of the session.
Task<Result<Value>> export_statement_snapshot(FunctionCall call) {
  SessionState& session = *call.context.session;
  SIDEDB_CO_ASSIGN(SnapshotSharing* const sharing, get_sharing(session));
  call.context.can_restart = false;
  co_return make_checked_string(sharing->export_snapshot(session.transaction.snapshot_object_id.value_or(0)));
}

}  // namespace

Status set_transaction_snapshot(SessionState& session, std::string_view identifier) {
  SIDEDB_ASSIGN(SnapshotSharing* const sharing, get_sharing(session));
  if (session.transaction.snapshot_object_id)
    return Error{ErrorCode::kActiveSqlTransaction, "SET TRANSACTION SNAPSHOT must be called before any query"};
  if (!has_transaction_snapshot(session.transaction.isolation_level)) {
    return Error{ErrorCode::kFeatureNotSupported,
                 "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ"};
  }
  SIDEDB_ASSIGN(session.transaction.snapshot_object_id, sharing->import_snapshot(identifier));
  session.engine.set_isolation_level(session.transaction.isolation_level);
  return Ok{};
}

void register_snapshot_functions(FunctionRegistry& registry) {
  registry.add_function(
      {"pg_export_snapshot", {}, TypeId::kText, nullptr, Function::kVolatile, export_statement_snapshot});
}

}  // namespace sidedb
