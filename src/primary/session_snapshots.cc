#include "primary/session_snapshots.h"

#include "primary/session.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumExportsPerTransaction = 64;

}  // namespace

SnapshotSharing* Session::get_snapshot_sharing() {
  if (!shared_snapshots_) shared_snapshots_ = std::make_shared<SessionSnapshots>(*this);
  return shared_snapshots_.get();
}

SessionSnapshots::~SessionSnapshots() {
  for (const std::string& identifier : exported_identifiers_)
    session_.shared_.exported_snapshots.remove_snapshot(identifier);
}

Result<std::string> SessionSnapshots::export_snapshot(uint32_t last_object_id) {
  if (exported_identifiers_.size() == kMaximumExportsPerTransaction) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a transaction exports at most {} snapshots",
                      kMaximumExportsPerTransaction);
  }
  LockOwnerPointer holder = session_.shared_.owners.create_owner();
  holder->set_snapshot(session_.snapshot_);
  // Waits for a visit that has passed holder too early, and must therefore still find the session's own snapshot.
  session_.shared_.owners.visit_owners([](const LockOwner& /*owner*/) {});
  session_.transaction_.observe_lsn(session_.snapshot_);
  return exported_identifiers_.emplace_back(session_.shared_.exported_snapshots.add_snapshot(
      {std::move(holder), session_.database_.get_database(), last_object_id}));
}

Result<uint32_t> SessionSnapshots::import_snapshot(std::string_view identifier) {
  if (session_.get_savepoint_count() > 0)
    return Error{ErrorCode::kActiveSqlTransaction, "SET TRANSACTION SNAPSHOT must be called before any savepoint"};
  SIDEDB_ASSIGN(const ExportedSnapshot snapshot, session_.shared_.exported_snapshots.get_snapshot(identifier));
  if (snapshot.database != session_.database_.get_database())
    return Error{ErrorCode::kFeatureNotSupported, "cannot import a snapshot from a different database"};
  imported_holder_ = snapshot.holder;
  session_.snapshot_ = snapshot.holder->get_snapshot();
  session_.owner_.set_snapshot(session_.snapshot_);
  session_.transaction_.observe_lsn(session_.snapshot_);
  return snapshot.last_object_id;
}

}  // namespace sidedb
