#include "page_server/indexes/index_sweeper.h"

#include <spdlog/spdlog.h>

#include "page_server/compaction/merge_policy.h"

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kReportTimeout = 2s;
// Stale entries show in the estimates only after compaction, whose duration is unknown. So the pause between two checks
// is a fraction of the time since the last load.
constexpr int kCheckIntervalDivisor = 4;
constexpr Duration kMaximumCheckInterval = 600s;
// A check reads the reports of all replicas. This further pause keeps its traffic independent of their number.
constexpr Duration kPausePerReplica = 2ms;
constexpr uint64_t kFilterMemoryDivisor = 4;  // of memory_bytes
// A replica sweeps a peer's shard once the index has had excess entries for this many read leases, plus this time for
// each entry.
constexpr uint64_t kPeerTimeoutLeaseCount = 3;
constexpr Duration kPeerTimeoutPerEntry = 2us;
constexpr uint64_t kDeletedRowsPerSweep = 50'000;

// The entries of index, if it certainly has more than threshold_percent per 100 rows. It reads no page.
std::optional<uint64_t> count_excess_index_entries(const Catalog& catalog, MapId index,
                                                   const std::map<NodeName, Result<ServerReport>>& reports,
                                                   uint64_t threshold_percent) {
  std::map<ShardId, uint64_t> entry_counts;
  std::map<ShardId, uint64_t> row_counts;
  const ShardMap& index_map = *catalog.find_map(index);
  for (const auto& [server, report] : reports) {
    if (!report) continue;
    for (const ReplicaReport& replica : report->replicas) {
      if (!replica.is_complete) continue;
      if (replica.map == index) {
        entry_counts[replica.shard] = std::max(entry_counts[replica.shard], replica.minimum_existing_rows);
      } else if (replica.map == index_map.table) {
        uint64_t& row_count = row_counts.try_emplace(replica.shard, UINT64_MAX).first->second;
        row_count = std::min(row_count, replica.maximum_existing_rows);
      }
    }
  }
  uint64_t entry_count = 0;
  uint64_t row_count = 0;
  for (const Shard& shard : index_map.shards) entry_count += entry_counts[shard.id];
  for (const Shard& shard : catalog.find_map(index_map.table)->shards) {
    if (!row_counts.contains(shard.id)) return std::nullopt;
    row_count += row_counts[shard.id];
  }
  if (Int128{entry_count} * 100 <= Int128{row_count} * threshold_percent) return std::nullopt;
  return entry_count;
}

std::vector<ReplicaPointer> list_complete_replicas(const ServerView& view, MapId map) {
  std::vector<ReplicaPointer> replicas = view.replicas;
  std::erase_if(replicas, [&](const ReplicaPointer& replica) {
    return replica->map != map || replica->state != ReplicaState::kComplete || replica->drop_lsn;
  });
  return replicas;
}

std::vector<ReplicaPointer> list_complete_replicas(const ServerView& view, MapId map, const std::set<ShardId>& shards) {
  std::vector<ReplicaPointer> replicas = list_complete_replicas(view, map);
  std::erase_if(replicas, [&](const ReplicaPointer& replica) { return !shards.contains(replica->shard); });
  return replicas;
}

// Each server that sweeps scans the whole table, so the least name is chosen, which involves few servers.
bool is_swept_by_peer(const Replica& replica, const ShardMap& map, const NodeConfig& config) {
  return estimate_view_size(replica.contents).size_bytes >= get_large_merge_bytes(replica, config.settings) &&
         std::ranges::min(map.find_shard(replica.shard)->replicas) != config.name;
}

std::vector<ShardView> list_contents(const std::vector<ReplicaPointer>& replicas) {
  std::vector<ShardView> contents;
  contents.reserve(replicas.size());
  for (const ReplicaPointer& replica : replicas) contents.push_back(replica->contents);
  return contents;
}

}  // namespace

