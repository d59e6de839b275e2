#include "page_server/history/hold_usage.h"

namespace sidedb {
namespace {

// The versions of a replica's runs that the latest position does not see. An upper estimate.
uint64_t estimate_superseded_count(const ShardView& runs, uint64_t version_count) {
  return version_count - std::min(version_count, estimate_existing_row_bounds(runs).first);
}

// Each version that only a position needs was superseded by one of these.
uint64_t count_later_versions(const ShardView& runs, Lsn lsn) {
  uint64_t version_count = 0;
  for (const RunPointer& run : runs.runs) {
    if (run->compute_maximum_visibility() > lsn) version_count += estimate_run_size(*run, runs.range).row_count;
  }
  return version_count;
}

void add_replica_usage(const Replica& replica, std::span<const Lsn> positions, HoldUsage& usage) {
  const ShardView runs{replica.contents.range, {}, replica.contents.runs};
  const SizeEstimate size = estimate_view_size(runs);
  if (size.row_count == 0) return;
  const uint64_t superseded_count = estimate_superseded_count(runs, size.row_count);
  const uint64_t live_bytes = __uint128_t{size.size_bytes} * (size.row_count - superseded_count) / size.row_count;
  usage.row_count_by_map[replica.map] += size.row_count - superseded_count;
  uint64_t maximum_bytes = 0;
  for (const Lsn lsn : positions) {
    const uint64_t held_count =
        replica.drop_lsn ? size.row_count : std::min(superseded_count, count_later_versions(runs, lsn));
    const uint64_t held_bytes = __uint128_t{size.size_bytes} * held_count / size.row_count;
    usage.bytes_by_hold[lsn] += held_bytes;
    usage.live_bytes_by_hold[lsn] += live_bytes;
    maximum_bytes = std::max(maximum_bytes, held_bytes);
  }
  usage.total_bytes += maximum_bytes;
}

// A window keeps all schema changes since its begin. Any other hold keeps one file, which is not counted.
void add_catalog_usage(const Catalog& catalog, std::span<const CatalogHistoryFile> files, HoldUsage& usage) {
  for (const auto& [name, hold] : catalog.holds) {
    if (hold->definition.window_seconds == 0) continue;
    uint64_t size_bytes = 0;
    for (const CatalogHistoryFile& file : files) size_bytes += file.positions.end > hold->lsn ? file.size_bytes : 0;
    usage.bytes_by_hold[hold->lsn] = size_bytes;
    usage.total_bytes = std::max(usage.total_bytes, size_bytes);
  }
}

}  // namespace

HoldUsage estimate_hold_usage(ReplicaStore& store) {
  const ServerViewPointer view = store.get_view();
  HoldUsage usage;
  add_catalog_usage(*view->catalog, store.get_catalog_history().get_files(), usage);
  for (const ReplicaPointer& replica : view->replicas) {
    std::vector<Lsn> positions;
    for (const auto& [name, hold] : view->catalog->holds) {
      if (std::ranges::binary_search(hold->maps, replica->map)) positions.push_back(hold->lsn);
    }
    std::ranges::sort(positions);
    positions.erase(std::ranges::unique(positions).begin(), positions.end());
    if (!positions.empty()) add_replica_usage(*replica, positions, usage);
  }
  return usage;
}

Task<Result<HoldUsage>> measure_holds(ReplicaStore& store, DataDirectory& directory, Executor& pool) {
  HoldUsage usage = estimate_hold_usage(store);
  // The merges that free a hold's space need room first, so it goes well before the reserve is reached.
  const uint64_t required_bytes = 2 * store.get_config().settings.reserved_disk_bytes;
  const Status status = co_await run_blocking(pool, [&] { return directory.check_free_space(required_bytes); });
  usage.is_low_on_space = status.has_error(ErrorCode::kDiskFull);
  co_return usage;
}

}  // namespace sidedb
