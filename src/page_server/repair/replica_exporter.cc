#include "page_server/repair/replica_exporter.h"

#include "page_server/repair/run_salvage.h"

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
  SIDEDB_CO_ASSIGN(ReplicaPointer replica, get_source_replica(request));
  if (replica->has_unflushed_mutations() && replica->flushed_lsn < request.flushed_lsn) {
    SIDEDB_CO_TRY(co_await flusher_.flush_replica(request.shard));
    SIDEDB_CO_ASSIGN(replica, get_source_replica(request));
  }
  const Lsn applied_lsn = store_.get_applied_lsn();
  if (!request.ranges.empty()) {
    SIDEDB_CO_ASSIGN(replica, co_await extract_ranges(std::move(replica), request.ranges));
  }
  const uint64_t export_id = get_environment().draw_random();
  checkpointer_.add_pin(export_id, list_file_names({replica}), kPinDuration);
  co_return ReplicaExport{export_id, applied_lsn, replica->history_horizon, make_stored_runs(*replica),
                          replica->history_gaps};
}

Task<Result<ReplicaPointer>> ReplicaExporter::extract_ranges(ReplicaPointer replica, const KeyRanges& ranges) {
  Replica extracted{*replica, {replica->contents.range}};
  const std::vector<RunPointer> source_runs = replica->contents.runs;
  replica.reset();  // its memtables must be freed when they are flushed
  const Result<std::vector<SortedRun>> runs = co_await run_blocking(
      pool_, [&] { return rewrite_runs(directory_, source_runs, ranges, [](const SegmentPointer&) { return true; }); });
  if (!runs) co_return store_.report_read_error(runs.get_error());
  for (const SortedRun& run : std::views::reverse(*runs)) {
    checkpointer_.track_run(run);
    extracted.add_run(run);
  }
  co_return std::make_shared<const Replica>(std::move(extracted));
}

Task<Status> ReplicaExporter::release_export(ReleaseExport request) {
  checkpointer_.release_pin(request.export_id);
  if (!request.corrupt_file_name.empty()) {
    store_.report_damaged_file(request.corrupt_file_name,
                               fmt::format("a peer's copy of {} failed verification", request.corrupt_file_name));
  }
  co_return Ok{};
}

Result<ReplicaPointer> ReplicaExporter::get_source_replica(const ExportReplica& request) const {
  const ServerViewPointer view = store_.get_view();
  const Replica* replica = view->find_replica(request.shard);
  if (!replica || replica->state == ReplicaState::kIncomplete ||
      (replica->state == ReplicaState::kDamaged && request.ranges.empty())) {
    return make_error(ErrorCode::kWrongServer, "page server {} has no complete replica of shard {}",
                      store_.get_config().name, request.shard);
  }
  return ReplicaPointer(view, replica);
}

}  // namespace sidedb