Task<> IndexSweeper::sweep_indexes() {
  const Settings& settings = store_.get_config().settings;
  page_client_ = PageClient::create(cluster_, [this](MapId /*map*/, bool /*is_stale*/) -> Task<CatalogPointer> {
    co_return store_.get_view()->catalog;
  });
  spawn(lease_.renew_periodically(*page_client_, settings));
  Lsn last_publish_lsn;
  TimePoint load_time;
  TimePoint check_time;
  std::map<MapId, TimePoint> excess_times;  // since when each check has found excess entries
  for (;; co_await sleep_for(kPollInterval)) {
    ServerViewPointer view = store_.get_view();
    const CatalogPointer catalog = view->catalog;
    std::map<MapId, UnsweptShards> indexes = list_unswept_shards(*std::exchange(view, nullptr));
    std::erase_if(excess_times, [&](const auto& entry) { return !indexes.contains(entry.first); });
    const TimePoint now = get_monotonic_time();
    if (!catalog->recent_publishes.empty() && catalog->recent_publishes.back().publish_lsn != last_publish_lsn) {
      last_publish_lsn = catalog->recent_publishes.back().publish_lsn;
      load_time = check_time = now;
    }
    if (indexes.empty() || now < check_time) continue;
    const auto reports = co_await page_client_->read_server_reports({}, kReportTimeout);
    check_time = now + std::min((now - load_time) / kCheckIntervalDivisor, kMaximumCheckInterval);
    for (const auto& [server, report] : reports)
      check_time += kPausePerReplica * (report ? report->replicas.size() : 0);
    for (auto& [index, unswept] : indexes) {
      const std::optional<uint64_t> entry_count =
          count_excess_index_entries(*catalog, index, reports, settings.index_sweep_percent);
      const Duration peer_timeout =
          kPeerTimeoutLeaseCount * settings.read_lease_ms * 1ms + entry_count.value_or(0) * kPeerTimeoutPerEntry;
      if (!entry_count) {
        excess_times.erase(index);
        unswept.own_shards = unswept.shards_with_deleted_rows;
      } else if (now >= excess_times.try_emplace(index, now).first->second + peer_timeout) {
        unswept.own_shards.merge(unswept.peer_shards);
      }
      if (unswept.own_shards.empty()) continue;
      if (const Status status = co_await sweep_index(index, unswept.own_shards); !status) {
        spdlog::log(status.has_error(ErrorCode::kInternalError) ? spdlog::level::err : spdlog::level::info,
                    "the sweep of index {} failed and will be repeated: {}", index, status.get_error());
      }
    }
  }
}

std::map<MapId, IndexSweeper::UnsweptShards> IndexSweeper::list_unswept_shards(const ServerView& view) {
  auto previous_lsns = std::exchange(swept_publish_lsns_, {});  // forgets the shards that are gone
  std::map<MapId, UnsweptShards> indexes;
  for (const ReplicaPointer& replica : view.replicas) {
    const auto swept = swept_publish_lsns_.insert(previous_lsns.extract(replica->shard)).position;
    if (!replica->is_index || replica->drop_lsn || replica->state != ReplicaState::kComplete) continue;
    const ShardMap& map = *view.catalog->find_map(replica->map);
    // A load replaces no row of a table with a hidden key.
    if (map.last_publish_lsn > (swept == swept_publish_lsns_.end() ? Lsn() : swept->second) &&
        !view.catalog->find_table(map.table)->primary_key.empty()) {
      UnsweptShards& shards = indexes[replica->map];
      (is_swept_by_peer(*replica, map, store_.get_config()) ? shards.peer_shards : shards.own_shards)
          .insert(replica->shard);
      if (replica->deleted_row_count >= kDeletedRowsPerSweep) shards.shards_with_deleted_rows.insert(replica->shard);
    }
  }
  return indexes;
}

Task<Status> IndexSweeper::sweep_index(MapId index, const std::set<ShardId>& shards) {
  std::map<ShardId, Lsn> publish_lsns;
  std::map<ShardId, uint64_t> deleted_row_counts;
  uint64_t partition_count = 0;
  {
    const ServerViewPointer view = store_.get_view();
    const std::vector<ReplicaPointer> replicas = list_complete_replicas(*view, index, shards);
    for (const auto& replica : replicas) {
      publish_lsns[replica->shard] = view->catalog->find_map(index)->last_publish_lsn;
      deleted_row_counts[replica->shard] = replica->deleted_row_count;
    }
    partition_count = StaleEntryFinder::compute_partition_count(
        list_contents(replicas), store_.get_config().settings.memory_bytes / kFilterMemoryDivisor);
  }
  for (uint64_t i = 0; i < partition_count; ++i)
    SIDEDB_CO_TRY(co_await sweep_partition(index, shards, {i, partition_count}));
  for (const auto& [shard, lsn] : publish_lsns) swept_publish_lsns_[shard] = lsn;
  co_await run_on_loop(apply_loop_, [&] { return subtract_deleted_rows(index, deleted_row_counts); });
  ++sweep_count_;
  co_return Ok{};
}

