// Pins log positions for a scan worker's statements, without the primary.
#pragma once

#include "log_client/log_reader.h"
#include "page_client/read_lease.h"
#include "scan/batch_fetcher.h"
#include "scan/index_scan.h"
#include "scan/scan_unit_cache.h"
#include "scan/snapshot_row_reader.h"
#include "statistics/statistics_cache.h"

namespace sidedb {

// Its history is kept until it is destroyed.
using SnapshotPointer = std::shared_ptr<const TableSource>;

// Belongs to the event loop that created it and lives as long as its node.
class SnapshotSource {
 public:
  SnapshotSource(const ClusterConfig& cluster, const Settings& settings, ReadLease& lease, ScanMetrics& metrics);

  // A committed position that includes everything acknowledged before this call.
  Task<Result<Lsn>> read_latest_lsn();
  // Considers every commit that was acknowledged before the call.
  Task<Result<LsnBounds>> find_lsn_at_time(int64_t unix_microseconds);
  // lsn is committed. is_recent: it has just been returned by read_latest_lsn().
  // With database, its catalog has only the objects of that one.
  Task<Result<SnapshotPointer>> pin_snapshot(Lsn lsn, bool is_recent, std::optional<ObjectId> database = std::nullopt);
  // For a position that another worker has pinned, and at which Catalog::lsn is catalog_lsn.
  Task<Result<SnapshotPointer>> borrow_snapshot(Lsn lsn, Lsn catalog_lsn);
  // Refreshes the snapshots' row count estimates, unless they are recent and no load was published since. It waits
  // only briefly for page servers.
  Task<> refresh_row_counts(const Catalog& catalog);
  // Makes the statistics of tables available through the snapshots. See StatisticsCache.
  Task<> refresh_statistics(SnapshotPointer snapshot, std::vector<MapId> tables);
  // See assign_scan_units(). snapshot must stay valid during the call.
  Task<ScanUnitsPointer> get_scan_units(const TableSource& snapshot, MapId table, std::vector<NodeName> workers,
                                        uint64_t minimum_row_count = kMinimumUnitRowCount) {
    return unit_cache_.get_units(snapshot.get_catalog(), snapshot.get_lsn(), table, std::move(workers),
                                 minimum_row_count);
  }
  SnapshotRowReader create_row_reader(SnapshotPointer snapshot, StatementPacer& pacer) {
    return {std::move(snapshot), *page_client_, copy_budget_, pacer};
  }
  // It routes to the tables of the pinned snapshots.
  PageClient& get_page_client() { return *page_client_; }
  // The memory of the row readers' copies of maps.
  uint64_t get_copied_bytes() const { return copy_capacity_bytes_ - copy_budget_.available_bytes; }

 private:
  class Snapshot;

  Task<Result<SnapshotPointer>> create_snapshot(ReadLease::Pin pin, std::optional<Lsn> catalog_lsn,
                                                std::optional<ObjectId> database = std::nullopt);
  Task<CatalogPointer> get_routing_catalog(MapId map, bool is_stale);

  ReadLease& lease_;
  std::unique_ptr<LogReader> log_reader_;
  std::unique_ptr<PageClient> page_client_;
  ScanUnitCache unit_cache_{*page_client_};
  StatisticsCache statistics_cache_{*page_client_};
  std::unique_ptr<BatchFetcher> fetcher_;
  IndexScanContext index_context_;
  MapCopyBudget copy_budget_;
  const uint64_t copy_capacity_bytes_ = copy_budget_.available_bytes;
  // The newest catalog seen, and the catalogs of the snapshots, which may have tables that it has lost.
  CatalogPointer newest_catalog_ = std::make_shared<Catalog>();
  std::vector<std::weak_ptr<const Catalog>> pinned_catalogs_;

  TimePoint row_count_expiry_;
  ShardId row_count_last_shard_;
  Lsn row_count_lsn_;
  std::mutex row_count_mutex_;
  std::map<MapId, MapTotals> row_counts_;
  // By table and Table::schema_lsn. They belong to statistics_cache_, and row_count_mutex_ guards the map.
  std::map<std::pair<MapId, Lsn>, std::weak_ptr<const TableStatistics>> statistics_;
};

}  // namespace sidedb
