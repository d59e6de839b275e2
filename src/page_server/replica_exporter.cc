#include "page_server/replica_exporter.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 1s;
// A receiver that needs longer exports again, and keeps the files that it has.
constexpr Duration kPinDuration = 120s;

}  // namespace

Task<Result<ReplicaExport>> ReplicaExporter::export_replica(ExportReplica request) {
  // After a restart the runs may hold versions that are ahead of the applied position.
  const Lsn minimum_lsn = std::max({request.minimum_lsn, request.flushed_lsn, store_.get_catalog_position()});
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(minimum_lsn, kApplyTimeout));
  SIDEDB_CO_ASSIGN(ReplicaPointer replica, get_complete_replica(request.shard));
  if (replica->has_unflushed_mutations() && replica->flushed_lsn < request.flushed_lsn) {
    SIDEDB_CO_TRY(co_await flusher_.flush_replica(request.shard));
    SIDEDB_CO_ASSIGN(replica, get_complete_replica(request.shard));
  }
  const uint64_t export_id = get_environment().draw_random();
  checkpointer_.add_pin(export_id, replica, kPinDuration);
  co_return ReplicaExport{export_id, store_.get_applied_lsn(), replica->history_horizon, make_stored_runs(*replica)};
}

Task<Status> ReplicaExporter::release_export(ReleaseExport request) {
  checkpointer_.release_pin(request.export_id);
  if (!request.corrupt_file_name.empty()) {
    store_.report_damaged_file(request.corrupt_file_name,
                               fmt::format("a peer's copy of {} failed verification", request.corrupt_file_name));
  }
  co_return Ok{};
}

Result<ReplicaPointer> ReplicaExporter::get_complete_replica(ShardId shard) const {
  const ServerViewPointer view = store_.get_view();
  const Replica* replica = view->find_replica(shard);
  if (!replica || replica->state != ReplicaState::kComplete) {
    return make_error(ErrorCode::kWrongServer, "page server {} has no complete replica of shard {}",
                      store_.get_config().name, shard);
  }
  return ReplicaPointer(view, replica);
}

}  // namespace sidedb
