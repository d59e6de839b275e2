#include "page_server/reads/read_snapshot.h"

#include "common/error_reason.h"
#include "protocol/page_server_messages.h"

namespace sidedb {
namespace {

// False for a map that catalog has, or that a later record creates. The maps that loaders build for DDL keep the ids of
// their staging tables, which are a range of their own.
bool is_map_dropped(const Catalog& catalog, MapId map) {
  static const MapId kLastOrdinaryMap = Catalog().last_staging_map;
  return !catalog.find_map(map) &&
         map <= (map > kLastOrdinaryMap ? catalog.last_staging_map : MapId(catalog.last_object_id));
}

}  // namespace

Result<const ShardView*> ReadSnapshot::check_replica(const Replica* replica, MapId map, Lsn lsn,
                                                     Lsn required_lsn) const {
  if (applied_lsn_ < required_lsn) return store_.make_behind_error(required_lsn);
  if (!replica && applied_lsn_ < lsn) return store_.make_behind_error(lsn);
  const NodeName& server = store_.get_config().name;
  if (!replica || replica->state == ReplicaState::kIncomplete) {
    // The shard may have been moved before the drop. Its server may have an earlier horizon, if this one was cut off.
    const bool is_dropped = is_map_dropped(*view_->catalog, map);
    if (!replica && is_dropped && lsn < store_.get_history_horizon()) {
      return add_reason(make_error(ErrorCode::kSnapshotTooOld,
                                   "map {} was dropped, and page server {} has collected its history", map, server),
                        kHistoryMissing);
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
