#include "log_client/log_reader.h"
#include "page_client/read_lease.h"
#include "runtime/rpc.h"
#include "simulation/cluster/clients.h"
#include "simulator/simulated_process.h"
#include "storage/scan/scan_batch.h"

namespace sidedb {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRenewalInterval = 500ms;
constexpr double kLongSnapshotChance = 0.3;

// Adds the rows of range to read. send_scan(ScanRange) returns a task with the response.
template <typename SendScan>
Task<Status> scan_table(Workload& workload, const Catalog& catalog, size_t table, KeyRange range, SnapshotRead& read,
                        SendScan send_scan) {
  const MapId map = catalog.find_table(get_table_name(table))->id;
  for (;;) {
    const auto target_bytes = static_cast<uint32_t>(1 + workload.events.draw_integer(20'000));
    const ScanRange scan{map, {range, *read.lsn, {ColumnId(1), ColumnId(2)}, {}, target_bytes}};
    SIDEDB_CO_ASSIGN(ScanResponse response, co_await send_scan(scan));
    const auto batch = *ScanBatch::parse_bytes(std::move(response.batch));
    for (size_t block = 0; block < batch->get_block_count(); ++block) {
      DecodedColumn keys;
      DecodedColumn values;
      SIDEDB_CHECK(batch->decode_column(block, 0, keys) && batch->decode_column(block, 1, values));
      for (size_t row = 0; row < batch->get_row_count(block); ++row) {
        if (std::exchange(read.rows.at({table, keys.integers[row]}), values.integers[row])) {
          workload.history.violations.push_back(fmt::format("a scan returned key {} twice", keys.integers[row]));
        }
      }
    }
    read.end_time = workload.events.get_time();
    if (response.resume_key.empty()) co_return Ok{};
    range.begin = std::move(response.resume_key);
  }
}

// Routes and renews its lease as a scan worker does.
class ScanClient {
 public:
  ScanClient(Workload& workload, const ClusterConfig& cluster)
      : workload_(workload),
        events_(workload.events),
        lease_duration_(cluster.nodes.front().settings.read_lease_ms * 1ms),
        log_reader_(LogReader::create(cluster)),
        page_client_(PageClient::create(cluster, std::bind_front(&ScanClient::get_routing_catalog, this))) {}

  Task<> run_scans() {
    spawn(renew_periodically());
    for (;; co_await sleep_for(events_.draw_duration(50ms, 1s))) {
      if (workload_.history.log.empty() || !workload_.is_running) continue;
      const uint64_t promotion_count = workload_.event_counts.get_count(ProtocolEvent::kPromotion);
      const Status status = co_await run_scan();
      const bool is_leased = is_lease_valid();
      lease_ = nullptr;
      if (status && is_leased && workload_.event_counts.get_count(ProtocolEvent::kPromotion) > promotion_count) {
        workload_.event_counts.add_event(ProtocolEvent::kLeasedScanAcrossPromotion);
      } else if (status.has_error(ErrorCode::kSnapshotTooOld) && !is_leased) {
        workload_.event_counts.add_event(ProtocolEvent::kCollectedHistory);
      } else if (!status && !is_retryable(status.get_error().code)) {
        workload_.history.violations.push_back(fmt::format("a scan {} a valid lease failed at {} ms: {}",
                                                           is_leased ? "with" : "without", events_.get_time() / 1ms,
                                                           status.get_error()));
      }
    }
  }

 private:
  struct Lease {
    Lsn lsn;
    std::map<NodeName, Duration> renewal_times;  // when the last request that each server answered was sent
    bool has_lapsed = false;                     // a server refused the first request, or may have let the lease expire
  };

  Task<CatalogPointer> get_routing_catalog(MapId map, bool is_stale) {
    if (is_stale) {
      const auto catalog = co_await log_reader_->read_catalog(newest_catalog_->lsn, kRequestTimeout);
      if (catalog && (*catalog)->lsn > newest_catalog_->lsn) newest_catalog_ = *catalog;
    }
    co_return newest_catalog_->find_map(map) ? newest_catalog_ : pinned_catalog_;
  }

  Task<Status> run_scan() {
    SnapshotRead read{.begin_time = events_.get_time()};
    SIDEDB_CO_ASSIGN(read.lsn, co_await log_reader_->read_latest_lsn(kRequestTimeout));
    // Without the lease the history may be gone: the scan must then fail.
    if (events_.draw_chance(0.7)) {
      lease_ = std::make_shared<Lease>(*read.lsn);
      co_await renew_lease(lease_);
    }
    SIDEDB_CO_TRY(co_await read_catalog(*read.lsn));
    for (size_t table = 0; table < kDataTableCount; ++table) {
      if (events_.draw_chance(0.25)) co_await sleep_for(events_.draw_duration(0s, lease_ ? 8s : 4s));
      SIDEDB_CO_TRY(co_await read_table(table, read));
    }
    workload_.history.reads.push_back(read);
    if (lease_ && events_.draw_chance(kLongSnapshotChance)) co_return co_await hold_snapshot(std::move(read));
    co_return Ok{};
  }

  // Repeats pinned_read, and reads at later positions, which have no lease.
  Task<Status> hold_snapshot(SnapshotRead pinned_read) {
    std::vector<SnapshotRead> unleased_reads;
    for (uint64_t count = events_.draw_integer(30); count > 0 && workload_.is_running; --count) {
      co_await sleep_for(events_.draw_duration(200ms, 1s));
      const Duration begin_time = events_.get_time();
      const Result<Lsn> lsn = co_await log_reader_->read_latest_lsn(kRequestTimeout);
      if (!lsn) continue;
      unleased_reads.push_back({.begin_time = begin_time, .lsn = *lsn});
      const Status status = co_await repeat_read(unleased_reads[events_.draw_integer(unleased_reads.size())]);
      const bool is_refused = status.has_error(ErrorCode::kSnapshotTooOld);
      if (!is_refused) SIDEDB_CO_TRY(status);
      SIDEDB_CO_TRY(co_await repeat_read(pinned_read));
      if (is_refused) workload_.event_counts.add_event(ProtocolEvent::kReadBeforeHistoryGap);
    }
    co_return Ok{};
  }

  Task<Status> repeat_read(SnapshotRead read) {
    SIDEDB_CO_TRY(co_await read_catalog(*read.lsn));
    read.rows.clear();
    for (size_t table = 0; table < kDataTableCount; ++table) SIDEDB_CO_TRY(co_await read_table(table, read));
    workload_.history.reads.push_back(std::move(read));
    co_return Ok{};
  }

  Task<Status> read_catalog(Lsn lsn) {
    SIDEDB_CO_ASSIGN(pinned_catalog_, co_await page_client_->read_catalog_at(lsn));
    if (pinned_catalog_->lsn > newest_catalog_->lsn) newest_catalog_ = pinned_catalog_;
    co_return Ok{};
  }

  Task<Status> read_table(size_t table, SnapshotRead& read) {
    cover_keys(read.rows, table, 0, kKeyCount);
    return scan_table(workload_, *pinned_catalog_, table, {}, read,
                      [this](const ScanRange& scan) { return page_client_->scan_range(scan); });
  }

  Task<> renew_periodically() {
    for (;; co_await sleep_for(kRenewalInterval)) {
      if (lease_ && !lease_->renewal_times.empty()) spawn(renew_lease(lease_));
    }
  }

  Task<> renew_lease(std::shared_ptr<Lease> lease) {
    const Duration request_time = events_.get_time();
    const bool is_first = lease->renewal_times.empty();
    const auto results =
        co_await page_client_->renew_read_lease(make_lease_request(lease->lsn.value, {lease->lsn}), kRenewalInterval);
    for (const auto& [server, result] : results) {
      if (is_first) {
        lease->has_lapsed |= !result && !workload_.lost_machines.contains(server);
        lease->renewal_times[server] = request_time;
      } else if (result || result.has_error(ErrorCode::kSnapshotTooOld)) {
        lease->has_lapsed |= may_have_expired(lease->renewal_times[server]);
        lease->renewal_times[server] = std::max(lease->renewal_times[server], request_time);
      }
    }
  }

  // The page server's clock may be fast.
  bool may_have_expired(Duration renewal_time) const {
    return events_.get_time() - renewal_time > lease_duration_ * 1'000'000 / (1'000'000 + kMaximumClockDriftPerMillion);
  }

  bool is_lease_valid() const {
    return lease_ && !lease_->has_lapsed && std::ranges::all_of(lease_->renewal_times, [&](const auto& renewal) {
             return workload_.lost_machines.contains(renewal.first) || !may_have_expired(renewal.second);
           });
  }

  Workload& workload_;
  EventQueue& events_;
  const Duration lease_duration_;
  std::unique_ptr<LogReader> log_reader_;
  std::unique_ptr<PageClient> page_client_;
  CatalogPointer newest_catalog_ = std::make_shared<Catalog>();
  CatalogPointer pinned_catalog_;
  std::shared_ptr<Lease> lease_;  // of the running scan
};

// Adds a violation for each row in read that has no entry in the copy-th replica of table's index.
Task<Status> check_index_replica(Workload& workload, const ClusterConfig& cluster, const Catalog& catalog, size_t table,
                                 size_t copy, const SnapshotRead& read) {
  const MapId index = catalog.find_table(get_table_name(table))->indexes.front().id;
  std::set<std::string> entries;
  for (const Shard& shard : catalog.find_map(index)->shards) {
    RpcChannel channel(cluster.find_node(shard.replicas.at(copy))->get_rpc_address());
    for (std::optional<KeyRange> remaining = shard.range; remaining;) {
      const ReadRange request{index, *remaining, {*read.lsn, *read.lsn}, Direction::kForward, 1000};
      SIDEDB_CO_ASSIGN(RangeReadResult result, co_await channel.call(request, kRequestTimeout));
      for (KeyedVersion& entry : result.rows) entries.insert(std::move(entry.key));
      remaining = std::move(result.remaining);
    }
  }
  for (const auto& [key, value] : read.rows) {
    if (!value || entries.contains(EncodedRow(key.key, *value).index_key)) continue;
    workload.history.violations.push_back(fmt::format("table {} key {} has no index entry", table, key.key));
  }
  co_return Ok{};
}

}  // namespace

Task<> run_scan_client(Workload& workload, const ClusterConfig& cluster) {
  ScanClient client(workload, cluster);
  co_await client.run_scans();
}

Task<Status> read_every_replica(Workload& workload, const ClusterConfig& cluster, const Catalog& catalog, Lsn lsn) {
  RpcChannelPool channels;
  for (size_t table = 0; table < kDataTableCount; ++table) {
    const ShardMap& map = *catalog.find_map(catalog.find_table(get_table_name(table))->id);
    for (size_t copy = 0; copy < map.replica_count; ++copy) {
      SnapshotRead read{.begin_time = workload.events.get_time(), .lsn = lsn};
      cover_keys(read.rows, table, 0, kKeyCount);
      for (const Shard& shard : map.shards) {
        RpcChannel& channel = channels.get_channel(cluster.find_node(shard.replicas.at(copy))->get_bulk_address());
        SIDEDB_CO_TRY(co_await scan_table(workload, catalog, table, shard.range, read,
                                          [&](const ScanRange& scan) { return channel.call(scan, kRequestTimeout); }));
      }
      SIDEDB_CO_TRY(co_await check_index_replica(workload, cluster, catalog, table, copy, read));
      workload.history.reads.push_back(std::move(read));
    }
  }
  co_return Ok{};
}

}  // namespace sidedb
