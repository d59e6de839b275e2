#include "page_server/read_snapshot.h"

#include "common/error_reason.h"
#include "protocol/page_server_messages.h"

namespace sidedb {

Result<const ShardView*> ReadSnapshot::check_replica(const Replica* replica, MapId map, Lsn lsn,
                                                     Lsn required_lsn) const {
  if (applied_lsn_ < required_lsn) return store_.make_behind_error(required_lsn);
  if (!replica && applied_lsn_ < lsn) return store_.make_behind_error(lsn);
  const NodeName& server = store_.get_config().name;
  if (!replica || replica->state == ReplicaState::kIncomplete) {
    // Within the history horizon, the shard was moved before the drop, and another server still has it.
    const bool is_dropped = !view_->catalog->find_map(map) && map.value <= view_->catalog->last_object_id;
    if (!replica && is_dropped && lsn < store_.get_history_horizon()) {
      return make_error(ErrorCode::kSnapshotTooOld, "map {} was dropped, and page server {} has collected its history",
                        map, server);
    }
    Error error =
        make_error(ErrorCode::kWrongServer, "page server {} has no complete replica of the key in map {}", server, map);
    return is_dropped ? add_reason(std::move(error), kHistoryMissing) : error;
  }
  if (replica->drop_lsn && lsn >= replica->drop_lsn) {
    return make_error(ErrorCode::kUndefinedTable, "map {} was dropped at LSN {}", map, replica->drop_lsn);
  }
  if (!replica->has_history_at(lsn)) {
    return make_error(ErrorCode::kSnapshotTooOld,
                      "the history of map {} at LSN {} was collected; on page server {} its horizon is LSN {}", map,
                      lsn, server, replica->history_horizon);
  }
  return &replica->contents;
}

}  // namespace sidedb
