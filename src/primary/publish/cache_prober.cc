#include "primary/publish/cache_prober.h"

namespace sidedb {
namespace {

// Probes share the page servers' queues with the misses of transactions, so only this many are ever in flight.
constexpr size_t kProbesPerBatch = 16;
constexpr size_t kShardsPerYield = 16;
// The minimum access frequency of each pass over the cache.
constexpr std::array<uint8_t, 4> kPassFrequencies = {CacheEntry::kMaximumFrequency / 2, 3, 1, 0};

}  // namespace

Task<Status> CacheProber::probe_cached_keys(TimePoint deadline) {
  const size_t shard_count = shared_.cache.get_shard_count();
  std::vector<CachedKey> keys;
  for (const uint8_t minimum_frequency : kPassFrequencies) {
    const auto needs_probe = [&](MapState& table, CacheEntry& entry) {
      return entry.frequency >= minimum_frequency && entry.revalidate(table) &&
             !RowFetcher::check_load_locally(publish_.get_load(), entry);
    };
    for (size_t shard_index = 0; shard_index < shard_count || !keys.empty();) {
      const TimePoint start_time = get_monotonic_time();
      if (start_time >= deadline) co_return Ok{};
      if (shard_index < shard_count && keys.size() < kProbesPerBatch) {
        collect_keys(shard_index++, needs_probe, keys);
        if (shard_index % kShardsPerYield == 0) co_await yield_to_loop();
        continue;
      }
      SIDEDB_CO_TRY(co_await probe_batch(keys));
      // Pausing for as long as the batch took makes the rate fall when page servers slow down.
      co_await sleep_for(get_monotonic_time() - start_time);
    }
  }
  co_return Ok{};
}

Task<Status> CacheProber::register_earlier_holders() {
  const auto needs_probe = [&](MapState& table, CacheEntry& entry) {
    if (!entry.has_holder_read) return false;
    entry.revalidate(table);
    if (!RowFetcher::check_load_locally(publish_.get_load(), entry)) return true;
    if (entry.is_in_load) publish_.add_holder({entry.lock_holder->get_transaction(), entry.map, entry.key});
    return false;
  };
  std::vector<CachedKey> keys;
  for (size_t shard_index = 0; shard_index < shared_.cache.get_shard_count(); ++shard_index) {
    for (collect_keys(shard_index, needs_probe, keys); !keys.empty(); collect_keys(shard_index, needs_probe, keys)) {
      while (!keys.empty()) SIDEDB_CO_TRY(co_await probe_batch(keys));
    }
    if (shard_index % kShardsPerYield == 0) co_await yield_to_loop();
  }
  co_return Ok{};
}

MapState* CacheProber::find_table(MapId map) const {
  const auto found = std::ranges::find(tables_, map, &MapState::get_id);
  return found == tables_.end() ? nullptr : found->get();
}

void CacheProber::collect_keys(size_t shard_index, absl::FunctionRef<bool(MapState&, CacheEntry&)> needs_probe,
                               std::vector<CachedKey>& keys) {
  shared_.cache.visit_shard(shard_index, [&](CacheEntry& entry) {
    MapState* table = find_table(entry.map);
    if (table != nullptr && needs_probe(*table, entry)) keys.emplace_back(entry.map, entry.key);
  });
  std::ranges::sort(keys);
}

Task<Status> CacheProber::probe_batch(std::vector<CachedKey>& keys) {
  std::vector<std::shared_ptr<RowFetch>> fetches;
  for (; !keys.empty() && fetches.size() < kProbesPerBatch; keys.pop_back()) {
    const RowCache::EntryGuard entry = shared_.cache.access_key(keys.back().first, keys.back().second);
    if (!entry->valid_lsn || entry->is_checked_against(publish_.get_load())) continue;
    fetches.push_back(loop_.fetcher.join_fetch(*find_table(entry->map), *entry, owner_));
  }
  loop_.metrics.publish_probes.add(fetches.size());
  for (const std::shared_ptr<RowFetch>& fetch : fetches) {
    SIDEDB_CO_TRY(co_await RowFetcher::wait_for_fetch(fetch, *owner_));
  }
  co_return publish_.check_cancellation();
}

}  // namespace sidedb
