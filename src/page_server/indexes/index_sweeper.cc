#include "page_server/indexes/index_sweeper.h"

#include <spdlog/spdlog.h>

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
// A replica sweeps a peer's shard once the index has had excess entries for this many read leases, plus this time for
// each entry.
constexpr uint64_t kPeerTimeoutLeaseCount = 3;
constexpr Duration kPeerTimeoutPerEntry = 2us;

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
    if (participant_.has_running_sweep()) continue;
    const CatalogPointer catalog = store_.get_view()->catalog;
    std::map<MapId, UnsweptShards> indexes = participant_.list_unswept_shards();
    std::erase_if(excess_times, [&](const auto& entry) { return !indexes.contains(entry.first); });
    const TimePoint now = get_monotonic_time();
    if (!catalog->recent_publishes.empty() && catalog->recent_publishes.back().publish_lsn != last_publish_lsn) {
      last_publish_lsn = catalog->recent_publishes.back().publish_lsn;
      load_time = check_time = now;
    }
    if (indexes.empty() || now < check_time) continue;
    const auto reports = co_await page_client_->read_server_reports({}, kReportTimeout);
    check_time = now + std::min((now - load_time) / kCheckIntervalDivisor, kMaximumCheckInterval);
    std::vector<const NodeConfig*> responsive_servers;
    for (const auto& [server, report] : reports) {
      if (!report) continue;
      check_time += kPausePerReplica * report->replicas.size();
      if (const NodeConfig* node = cluster_.find_node(server)) responsive_servers.push_back(node);
    }
    for (auto& [index, unswept] : indexes) {
      const std::optional<uint64_t> entry_count =
          count_excess_index_entries(*catalog, index, reports, settings.index_sweep_percent);
      const Duration peer_timeout =
          kPeerTimeoutLeaseCount * settings.read_lease_ms * 1ms + entry_count.value_or(0) * kPeerTimeoutPerEntry;
      SweepScope scope = SweepScope::kOwnShards;
      if (!entry_count) {
        excess_times.erase(index);
        scope = SweepScope::kDeletedRows;
      } else if (now >= excess_times.try_emplace(index, now).first->second + peer_timeout) {
        scope = SweepScope::kAllShards;
      }
      if (unswept.select_shards(scope).empty()) continue;
      const Status status = co_await coordinator_.run_sweep(responsive_servers, index, scope);
      if (!status && !status.has_error(ErrorCode::kObjectInUse)) {
        spdlog::log(status.has_error(ErrorCode::kInternalError) ? spdlog::level::err : spdlog::level::info,
                    "the sweep of index {} failed and will be repeated: {}", index, status.get_error());
      }
    }
  }
}

}  // namespace sidedb
