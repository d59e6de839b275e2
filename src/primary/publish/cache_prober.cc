#include "primary/publish/cache_prober.h"

#include <ranges>

#include "primary/publish/key_filter_probe.h"

namespace sidedb {
namespace {

// Of the entries that only one transaction has used, this many per millisecond of the timeout are checked before the
// publish. They are most of a large cache and get few of its hits, so the others need not delay it.
constexpr int64_t kColdKeysPerMillisecond = 8;
constexpr size_t kKeysPerRowRound = 256;
// Each row costs a disk read, as its miss would. So rows get only a small part of the time and memory.
constexpr int kRowTimeoutDivisor = 20;
constexpr size_t kMaximumRowsPerFrequency = 1024;
// Frequencies saturate, so the hottest keys are among many others of the greatest.
constexpr size_t kMaximumRowsOfGreatestFrequency = 16'384;
// In a cache with many others, the row of a key below this frequency is not worth a read.
constexpr uint8_t kMinimumHotFrequency = 2;
constexpr int64_t kMaximumSearchedColdKeys = 4096;
constexpr size_t kConcurrentMisses = 32;
constexpr size_t kShardsPerYield = 16;
// A search through a cache of more bytes than this per loaded row costs more than the misses that it would save.
constexpr uint64_t kMaximumSearchedBytesPerRow = 65'536;
// Page servers stop answering a few seconds after the publish.
constexpr Duration kRestorationTimeout = 30s;

MapState* find_map_state(std::span<const MapStatePointer> maps, MapId id) {
  const auto found = std::ranges::find(maps, id, &MapState::get_id);
  return found == maps.end() ? nullptr : found->get();
}

}  // namespace

Task<> restore_unchecked_entries(SharedState& shared, LoopState& loop, std::shared_ptr<const StagedPublish> publish,
                                 Lsn publish_lsn, std::vector<MapStatePointer> tables) {
  const OpenLoad& load = publish->get_load();
  // This publish is the first that the entry does not reflect. Any other entry may hold the check of another load.
  const auto is_unchecked = [&](CacheEntry& entry) {
    const MapState& table = *find_map_state(tables, entry.map);
    if (!entry.valid_lsn || entry.is_pinned() || entry.revalidate(table)) return false;
    const AppliedPublish next_publish = table.find_publish_after(entry.valid_lsn);
    return next_publish.stamp.visibility == publish_lsn && entry.valid_lsn >= next_publish.previous_publish_lsn;
  };
  const auto needs_probe = [&](CacheEntry& entry) {
    return is_unchecked(entry) && !RowFetcher::check_load_locally(publish->get_footprint(), entry);
  };
  const auto store_result = [&](CacheEntry& entry, bool may_be_in_load) {
    if (may_be_in_load || !is_unchecked(entry)) return;
    loop.metrics.publish_probes.add();
    entry.set_load_check(load, std::nullopt);
  };
  KeyFilterProbe probe(shared, *loop.page_client, load, {needs_probe, store_result});
  co_await probe.run(get_monotonic_time() + kRestorationTimeout);
}

Task<> CacheProber::probe_cached_keys(Duration timeout) {
  const Duration row_timeout = timeout / kRowTimeoutDivisor;
  if (publish_.get_footprint().get_key_filters()) {
    co_await find_loaded_keys(get_monotonic_time() + timeout - row_timeout);
  } else {
    co_await probe_key_filters(timeout - row_timeout);
  }
  const TimePoint deadline = get_monotonic_time() + row_timeout;
  for (std::vector<CachedKey> keys = rank_loaded_keys(); !keys.empty();) {
    std::vector<CachedKey> round(keys.end() - std::min(keys.size(), kKeysPerRowRound), keys.end());
    keys.resize(keys.size() - round.size());
    if (!co_await fetch_rows(std::move(round), deadline)) co_return;
  }
}

Task<> CacheProber::probe_key_filters(Duration timeout) {
  const OpenLoad& load = publish_.get_load();
  int64_t remaining_cold_count = timeout / 1ms * kColdKeysPerMillisecond;
  const auto needs_probe = [&](CacheEntry& entry) {
    if (!entry.revalidate(*find_table(entry.map)) || RowFetcher::check_load_locally(publish_.get_footprint(), entry))
      return false;
    return entry.frequency > 0 || --remaining_cold_count >= 0;
  };
  const auto store_result = [&](CacheEntry& entry, bool may_be_in_load) {
    if (!entry.revalidate(*find_table(entry.map))) return;
    if (!may_be_in_load) {
      loop_.metrics.publish_probes.add();
      return entry.set_load_check(load, std::nullopt);
    }
    add_loaded_key(entry);
  };
  KeyFilterProbe probe(shared_, *loop_.page_client, load, {needs_probe, store_result});
  const bool is_complete = co_await probe.run(get_monotonic_time() + timeout);
  has_checked_all_keys_ = is_complete && remaining_cold_count >= 0;
}

Task<> CacheProber::find_loaded_keys(TimePoint deadline) {
  const LoadFootprint& footprint = publish_.get_footprint();
  has_checked_all_keys_ = true;
  if (shared_.cache.get_size_bytes() / kMaximumSearchedBytesPerRow > footprint.get_load().seal.row_count) co_return;
  int64_t remaining_cold_count = kMaximumSearchedColdKeys;
  for (size_t shard_index = 0; shard_index < shared_.cache.get_shard_count(); ++shard_index) {
    if (shard_index % kShardsPerYield == 0) {
      if (get_monotonic_time() >= deadline) co_return;
      co_await yield_to_loop();
    }
    shared_.cache.visit_shard(shard_index, [&](CacheEntry& entry) {
      if (entry.frequency < kMinimumHotFrequency && --remaining_cold_count < 0) return;
      if (footprint.may_contain(entry.map, entry.key) && entry.revalidate(*find_table(entry.map)))
        add_loaded_key(entry);
    });
  }
}

void CacheProber::add_loaded_key(const CacheEntry& entry) {
  const bool is_hottest = entry.frequency == CacheEntry::kMaximumFrequency;
  std::vector<LoadedKey>& keys = loaded_keys_[entry.frequency];
  if (keys.size() < (is_hottest ? kMaximumRowsOfGreatestFrequency : kMaximumRowsPerFrequency)) {
    keys.push_back({{entry.map, entry.key}, entry.last_reader});
  }
}

std::vector<CacheProber::CachedKey> CacheProber::rank_loaded_keys() {
  std::vector<CachedKey> keys;
  std::vector<CachedKey> active_keys;  // read during the pass over the cache
  for (std::vector<LoadedKey>& loaded_keys : loaded_keys_) {
    for (auto& [key, last_reader] : std::exchange(loaded_keys, {})) {
      const bool is_active = shared_.cache.access_key(key.first, key.second)->last_reader != last_reader;
      (is_active ? active_keys : keys).push_back(std::move(key));
    }
  }
  std::ranges::move(active_keys, std::back_inserter(keys));
  return keys;
}

Task<Status> CacheProber::register_earlier_holders() {
  const LoadFootprint& footprint = publish_.get_footprint();
  const auto needs_probe = [&](MapState& table, CacheEntry& entry) {
    if (!entry.lock.is_held()) return false;
    const bool has_reader = entry.lock.has_reader();
    // A locked row that the last publish has rewritten with the same bytes may be invalid.
    if (has_reader && !(entry.revalidate(table) && RowFetcher::check_load_locally(footprint, entry))) {
      return true;
    }
    const std::optional<ClaimKind> guard = footprint.find_guard(entry.map);
    entry.lock.visit_holders([&](const RowLock::Holder& holder) {
      const TransactionId transaction = holder.owner->get_transaction();
      if (holder.has_read && footprint.rewrites_referenced_row(entry, holder.mode)) {
        publish_.add_parent_locker(transaction);
      }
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

MapState* CacheProber::find_table(MapId map) const { return find_map_state(tables_, map); }

void CacheProber::collect_keys(size_t shard_index, absl::FunctionRef<bool(MapState&, CacheEntry&)> needs_probe,
                               std::vector<CachedKey>& keys) {
  shared_.cache.visit_pinned_entries(shard_index, [&](CacheEntry& entry) {
    MapState* table = find_table(entry.map);
    if (table != nullptr && needs_probe(*table, entry)) keys.emplace_back(entry.map, entry.key);
  });
}

Task<bool> CacheProber::fetch_rows(std::vector<CachedKey> keys, TimePoint deadline) {
  const std::vector<ProbeLoad> requests = build_requests(std::move(keys));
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
  co_return co_await fetch_rows(std::move(unanswered_keys), deadline);
}

std::vector<ProbeLoad> CacheProber::build_requests(std::vector<CachedKey> keys) const {
  std::ranges::sort(keys);
  const CatalogPointer catalog = shared_.sequencer.get_catalog().catalog;
  std::vector<ProbeLoad> requests;
  const Shard* previous_shard = nullptr;
  for (auto& [map, key] : keys) {
    const ShardMap* shard_map = catalog->find_map(map);
    if (shard_map == nullptr) continue;
    const Shard* shard = &shard_map->find_shard_for_key(key);
    if (std::exchange(previous_shard, shard) != shard) {
      requests.push_back({publish_.get_load().id, publish_.get_load().seal_lsn, map});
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
    if (!results[i].is_known) continue;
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
