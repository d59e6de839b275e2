#include "scan/snapshot_source.h"
#include "catalog/databases.h"

namespace sidedb {
namespace {

constexpr Duration kLogTimeout = 30s;
constexpr Duration kRoutingTimeout = 2s;
constexpr Duration kReportTimeout = 200ms;
constexpr Duration kRowCountLifetime = 10s;
constexpr uint64_t kBufferMemoryDivisor = 8;
// For a shard that no page server has reported yet.
constexpr uint64_t kDefaultShardRowCount = 100'000;

}  // namespace

class SnapshotSource::Snapshot final : public TableSource {
 public:
  Snapshot(SnapshotSource& source, ReadLease::Pin pin, CatalogPointer catalog, std::optional<ObjectId> database)
      : source_(source),
        pin_(std::move(pin)),
        catalog_(std::move(catalog)),
        selected_catalog_(database ? select_database(catalog_, *database) : catalog_) {}

  Lsn get_lsn() const override { return pin_.get_deleter().lsn; }
  const Catalog& get_catalog() const override { return *selected_catalog_; }

  uint64_t estimate_row_count(MapId table) const override {
    const uint64_t shard_count = catalog_->find_map(table)->shards.size();
    const std::scoped_lock lock(source_.row_count_mutex_);
    const auto [replica_count, row_count] = source_.row_counts_[table];
    if (replica_count == 0) return kDefaultShardRowCount * shard_count;
    return std::max<uint64_t>(row_count * shard_count / replica_count, 1);
  }

  TableStatisticsPointer find_statistics(MapId table) const override {
    const std::scoped_lock lock(source_.row_count_mutex_);
    const auto entry = source_.statistics_.find({table, catalog_->find_table(table)->schema_lsn});
    return entry == source_.statistics_.end() ? nullptr : entry->second.lock();
  }

  std::unique_ptr<BatchStream> start_scan(TableScan scan) const override {
    scan.request.lsn = get_lsn();
    if (!scan.index_ranges.empty()) return start_index_scan(source_.index_context_, catalog_, std::move(scan));
    return source_.fetcher_->start_scan(*catalog_->find_map(scan.table), scan);
  }

 private:
  SnapshotSource& source_;
  ReadLease::Pin pin_;
  CatalogPointer catalog_;
  CatalogPointer selected_catalog_;
};

SnapshotSource::SnapshotSource(const ClusterConfig& cluster, const Settings& settings, ReadLease& lease,
                               ScanMetrics& metrics)
    : lease_(lease),
      log_reader_(LogReader::create(cluster)),
      page_client_(PageClient::create(cluster, std::bind_front(&SnapshotSource::get_routing_catalog, this))),
      fetcher_(BatchFetcher::create(*page_client_, metrics,
                                    {.cache_bytes = settings.chunk_cache_bytes,
                                     .buffer_bytes = settings.memory_bytes / kBufferMemoryDivisor,
                                     .request_count = settings.thread_count + 1},
                                    [&cluster](const NodeName& server) {
                                      const NodeConfig* node = cluster.find_node(server);
                                      return node == nullptr ? server : node->host;
                                    })),
      index_context_{get_current_loop(), *page_client_, unit_cache_, *fetcher_, metrics},
      copy_budget_{settings.memory_bytes / 4} {}

Task<Result<Lsn>> SnapshotSource::read_latest_lsn() { return log_reader_->read_latest_lsn(kLogTimeout); }

Task<Result<LsnBounds>> SnapshotSource::find_lsn_at_time(int64_t unix_microseconds) {
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await read_latest_lsn());
  co_return co_await log_reader_->find_lsn_at_time(lsn, unix_microseconds, kLogTimeout);
}

Task<Result<SnapshotPointer>> SnapshotSource::pin_snapshot(Lsn lsn, bool is_recent, std::optional<ObjectId> database) {
  ReadLease::Pin pin = lease_.add_pin(lsn);
  if (!is_recent) lease_.request_renewal();
  return create_snapshot(std::move(pin), std::nullopt, database);
}

