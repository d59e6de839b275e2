#include "page_server/reports/metadata_service.h"

#include <numeric>

#include "common/error_reason.h"
#include "page_server/replicas/retired_replicas.h"

#include "storage/encoding/shared_symbols.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 500ms;

}  // namespace

Task<Result<ServerProgress>> MetadataService::renew_read_lease(RenewReadLease request) {
  SIDEDB_CO_TRY(store_.get_retention().renew_lease(request.holder, request.lsn, request.gaps, get_monotonic_time()));
  co_return get_progress();
}

Task<Result<CatalogUpdate>> MetadataService::get_catalog_at(GetCatalogAt request) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.lsn, kApplyTimeout));
  Result<CatalogUpdate> update = co_await catalog_files_.read_update(request.known_lsn, request.lsn);
  if (!update.has_error(ErrorCode::kSnapshotTooOld) || store_.get_retention().is_position_too_old(request.lsn))
    co_return update;
  // The catalog was not collected: this server skipped that part of the log or lost its file, and another may still
  // have it.
  co_return add_reason(make_error(ErrorCode::kWrongServer, "page server {} has no catalog at LSN {}",
                                  store_.get_config().name, request.lsn),
                       kHistoryMissing);
}

Task<Result<ServerReport>> MetadataService::get_server_report(GetServerReport request) {
  // After a timeout, the report's applied_lsn shows how far behind the server is.
  std::ignore = co_await store_.wait_until_applied(request.minimum_lsn, kApplyTimeout);
  ServerReport report{get_progress()};
  const ServerViewPointer view = store_.get_view();
  if (run_estimates_.size() > 2 * view->replicas.size()) run_estimates_.clear();  // forgets the shards that are gone
  for (const ReplicaPointer& replica : view->replicas) {
    if (replica->drop_lsn) continue;
    const RunEstimates& estimates = get_run_estimates(*replica);
    SizeEstimate size = estimates.size;
    for (const MemtablePointer& memtable : replica->contents.memtables) {
      size.size_bytes += memtable->get_memory_bytes();
      size.row_count += memtable->get_version_count();
    }
    const bool is_complete = is_complete_copy(*view->catalog, *replica);
    if (request.needs_only_totals) {
      report.map_totals[replica->map].replica_count += is_complete;
      // Versions would overstate a table of frequently updated rows many times, and scans would plan its joins by that.
      uint64_t row_count = std::midpoint(estimates.row_bounds.first, estimates.row_bounds.second);
      for (const MemtablePointer& memtable : replica->contents.memtables) row_count += memtable->get_key_count();
      report.map_totals[replica->map].row_count += is_complete ? row_count : 0;
      continue;
    }
    const bool is_verified = is_complete && std::ranges::binary_search(request.shards_to_verify, replica->shard) &&
                             verifier_.poll_verification(replica->shard);
    const uint64_t minimum_rows = estimates.row_bounds.first;
    const uint64_t maximum_rows = estimates.row_bounds.second + size.row_count - estimates.size.row_count;
    report.replicas.push_back({replica->map, replica->shard, is_complete, size.size_bytes, size.row_count,
                               estimates.middle_key, is_verified, minimum_rows, maximum_rows,
                               replica->request_meter->measure_rate(get_monotonic_time())});
  }
  co_return report;
}

const MetadataService::RunEstimates& MetadataService::get_run_estimates(const Replica& replica) {
  const std::vector<RunPointer>& runs = replica.contents.runs;
  const auto is_same_run = [](const std::weak_ptr<const SortedRun>& known, const RunPointer& run) {
    return !known.owner_before(run) && !run.owner_before(known);
  };
  RunEstimates& estimates = run_estimates_[replica.shard];
  if (!std::ranges::equal(estimates.runs, runs, is_same_run)) {
    const ShardView view{replica.contents.range, {}, runs};
    estimates = {{runs.begin(), runs.end()},
                 estimate_view_size(view),
                 estimate_existing_row_bounds(view),
                 estimate_middle_key(view)};
  }
  return estimates;
}

