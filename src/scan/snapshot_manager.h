// Chooses the log position of a scan session's statements, and the grants that apply there.
#pragma once

#include "scan/query_context.h"

namespace sidedb {

constexpr std::string_view kSnapshotSetting = "sidedb.snapshot_lsn";

class SnapshotManager {
 public:
  // context outlives the object.
  explicit SnapshotManager(QueryContext& context) : context_(context) {}

  // For a query. The first one fixes the snapshot of a transaction that has one.
  Task<Result<SnapshotPointer>> acquire_snapshot();
  bool reads_latest_position() const;
  Task<Result<SnapshotPointer>> pin_position_and_update_access();
  // The session gets the newest grants, because an older position must not restore a revoked privilege.
  Task<Status> update_access_for_position(const TableSource& snapshot, bool is_latest);
  // Gives the session the newest grants, without a position.
  Task<Status> refresh_access();
  // Call it at the end of each transaction.
  void release_position();

 private:
  // The position of the next statement: the one that the session set, the transaction's, or the latest.
  Task<Result<SnapshotPointer>> pin_position();
  void update_access(AccessPointer access);

  QueryContext& context_;
  SnapshotPointer transaction_snapshot_;  // if has_transaction_snapshot(), after the first query
};

}  // namespace sidedb
