#include "log_client/log_reader.h"
#include "page_client/page_client.h"
#include "runtime/rpc.h"
#include "simulation/cluster/clients.h"
#include "storage/scan_batch.h"

namespace sidedb {
namespace {

constexpr Duration kRequestTimeout = 2s;

// Adds the rows of range to read. send_scan(ScanRange) returns a task with the response.
template <typename SendScan>
Task<Status> scan_table(Workload& workload, size_t table, KeyRange range, SnapshotRead& read, SendScan send_scan) {
  for (;;) {
    const auto target_bytes = static_cast<uint32_t>(1 + workload.events.draw_integer(20'000));
    const ScanRange scan{get_table_map(table), {range, *read.lsn, {ColumnId(1), ColumnId(2)}, {}, target_bytes}};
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
    if (response.resume_key.empty()) co_return Ok{};
    range.begin = std::move(response.resume_key);
  }
}

Task<Status> run_scan(Workload& workload, LogReader& log_reader, PageClient& page_client, uint64_t lease_holder) {
  SnapshotRead read{.begin_time = workload.events.get_time()};
  SIDEDB_CO_ASSIGN(read.lsn, co_await log_reader.read_latest_lsn(kRequestTimeout));
  for (size_t table = 0; table < kDataTableCount; ++table) {
    // Without the lease, or after a long sleep, the history may be gone: the scan must then fail.
    if (workload.events.draw_chance(0.8)) co_await page_client.renew_read_lease({lease_holder, *read.lsn}, 100ms);
    if (workload.events.draw_chance(0.2)) co_await sleep_for(workload.events.draw_duration(0s, 4s));
    cover_keys(read.rows, table, 0, kKeyCount);
    SIDEDB_CO_TRY(co_await scan_table(workload, table, {}, read,
                                      [&](const ScanRange& scan) { return page_client.scan_range(scan); }));
  }
  workload.history.reads.push_back(std::move(read));
  co_return Ok{};
}

}  // namespace

Task<> run_scan_client(Workload& workload, const ClusterConfig& cluster) {
  const std::unique_ptr<LogReader> log_reader = LogReader::create(cluster);
  CatalogPointer catalog = std::make_shared<Catalog>();
  const auto page_client = PageClient::create(cluster, [&](MapId map, bool is_stale) -> Task<CatalogPointer> {
    if (is_stale || !catalog->find_map(map)) {
      if (const auto newer = co_await log_reader->read_catalog(workload.history.observed_lsn, kRequestTimeout))
        catalog = *newer;
    }
    co_return catalog;
  });
  const uint64_t lease_holder = workload.events.draw_bits();
  for (;; co_await sleep_for(workload.events.draw_duration(50ms, 1s))) {
    if (workload.history.log.empty() || !workload.is_running) continue;
    std::ignore = co_await run_scan(workload, *log_reader, *page_client, lease_holder);
  }
}

Task<Status> read_every_replica(Workload& workload, const ClusterConfig& cluster, const Catalog& catalog, Lsn lsn) {
  RpcChannelPool channels;
  for (size_t table = 0; table < kDataTableCount; ++table) {
    const ShardMap& map = *catalog.find_map(get_table_map(table));
    for (size_t copy = 0; copy < map.replica_count; ++copy) {
      SnapshotRead read{.begin_time = workload.events.get_time(), .lsn = lsn};
      cover_keys(read.rows, table, 0, kKeyCount);
      for (const Shard& shard : map.shards) {
        RpcChannel& channel = channels.get_channel(cluster.find_node(shard.replicas.at(copy))->get_bulk_address());
        SIDEDB_CO_TRY(co_await scan_table(workload, table, shard.range, read,
                                          [&](const ScanRange& scan) { return channel.call(scan, kRequestTimeout); }));
      }
      workload.history.reads.push_back(std::move(read));
    }
  }
  co_return Ok{};
}

}  // namespace sidedb
