#include "page_server/metadata_service.h"

#include "storage/shared_symbols.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 500ms;

}  // namespace

Task<Result<ServerProgress>> MetadataService::renew_read_lease(RenewReadLease request) {
  SIDEDB_CO_TRY(store_.get_retention().renew_lease(request.holder, request.lsn, get_monotonic_time()));
  co_return get_progress();
}

Task<Result<std::optional<CatalogPointer>>> MetadataService::get_catalog_at(GetCatalogAt request) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.lsn, kApplyTimeout));
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, store_.get_catalog_history().get_catalog_at(request.lsn));
  if (request.known_lsn && catalog->lsn == request.known_lsn) co_return std::nullopt;
  co_return catalog;
}

Task<Result<ServerReport>> MetadataService::get_server_report(GetServerReport request) {
  // After a timeout, the report's applied_lsn shows how far behind the server is.
  std::ignore = co_await store_.wait_until_applied(request.minimum_lsn, kApplyTimeout);
  ServerReport report{get_progress()};
  const ServerViewPointer view = store_.get_view();
  for (const ReplicaPointer& replica : view->replicas) {
    if (replica->drop_lsn) continue;
    const SizeEstimate size = estimate_view_size(replica->contents);
    const bool is_complete = replica->state == ReplicaState::kComplete && checkpointer_.is_caught_up() &&
                             checkpointer_.is_durable(replica->required_checkpoint) &&
                             !lacks_sealed_load(*view->catalog, *replica);
    const bool is_verified = is_complete && std::ranges::binary_search(request.shards_to_verify, replica->shard) &&
                             verifier_.poll_verification(replica->shard);
    const auto [minimum_rows, maximum_rows] = estimate_existing_row_bounds(replica->contents);
    report.replicas.push_back({replica->map, replica->shard, is_complete, size.size_bytes, size.row_count,
                               estimate_middle_key(replica->contents), is_verified, minimum_rows, maximum_rows});
  }
  co_return report;
}

Task<Result<GetSharedSymbols::Response>> MetadataService::get_shared_symbols(GetSharedSymbols request) {
  const ServerViewPointer view = store_.get_view();
  const Segment* largest = nullptr;
  for (const ReplicaPointer& replica : view->replicas) {
    if (replica->map != request.map) continue;
    for (const RunPointer& run : replica->contents.runs) {
      for (const SegmentPointer& segment : run->segments) {
        if (!largest || segment->get_summary().row_count > largest->get_summary().row_count) largest = segment.get();
      }
    }
  }
  co_return largest ? list_shared_symbols(*largest) : GetSharedSymbols::Response();
}

bool MetadataService::lacks_sealed_load(const Catalog& catalog, const Replica& replica) const {
  const ShardMap& map = *catalog.find_map(replica.map);
  // No seal counts on a joining replica: its promotion invalidates the seal.
  if (!map.find_shard(replica.shard)->has_replica(store_.get_config().name)) return false;
  return std::ranges::any_of(catalog.open_loads, [&](const auto& entry) {
    const auto& [id, load] = entry;
    return load.seal_lsn && std::ranges::count(load.begin.tables, map.table) > 0 &&
           !prepared_loads_.make_staged_run(catalog, id, replica.map, replica.contents.range);
  });
}

}  // namespace sidedb