Task<Result<SnapshotPointer>> SnapshotSource::borrow_snapshot(Lsn lsn, Lsn catalog_lsn) {
  return create_snapshot(ReadLease::Pin(nullptr, {lsn}), catalog_lsn);
}

Task<Result<SnapshotPointer>> SnapshotSource::create_snapshot(ReadLease::Pin pin, std::optional<Lsn> catalog_lsn,
                                                              std::optional<ObjectId> database) {
  Result<CatalogPointer> result = newest_catalog_;
  if (newest_catalog_->lsn != catalog_lsn) result = co_await page_client_->read_catalog_at(pin.get_deleter().lsn);
  if (!result) co_return describe_read_failure(result.get_error());
  const CatalogPointer& catalog = *result;
  if (catalog->lsn > newest_catalog_->lsn) newest_catalog_ = catalog;
  std::erase_if(pinned_catalogs_, [&](const auto& other) { return other.expired() || other.lock() == catalog; });
  pinned_catalogs_.push_back(catalog);
  co_return std::make_shared<const Snapshot>(*this, std::move(pin), catalog, database);
}

Task<CatalogPointer> SnapshotSource::get_routing_catalog(MapId map, bool is_stale) {
  if (is_stale) {
    const Result<CatalogPointer> catalog = co_await log_reader_->read_catalog(newest_catalog_->lsn, kRoutingTimeout);
    if (catalog && (*catalog)->lsn > newest_catalog_->lsn) newest_catalog_ = *catalog;
  }
  CatalogPointer routing_catalog = newest_catalog_;
  for (size_t i = pinned_catalogs_.size(); i > 0 && routing_catalog->find_map(map) == nullptr; --i) {
    if (CatalogPointer older = pinned_catalogs_[i - 1].lock()) routing_catalog = std::move(older);
  }
  co_return routing_catalog;
}

Task<> SnapshotSource::refresh_statistics(SnapshotPointer snapshot, std::vector<MapId> tables) {
  // Other sources may hide indexes, and all snapshots share the statistics.
  if (dynamic_cast<const Snapshot*>(snapshot.get()) == nullptr) co_return;
  std::vector<std::shared_ptr<const Table>> definitions;
  std::vector<Task<TableStatisticsPointer>> tasks;
  for (const MapId id : tables) {
    const std::shared_ptr<const Table> table = snapshot->get_catalog().find_table(id);
    if (!table) continue;
    definitions.push_back(table);
    tasks.push_back(statistics_cache_.get_statistics(table, snapshot->get_catalog(), snapshot->get_lsn()));
  }
  const std::vector<TableStatisticsPointer> statistics = co_await wait_for_all(std::move(tasks));
  const std::scoped_lock lock(row_count_mutex_);
  std::erase_if(statistics_, [](const auto& entry) { return entry.second.expired(); });
  for (size_t i = 0; i < statistics.size(); ++i)
    statistics_[{definitions[i]->id, definitions[i]->schema_lsn}] = statistics[i];
}

Task<> SnapshotSource::refresh_row_counts(const Catalog& catalog) {
  const bool has_changed = std::ranges::any_of(catalog.maps, [&](const auto& map) {
    return std::max(map.second->placement_lsn, map.second->last_publish_lsn) > row_count_lsn_;
  });
  const bool has_new_shards = std::exchange(row_count_last_shard_, catalog.last_shard_id) < catalog.last_shard_id;
  if (!has_changed && !has_new_shards && get_monotonic_time() < row_count_expiry_) co_return;
  const auto reports = co_await page_client_->read_server_reports({.needs_only_totals = true}, kReportTimeout);
  row_count_expiry_ = get_monotonic_time() + kRowCountLifetime;
  row_count_lsn_ = catalog.lsn;
  std::map<MapId, MapTotals> row_counts;
  for (const auto& [server, report] : reports) {
    if (!report) continue;
    for (const auto& [map, totals] : report->map_totals) {
      row_counts[map].replica_count += totals.replica_count;
      row_counts[map].row_count += totals.row_count;
    }
  }
  const std::scoped_lock lock(row_count_mutex_);
  row_counts_ = std::move(row_counts);
}

}  // namespace sidedb