Task<Result<ReplicaChanges>> MetadataService::poll_replica_changes(PollReplicaChanges request) {
  SIDEDB_CO_ASSIGN(ServerReport report, co_await get_server_report({request.minimum_lsn}));
  ReplicaChanges changes =
      report_tracker_.extract_changes(std::move(report), request.previous_token, get_environment().draw_random() | 1);
  if (!changes.has_more) changes.dropped_replicas = describe_dropped_replicas();
  co_return changes;
}

Task<Result<ListDroppedReplicas::Response>> MetadataService::list_dropped_replicas(ListDroppedReplicas request) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.minimum_lsn, kApplyTimeout));
  co_return describe_dropped_replicas();
}

std::vector<DroppedReplica> MetadataService::describe_dropped_replicas() const {
  std::vector<DroppedReplica> replicas;
  const ServerViewPointer view = store_.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    if (!replica->drop_lsn || is_retired_map(replica->map)) continue;
    replicas.push_back({replica->map, replica->shard, replica->contents.range, replica->is_index, replica->drop_lsn,
                        replica->dropped_replica_count,
                        store_.get_retention().may_have_reader_within(replica->get_dropped_lifetime(), replica->map,
                                                                      get_monotonic_time()),
                        is_complete_copy(*view->catalog, *replica), replica->creation_lsn});
  }
  return replicas;
}

Task<Result<IncompleteReplicas>> MetadataService::list_incomplete_replicas(ListIncompleteReplicas request) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.minimum_lsn, kApplyTimeout));
  if (!checkpointer_.is_caught_up()) {
    co_return make_error(ErrorCode::kReplicaBehind, "page server {} is catching up", store_.get_config().name);
  }
  IncompleteReplicas incomplete{store_.get_applied_lsn()};
  const ServerViewPointer view = store_.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    if (!replica->drop_lsn && !is_complete_copy(*view->catalog, *replica) && !is_joining(*view->catalog, *replica)) {
      incomplete.shards.push_back(replica->shard);
    }
  }
  std::ranges::sort(incomplete.shards);
  co_return incomplete;
}

Task<Result<GetSharedSymbols::Response>> MetadataService::get_shared_symbols(GetSharedSymbols request) {
  const ServerViewPointer view = store_.get_view();
  LoadedSegment largest;
  for (const ReplicaPointer& replica : view->replicas) {
    if (replica->map != request.map) continue;
    for (const RunPointer& run : replica->contents.runs) {
      for (const SegmentPointer& file : run->segments) {
        if (largest && file->get_summary().row_count <= largest->get_summary().row_count) continue;
        if (LoadedSegment segment = file->peek_loaded_segment()) largest = std::move(segment);
      }
    }
  }
  co_return largest ? list_shared_symbols(*largest) : GetSharedSymbols::Response();
}

bool MetadataService::is_complete_copy(const Catalog& catalog, const Replica& replica) const {
  return replica.state == ReplicaState::kComplete && checkpointer_.is_caught_up() &&
         checkpointer_.is_durable(replica.required_checkpoint) && !lacks_sealed_load(catalog, replica);
}

bool MetadataService::is_joining(const Catalog& catalog, const Replica& replica) const {
  const Shard& shard = catalog.find_map(replica.map)->find_shard_for_key(replica.contents.range.begin);
  return !shard.has_replica(store_.get_config().name);
}

bool MetadataService::lacks_sealed_load(const Catalog& catalog, const Replica& replica) const {
  if (replica.drop_lsn) return false;
  const ShardMap& map = *catalog.find_map(replica.map);
  // No seal counts on a joining replica: its promotion invalidates the seal.
  if (catalog.open_loads.empty() || is_joining(catalog, replica)) return false;
  return std::ranges::any_of(catalog.open_loads, [&](const auto& entry) {
    const auto& [id, load] = entry;
    if (!load.seal_lsn || std::ranges::count(load.begin.tables, map.table) == 0) return false;
    const Result<RunPointer> run = prepared_loads_.make_staged_run(catalog, id, replica.map, replica.contents.range);
    return !run || std::ranges::any_of((*run)->segments, [&](const SegmentPointer& segment) {
      return store_.get_damaged_staged_files().contains(get_file_name(*segment));
    });
  });
}

}  // namespace sidedb