Task<Status> IndexSweeper::sweep_partition(MapId index, const std::set<ShardId>& shards, KeyPartition partition) {
  const Lsn lsn = store_.get_applied_lsn();
  ServerViewPointer view = store_.get_view();  // after lsn, so that it holds everything up to it
  std::vector<ReplicaPointer> replicas = list_complete_replicas(*view, index, shards);
  if (replicas.empty()) co_return Ok{};
  const std::shared_ptr<const Table> table = view->catalog->find_table(view->catalog->find_map(index)->table);
  const auto has_history = [&](const ReplicaPointer& replica) { return replica->has_history_at(lsn); };
  if (lsn < table->schema_lsn || !std::ranges::all_of(replicas, has_history)) {
    co_return make_error(ErrorCode::kReplicaBehind, "the replicas of index {} cannot be read at LSN {} yet", index,
                         lsn);
  }
  const size_t index_position = std::ranges::find(table->indexes, index, &Index::id) - table->indexes.begin();
  if (index_position == table->indexes.size()) co_return Ok{};  // it is being dropped
  std::vector<ShardView> contents = list_contents(std::exchange(replicas, {}));
  view.reset();  // the other replicas' memtables and files must not be kept during the scan

  ReadLease::Pin pin = lease_.add_pin(lsn);
  lease_.request_renewal();
  const auto finder = co_await run_blocking(pool_, [&] {
    return std::make_unique<StaleEntryFinder>(*table, index_position, std::move(contents), lsn, partition);
  });
  SIDEDB_CO_TRY(co_await scan_table(table->id, lsn, *finder));
  pin.reset();

  for (size_t i = 0; i < finder->get_replicas().size(); ++i) {
    Result<SortedRun> run = co_await run_blocking(pool_, [&]() -> Result<SortedRun> {
      SIDEDB_TRY(directory_.check_space_for_rewrite(estimate_view_size(finder->get_replicas()[i]).size_bytes));
      return directory_.write_segments([&](SegmentBuilder& builder) { return finder->write_tombstones(i, builder); });
    });
    if (!run) co_return store_.report_read_error(run.get_error());
    run->load_stamp = VersionStamp{lsn, lsn};
    co_await run_on_loop(apply_loop_, [&] { return install_tombstones(index, *run); });
  }
  co_return Ok{};
}

Task<Status> IndexSweeper::scan_table(MapId table, Lsn lsn, StaleEntryFinder& finder) {
  ScanRange scan{table, {.lsn = lsn, .columns = finder.get_scan_columns()}};
  do {
    SIDEDB_CO_ASSIGN(ScanResponse response, co_await page_client_->scan_range(scan));
    SIDEDB_CO_TRY(co_await run_blocking(pool_, [&]() -> Status {
      SIDEDB_ASSIGN(const auto batch, ScanBatch::parse_bytes(std::move(response.batch)));
      return finder.add_rows(*batch);
    }));
    scan.request.range.begin = std::move(response.resume_key);
  } while (!scan.request.range.begin.empty());
  co_return Ok{};
}

Task<Ok> IndexSweeper::subtract_deleted_rows(MapId index, const std::map<ShardId, uint64_t>& row_counts) {
  for (const ReplicaPointer& replica : list_complete_replicas(*store_.get_view(), index)) {
    const auto row_count = row_counts.find(replica->shard);
    if (row_count == row_counts.end() || row_count->second == 0) continue;
    Replica swept = *replica;
    swept.deleted_row_count -= std::min(swept.deleted_row_count, row_count->second);
    store_.replace_replica(std::move(swept));
  }
  co_return Ok{};
}

Task<Ok> IndexSweeper::install_tombstones(MapId index, const SortedRun& run) {
  checkpointer_.track_run(run);
  for (const ReplicaPointer& replica : list_complete_replicas(*store_.get_view(), index)) {
    if (run.find_segments(replica->contents.range).empty()) continue;
    Replica swept = *replica;
    swept.add_run(run);
    store_.replace_replica(std::move(swept));
  }
  for (const SegmentPointer& segment : run.segments) swept_entry_count_ += segment->get_summary().row_count;
  co_return Ok{};
}

}  // namespace sidedb
