// Chooses the log position of a scan session's statements, and the grants that apply there.
#pragma once

#include "scan/query_context.h"

namespace sidedb {

constexpr std::string_view kSnapshotSetting = "sidedb.snapshot_lsn";
constexpr std::string_view kSnapshotTimeSetting = "sidedb.snapshot_time";
constexpr std::string_view kSnapshotLoadSetting = "sidedb.snapshot_before_load";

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
  std::string get_setting(std::string_view name) const;
  // The position that the session's settings select, or zero.
  Task<Result<Lsn>> resolve_selected_lsn();
  Task<Result<Lsn>> resolve_time(std::string text);
  void update_access(AccessPointer access);

  QueryContext& context_;
  std::optional<ObjectId> database_;  // set by the first statement, because an earlier position may lack the database
  SnapshotPointer transaction_snapshot_;  // if has_transaction_snapshot(), after the first query
  std::string transaction_label_;         // the kSnapshotLoadSetting that has selected it
  std::vector<MapId> held_tables_;        // of the load that resolve_selected_lsn() has found last
  // The last time that was resolved. Log nodes know older times less exactly, so it keeps its position.
  std::optional<std::pair<int64_t, Lsn>> resolved_time_;
};

}  // namespace sidedb
