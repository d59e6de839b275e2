#include "primary/retention.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "catalog/placement_summary.h"
#include "catalog/skipped_positions.h"
#include "page_client/read_lease.h"
#include "runtime/memory_pressure.h"

namespace sidedb {
namespace {

constexpr Duration kProgressInterval = 50ms;
// Each poll of a page server takes three packets, so a large cluster is polled less often.
constexpr Duration kProgressIntervalPerServer = 1500us;
constexpr Duration kMaximumProgressInterval = 150ms;
constexpr Duration kProgressTimeout = 500ms;
constexpr Duration kEvictionInterval = 500ms;
constexpr Duration kDropInterval = 3ms;
// Between two batches of dropped commits, because the log writer may be waiting for the same core.
constexpr Duration kDropPause = 40us;
constexpr Duration kBacklogInterval = 10ms;
// During a long failure of page servers, the backlog omits the commits that are older than these samples.
constexpr size_t kMaximumBacklogSamples = 100'000;
constexpr Duration kCacheResizeInterval = 200ms;
constexpr size_t kCommitsPerDrop = 32;
constexpr size_t kEvictionsPerRecord = 32;

std::optional<ServerProgress> find_progress(const PageServerStates& servers, const NodeName& server) {
  const auto found = servers.find(server);
  return found == servers.end() ? std::nullopt : found->second.progress;
}

// Zero if no server with a shard is responsive.
Lsn compute_applied_lsn(const ReplicaCounts& holders, const PageServerStates& servers) {
  std::optional<Lsn> applied_lsn;
  for (const auto& [server, state] : servers) {
    if (!state.is_responsive || !state.progress || !holders.contains(server)) continue;
    applied_lsn = std::min(applied_lsn.value_or(Lsn::get_maximum()), state.progress->applied_lsn);
  }
  return applied_lsn.value_or(Lsn());
}

bool exceeds_retention_limit(Lsn flushed_lsn, Lsn commit_lsn, const SharedState& shared) {
  return count_log_bytes(*shared.sequencer.get_catalog().catalog, flushed_lsn, commit_lsn) >
         shared.settings.log_retention_limit_bytes;
}

// The lowest flushed position of the servers that need the log; zero if one of them has not reported any.
Lsn compute_truncation_lsn(const ReplicaCounts& holders, const PageServerStates& servers,
                           const std::set<NodeName>& dead_servers, Lsn commit_lsn, const SharedState& shared) {
  Lsn truncation_lsn = commit_lsn;
  // A server without a shard may have replicas of dropped maps, which snapshots still read. It keeps the log until it
  // is silent or lags for as long as would cost it any other replica.
  for (const auto& [server, state] : servers) {
    const Lsn flushed_lsn = state.progress.value_or(ServerProgress{}).flushed_lsn;
    if (dead_servers.contains(server)) continue;
    if (state.progress && exceeds_retention_limit(flushed_lsn, commit_lsn, shared)) continue;
    truncation_lsn = std::min(truncation_lsn, flushed_lsn);
  }
  for (const auto& [server, replica_count] : holders) {
    truncation_lsn = std::min(truncation_lsn, find_progress(servers, server).value_or(ServerProgress{}).flushed_lsn);
  }
  return truncation_lsn;
}

// The log after the result is not archived yet. An archiver that lags too far, or fills the log's disks, loses it, and
// then begins a new timeline.
Lsn compute_unarchived_lsn(const Catalog& catalog, Lsn commit_lsn, const SharedState& shared) {
  const Lsn archived_lsn = catalog.backup->archived_lsn;
  if (!archived_lsn || archived_lsn >= commit_lsn) return commit_lsn;
  constexpr uint64_t kMinimumFreeLogBytes = uint64_t{256} << 20;
  const bool has_space = shared.sequencer.has_log_space(
      std::min(8 * count_log_bytes(catalog, archived_lsn, commit_lsn), kMinimumFreeLogBytes));
  return has_space && !exceeds_retention_limit(archived_lsn, commit_lsn, shared) ? archived_lsn : commit_lsn;
}

// The verified replicas that must remain after an eviction, so that the shard still survives the loss of a disk.
ptrdiff_t get_required_copy_count(const ShardMap& map) { return std::min<ptrdiff_t>(map.replica_count, 2); }

// Those with a replica on lagging_servers and enough other replicas, in ascending order.
std::vector<ShardId> list_evictable_shards(const Catalog& catalog, const std::set<NodeName>& lagging_servers) {
  const auto is_lagging = [&](const NodeName& server) { return lagging_servers.contains(server); };
  std::vector<ShardId> shards;
  for (const auto& [id, map] : catalog.maps) {
    for (const Shard& shard : map->shards) {
      const ptrdiff_t lagging_count = std::ranges::count_if(shard.replicas, is_lagging);
      if (lagging_count > 0 && std::ssize(shard.replicas) - lagging_count >= get_required_copy_count(*map)) {
        shards.push_back(shard.id);
      }
    }
  }
  std::ranges::sort(shards);
  return shards;
}

// Changes that remove lagging_servers from the shards. A replica stays, until the controller replaces it, unless enough
// others keep up, are complete and have verified their files. An old disk proves that it is complete only after the
// last publish.
std::vector<CatalogChange> plan_evictions(const Catalog& catalog, const std::set<NodeName>& lagging_servers,
                                          const std::map<NodeName, Result<ServerReport>>& reports) {
  const auto is_lagging = [&](const NodeName& server) { return lagging_servers.contains(server); };
  std::map<ShardId, ptrdiff_t> verified_counts;
  for (const auto& [server, report] : reports) {
    if (!report || is_lagging(server)) continue;
    for (const ReplicaReport& replica : report->replicas) {
      const ShardMap* map = catalog.find_map(replica.map);
      const Shard* shard = map != nullptr ? map->find_shard(replica.shard) : nullptr;
      if (replica.is_verified && shard != nullptr && shard->has_replica(server) &&
          report->progress.applied_lsn >= std::max(shard->version, map->last_publish_lsn)) {
        ++verified_counts[shard->id];
      }
    }
  }
  std::vector<CatalogChange> changes;
  for (const auto& [id, map] : catalog.maps) {
    for (const Shard& shard : map->shards) {
      ChangeReplicas change{id, shard.id, shard.version, shard.replicas, shard.joining};
      size_t evicted_count = std::erase_if(change.joining, is_lagging);
      if (verified_counts[shard.id] >= get_required_copy_count(*map)) {
        evicted_count += std::erase_if(change.replicas, is_lagging);
      }
      if (evicted_count > 0) changes.emplace_back(std::move(change));
    }
  }
  return changes;
}

// Appends the positions after snapshot at which a statement of owner may read a row that it locks.
void append_deleting_publishes(std::span<const RowRelocations::DeletingPublish> publishes, const LockOwner& owner,
                               Lsn snapshot, std::vector<Lsn>& positions) {
  for (const RowRelocations::DeletingPublish& publish : std::views::reverse(publishes)) {
    if (publish.lsn <= snapshot) break;
    const auto may_lock_rows = [&](const WeakTableLock& lock) {
      return lock.table == publish.table && lock.mode != TableLockMode::kAccessShare;
    };
    if (owner.find_weak_lock_holder(may_lock_rows)) positions.push_back(publish.lsn);
  }
}

}  // namespace

Retention::Retention(SharedState& shared, LoopState& loop, ConflictCheckers& checkers)
    : shared_(shared), loop_(loop), checkers_(checkers), lease_holder_(get_environment().draw_random()) {
  spawn(watch_page_servers());
  spawn(drop_recent_versions());
  spawn(measure_backlog());
  spawn(resize_row_cache());
  spawn(drop_relocations());
  spawn(sample_clock());
}

Task<> Retention::watch_page_servers() {
  CatalogPointer counted_catalog = std::make_shared<Catalog>();
  Duration interval = kProgressInterval;
  for (ReplicaCounts holders;; co_await sleep_for(interval)) {
    co_await renew_read_lease();
    // Read first, so that a shard that the catalog does not have yet needs only the log after it.
    const Lsn commit_lsn = shared_.log.get_commit_watermark().get_lsn();
    const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
    const PageServerStates servers = shared_.page_servers.get_states();
    interval =
        std::clamp(std::ssize(servers) * kProgressIntervalPerServer, kProgressInterval, kMaximumProgressInterval);
    // A later primary has probably written beyond this one's log. The read lease would then keep history for nothing.
    const auto is_ahead = [this](const auto& entry) {
      return entry.second.progress && entry.second.progress->applied_lsn > shared_.sequencer.get_visible_lsn();
    };
    if (!shared_.log.has_lease() && std::ranges::any_of(servers, is_ahead)) {
      while (!shared_.log.has_lease()) co_await sleep_for(kProgressInterval);
      continue;
    }
    if (std::exchange(counted_catalog, catalog)->maps != catalog->maps) {
      holders = count_replicas_by_server(*catalog);
      apply_progress_.set_shards(*catalog);
    }
    apply_progress_.record_states(servers, commit_lsn, get_monotonic_time());
    applied_lsn_ = std::max(applied_lsn_, compute_applied_lsn(holders, servers));
    const std::set<NodeName> dead_servers = list_dead_servers(servers);
    const Lsn unarchived_lsn = compute_unarchived_lsn(*catalog, commit_lsn, shared_);
    if (!co_await shared_.log.get_commit_watermark().wait_until(catalog->lsn, kProgressTimeout)) {
      // The removal of a replica frees its log only once it is durable, so any server may still be a holder. The
      // truncation cannot wait for that: the record may need the space that it frees.
      ReplicaCounts possible_holders = holders;
      for (const auto& [server, state] : servers) possible_holders.try_emplace(server);
      shared_.log.set_truncation_lsn_with_delay(std::min(
          unarchived_lsn, compute_truncation_lsn(possible_holders, servers, dead_servers, commit_lsn, shared_)));
      continue;
    }
    const Lsn truncation_lsn = compute_truncation_lsn(holders, servers, dead_servers, commit_lsn, shared_);
    shared_.log.set_truncation_lsn_with_delay(std::min(truncation_lsn, unarchived_lsn));
    shared_.sequencer.set_unflushed_log_bytes(
        count_log_bytes(*catalog, std::max(truncation_lsn, shared_.log.get_initial_truncation_lsn()), commit_lsn));
    if (exceeds_retention_limit(truncation_lsn, commit_lsn, shared_)) {
      co_await evict_lagging_servers(*catalog);
    }
  }
}

std::set<NodeName> Retention::list_dead_servers(const PageServerStates& servers) {
  const TimePoint now = get_monotonic_time();
  std::set<NodeName> dead_servers;
  for (const auto& [server, state] : servers) {
    TimePoint& response_time = response_times_.try_emplace(server, now).first->second;
    if (state.is_responsive) response_time = now;
    if (now - response_time > shared_.settings.page_server_timeout_ms * 1ms) dead_servers.insert(server);
  }
  return dead_servers;
}

Task<> Retention::renew_read_lease() {
  Lsn range_begin = std::min(shared_.log.get_commit_watermark().get_lsn(), shared_.sequencer.get_visible_lsn());
  range_begin = std::min(range_begin, checkers_.get_checked_lsn());
  const auto deleting_publishes = shared_.relocations.list_deleting_publishes(Lsn());
  std::vector<Lsn> snapshots;
  shared_.owners.visit_owners([&](const LockOwner& owner) {
    if (const Lsn history_begin = owner.get_history_begin()) range_begin = std::min(range_begin, history_begin);
    if (const Lsn snapshot = owner.get_snapshot()) {
      snapshots.push_back(snapshot);
      owner.append_other_snapshots(snapshots);
      append_deleting_publishes(deleting_publishes, owner, snapshot, snapshots);
    }
  });
  RenewReadLease lease = make_lease_request(lease_holder_, std::move(snapshots), range_begin);
  auto responses = co_await loop_.page_client->renew_read_lease(lease, kProgressTimeout);
  // A server that has lost the oldest snapshot must still report its progress and keep the history of new ones.
  if (std::ranges::any_of(responses,
                          [](const auto& entry) { return entry.second.has_error(ErrorCode::kSnapshotTooOld); })) {
    lease = {lease_holder_ + 1, shared_.log.get_commit_watermark().get_lsn()};
    responses = co_await loop_.page_client->renew_read_lease(lease, kProgressTimeout);
  }
  shared_.page_servers.record_responses(responses);
}

Lsn Retention::compute_oldest_snapshot() const {
  Lsn oldest_lsn = shared_.sequencer.get_visible_lsn();
  shared_.owners.visit_owners([&](const LockOwner& owner) {
    if (const Lsn snapshot = owner.get_snapshot()) oldest_lsn = std::min(oldest_lsn, snapshot);
  });
  return oldest_lsn;
}

std::set<NodeName> Retention::list_lagging_servers() const {
  const Lsn commit_lsn = shared_.log.get_commit_watermark().get_lsn();
  std::set<NodeName> lagging_servers;
  for (const auto& [server, state] : shared_.page_servers.get_states()) {
    const Lsn flushed_lsn = state.progress ? state.progress->flushed_lsn : shared_.log.get_initial_truncation_lsn();
    if (exceeds_retention_limit(flushed_lsn, commit_lsn, shared_)) lagging_servers.insert(server);
  }
  return lagging_servers;
}

Task<> Retention::evict_lagging_servers(const Catalog& catalog) {
  if (get_monotonic_time() < next_eviction_time_) co_return;
  next_eviction_time_ = get_monotonic_time() + kEvictionInterval;
  const std::set<NodeName> lagging_servers = list_lagging_servers();
  const GetServerReport request{.shards_to_verify = list_evictable_shards(catalog, lagging_servers)};
  const auto reports = co_await loop_.page_client->read_server_reports(request, kProgressTimeout);
  const std::vector<CatalogChange> changes = plan_evictions(catalog, lagging_servers, reports);
  for (auto first = changes.begin(); first != changes.end();) {
    const auto last = std::ranges::next(first, kEvictionsPerRecord, changes.end());
    // If a shard has changed meanwhile, the next round plans again.
    if (!shared_.sequencer.append_changes({first, last})) co_return;
    spdlog::warn("evicted {} from {} shards: they lag by more than log_retention_limit_bytes",
                 fmt::join(lagging_servers, ", "), last - first);
    first = last;
  }
}

Task<> Retention::resize_row_cache() {
  for (uint64_t current_bytes = shared_.settings.cache_bytes;; co_await sleep_for(kCacheResizeInterval)) {
    const uint64_t capacity_bytes = compute_cache_capacity(shared_.settings, get_environment().get_resident_bytes());
    const uint64_t range_capacity_bytes = capacity_bytes / RangeCache::kCapacityDivisor;
    shared_.range_cache.set_capacity(range_capacity_bytes);
    // In steps, because a change visits every shard of the row cache.
    const uint64_t step_bytes = range_capacity_bytes / 16 + 1;
    const uint64_t range_bytes = (shared_.range_cache.get_size_bytes() + step_bytes - 1) / step_bytes * step_bytes;
    const uint64_t row_bytes = capacity_bytes - std::min(range_bytes, range_capacity_bytes);
    if (std::exchange(current_bytes, row_bytes) != row_bytes) shared_.cache.set_capacity(row_bytes);
    co_await shared_.range_cache.free_memory();
  }
}

Task<> Retention::drop_recent_versions() {
  Sequencer& sequencer = shared_.sequencer;
  for (;; co_await sleep_for(kDropInterval)) {
    const Lsn commit_lsn = shared_.log.get_commit_watermark().get_lsn();
    const Lsn unneeded_lsn =
        std::min({commit_lsn, applied_lsn_, checkers_.advance_checkers(), sequencer.get_pinned_lsn()});
    // Beyond the memory limit, reads need a shard's fastest replica.
    const Lsn readable_lsn = std::min(commit_lsn, apply_progress_.compute_readable_lsn(sequencer.get_dropped_lsn()));
    const auto is_over_limit = [&] { return sequencer.get_recent_version_bytes() > shared_.settings.memory_bytes / 4; };
    while (sequencer.drop_commits_until(is_over_limit() ? readable_lsn : unneeded_lsn, kCommitsPerDrop) > 0) {
      const Duration pause = is_over_limit() ? Duration() : kDropPause;
      co_await sleep_for(pause);
    }
    shared_.has_dropped_unapplied_versions = sequencer.get_dropped_lsn() > applied_lsn_;
  }
}

Task<> Retention::measure_backlog() {
  const Sequencer& sequencer = shared_.sequencer;
  std::map<Lsn, CommitBytes> samples = {{}};
  const auto find_sample = [&](Lsn lsn) {
    return std::prev(samples.upper_bound(std::max(lsn, samples.begin()->first)));
  };
  for (;; co_await sleep_for(kBacklogInterval)) {
    samples.insert(sequencer.get_appended_bytes());
    if (samples.size() > kMaximumBacklogSamples) samples.erase(samples.begin());
    const Lsn commit_lsn = shared_.log.get_commit_watermark().get_lsn();
    samples.erase(samples.begin(), find_sample(std::min(commit_lsn, apply_progress_.get_backlog_start())));
    const CommitBytes applied = samples.begin()->second;
    const CommitBytes durable = find_sample(commit_lsn)->second;
    // Writers can also be faster than drop_recent_versions().
    const uint64_t limit_bytes = shared_.settings.memory_bytes / 4;
    const uint64_t excess_bytes = std::max(sequencer.get_small_commit_bytes(), limit_bytes) - limit_bytes;
    shared_.write_throttle.set_backlog(
        {std::max(durable.small_bytes - applied.small_bytes, excess_bytes), durable.large_bytes - applied.large_bytes});
  }
}

Task<> Retention::sample_clock() {
  for (;; co_await sleep_for(Sequencer::kClockSampleInterval)) shared_.sequencer.sample_clock();
}

Task<> Retention::drop_relocations() {
  const uint64_t limit_bytes = shared_.settings.memory_bytes / 4;
  for (;; co_await sleep_for(kProgressInterval)) {
    const Lsn oldest_snapshot = compute_oldest_snapshot();
    while (shared_.relocations.drop_relocations(oldest_snapshot, limit_bytes)) co_await yield_to_loop();
  }
}

}  // namespace sidedb
