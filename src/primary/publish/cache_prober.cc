#include "primary/publish/cache_prober.h"

#include <ranges>

namespace sidedb {
namespace {

constexpr size_t kKeysPerFilterRound = 32'768;
constexpr size_t kKeysPerRowRound = 256;
constexpr size_t kKeysPerRequest = 4096;
// Each row costs a disk read, as its miss would. So rows get only a small part of the time and memory.
constexpr int kRowTimeoutDivisor = 10;
constexpr size_t kMaximumRowsPerFrequency = 4096;
constexpr size_t kConcurrentMisses = 32;
constexpr size_t kShardsPerYield = 16;
// The minimum access frequency of each pass over the cache.
constexpr std::array<uint8_t, 2> kPassFrequencies = {1, 0};

}  // namespace

Task<> CacheProber::probe_cached_keys(Duration timeout) {
  const Duration row_timeout = timeout / kRowTimeoutDivisor;
  co_await probe_key_filters(get_monotonic_time() + timeout - row_timeout);
  const TimePoint deadline = get_monotonic_time() + row_timeout;
  for (std::vector<CachedKey>& keys : loaded_keys_ | std::views::reverse) {
    while (!keys.empty()) {
      std::vector<CachedKey> round(keys.end() - std::min(keys.size(), kKeysPerRowRound), keys.end());
      keys.resize(keys.size() - round.size());
      if (!co_await probe_in_bulk(std::move(round), /*reads_pages=*/true, deadline)) co_return;
    }
  }
}

Task<> CacheProber::probe_key_filters(TimePoint deadline) {
  uint8_t maximum_frequency = CacheEntry::kMaximumFrequency;
  const size_t shard_count = shared_.cache.get_shard_count();
  for (const uint8_t minimum_frequency : kPassFrequencies) {
    const auto needs_probe = [&](MapState& table, CacheEntry& entry) {
      if (std::ranges::count(publish_.get_load().begin.tables, entry.map) == 0) return false;
      return entry.frequency >= minimum_frequency && entry.frequency <= maximum_frequency && entry.revalidate(table) &&
             !RowFetcher::check_load_locally(publish_.get_load(), entry);
    };
    std::vector<CachedKey> keys;
    for (size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
      if (get_monotonic_time() >= deadline) co_return;
      collect_keys(shard_index, needs_probe, keys);
      if (shard_index % kShardsPerYield == 0) co_await yield_to_loop();
      if (keys.size() < kKeysPerFilterRound && shard_index + 1 < shard_count) continue;
      if (!co_await probe_in_bulk(std::exchange(keys, {}), /*reads_pages=*/false, deadline)) co_return;
    }
    maximum_frequency = minimum_frequency - 1;
  }
}

Task<Status> CacheProber::register_earlier_holders() {
  const LoadFootprint& footprint = publish_.get_footprint();
  const auto needs_probe = [&](MapState& table, CacheEntry& entry) {
    if (!entry.lock.is_held()) return false;
    const bool has_reader = entry.lock.has_reader();
    // A locked row that the last publish has rewritten with the same bytes may be invalid.
    if (has_reader && !(entry.revalidate(table) && RowFetcher::check_load_locally(footprint.get_load(), entry))) {
      return true;
    }
    const std::optional<ClaimKind> guard = footprint.find_guard(entry.map);
    entry.lock.visit_holders([&](const RowLock::Holder& holder) {
      const TransactionId transaction = holder.owner->get_transaction();
      if ((holder.has_read && footprint.conflicts_with_lock(entry, holder.mode)) || (guard && holder.has_removed_row)) {
        publish_.add_holder(transaction, {ClaimKind::kDefinite, entry.map, entry.key});
      } else if (guard && holder.mode == RowLockMode::kUpdate) {
        publish_.add_holder(transaction, {*guard, entry.map, entry.key});
      }
    });
    return false;
  };
  std::vector<CachedKey> keys;
  for (size_t shard_index = 0; shard_index < shared_.cache.get_shard_count(); ++shard_index) {
    for (collect_keys(shard_index, needs_probe, keys); !keys.empty(); collect_keys(shard_index, needs_probe, keys)) {
      SIDEDB_CO_TRY(co_await probe_as_misses(std::exchange(keys, {})));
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
}

Task<bool> CacheProber::probe_in_bulk(std::vector<CachedKey> keys, bool reads_pages, TimePoint deadline) {
  const std::vector<ProbeLoad> requests = build_requests(std::move(keys), reads_pages);
  std::vector<Future<Result<ProbeLoad::Response>>> responses;
  responses.reserve(requests.size());
  for (const ProbeLoad& request : requests) responses.push_back(start_task(loop_.page_client->probe_load(request)));
  std::vector<CachedKey> unanswered_keys;
  for (size_t i = 0; i < requests.size(); ++i) {
    std::optional<Result<ProbeLoad::Response>> response =
        co_await responses[i].wait_for(deadline - get_monotonic_time());
    if (!response || !*response || (*response)->empty()) co_return false;
    for (const std::string& key : requests[i].keys | std::views::drop((*response)->size())) {
      unanswered_keys.emplace_back(requests[i].map, key);
    }
    store_results(requests[i], **response);
  }
  if (unanswered_keys.empty()) co_return true;
  co_return co_await probe_in_bulk(std::move(unanswered_keys), reads_pages, deadline);
}

std::vector<ProbeLoad> CacheProber::build_requests(std::vector<CachedKey> keys, bool reads_pages) const {
  std::ranges::sort(keys);
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  std::vector<ProbeLoad> requests;
  const Shard* previous_shard = nullptr;
  for (auto& [map, key] : keys) {
    const ShardMap* shard_map = catalog->find_map(map);
    if (shard_map == nullptr) continue;
    const Shard* shard = &shard_map->find_shard_for_key(key);
    if (std::exchange(previous_shard, shard) != shard || requests.back().keys.size() == kKeysPerRequest) {
      requests.push_back({publish_.get_load().id, publish_.get_load().seal_lsn, map, {}, reads_pages});
    }
    requests.back().keys.push_back(std::move(key));
  }
  return requests;
}

void CacheProber::store_results(const ProbeLoad& request, const ProbeLoad::Response& results) {
  const MapState& table = *find_table(request.map);
  const bool needs_precedence = publish_.get_load().begin.policy == ConflictPolicy::kKeepNewer;
  for (size_t i = 0; i < std::min(results.size(), request.keys.size()); ++i) {
    std::optional<RowPointer> loaded_row = convert_staged_version(results[i].version);
    const RowCache::EntryGuard entry = shared_.cache.access_key(request.map, request.keys[i]);
    if (!results[i].is_known) {
      std::vector<CachedKey>& keys = loaded_keys_[entry->frequency];
      if (!request.reads_pages && keys.size() < kMaximumRowsPerFrequency)
        keys.emplace_back(request.map, request.keys[i]);
      continue;
    }
    loop_.metrics.publish_probes.add();
    // An absence without a precedence may be inferred, and hide a tombstone that wins against the loaded row.
    if (!entry->revalidate(table) || (loaded_row && needs_precedence && !entry->version.stamp.precedence)) continue;
    entry->set_load_check(publish_.get_load(), std::move(loaded_row));
  }
}

Task<Status> CacheProber::probe_as_misses(std::vector<CachedKey> keys) {
  std::ranges::sort(keys);
  while (!keys.empty()) {
    std::vector<std::shared_ptr<RowFetch>> fetches;
    for (; !keys.empty() && fetches.size() < kConcurrentMisses; keys.pop_back()) {
      const RowCache::EntryGuard entry = shared_.cache.access_key(keys.back().first, keys.back().second);
      MapState& table = *find_table(entry->map);
      if (!entry->lock.has_reader() || (entry->revalidate(table) && entry->is_checked_against(publish_.get_load()))) {
        continue;
      }
      fetches.push_back(loop_.fetcher.join_fetch(table, *entry, owner_));
    }
    loop_.metrics.publish_probes.add(fetches.size());
    for (const std::shared_ptr<RowFetch>& fetch : fetches) {
      SIDEDB_CO_TRY(co_await RowFetcher::wait_for_fetch(fetch, *owner_));
    }
    SIDEDB_CO_TRY(publish_.check_cancellation());
  }
  co_return Ok{};
}

}  // namespace sidedb
