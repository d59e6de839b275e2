#include "primary/hot_keys.h"

#include <spdlog/spdlog.h>

#include "runtime/failover_channel.h"

namespace sidedb {
namespace {

constexpr size_t kShardsPerSlice = 16;
constexpr Duration kSliceInterval = 100ms;
constexpr Duration kRequestTimeout = 1s;
// Bounds the reads that a transaction's miss can queue behind.
constexpr size_t kFetchesPerBatch = 64;
// Consecutive keys are on one page server, so a pass is divided into ranges that are fetched concurrently.
constexpr size_t kConcurrentRanges = 4;
// The minimum access frequency of each pass over the keys. A pass is in key order, so that it reads each page once.
constexpr std::array<uint8_t, 2> kPassFrequencies = {3, 0};

size_t get_pass_index(const HotKey& key) {
  return std::ranges::count_if(kPassFrequencies, [&](uint8_t minimum) { return key.frequency < minimum; });
}

Task<Status> fetch_batch(SharedState& shared, LoopState& loop, std::span<const HotKey> keys,
                         const LockOwnerPointer& owner) {
  std::vector<std::shared_ptr<RowFetch>> fetches;
  for (const HotKey& key : keys) {
    const MapStatePointer map = shared.sequencer.find_map(key.map);
    if (!map || map->is_index() || key.key.empty()) continue;
    const RowCache::EntryGuard entry = shared.cache.access_key(key.map, key.key);
    entry->frequency = std::clamp(key.frequency, entry->frequency, CacheEntry::kMaximumFrequency);
    if (!loop.fetcher.resolve_locally(*map, *entry)) fetches.push_back(loop.fetcher.join_fetch(*map, *entry, owner));
  }
  for (const std::shared_ptr<RowFetch>& fetch : fetches) {
    const auto version = co_await RowFetcher::wait_for_fetch(fetch, *owner);
    if (!version && !version.has_error(ErrorCode::kUndefinedTable)) co_return version.get_error();
  }
  loop.metrics.warmed_keys.add(fetches.size());
  co_return Ok{};
}

Task<Status> fetch_range(SharedState& shared, LoopState& loop, std::span<const HotKey> keys) {
  const LockOwnerPointer owner = shared.owners.create_owner();
  for (size_t begin = 0; begin < keys.size(); begin += kFetchesPerBatch) {
    const auto batch = keys.subspan(begin, std::min(kFetchesPerBatch, keys.size() - begin));
    SIDEDB_CO_TRY(co_await fetch_batch(shared, loop, batch, owner));
    co_await yield_to_loop();
  }
  co_return Ok{};
}

}  // namespace

HotKeySlice list_hot_keys(RowCache& cache, const ListHotKeys& request) {
  HotKeySlice slice{(cache.get_shard_count() + kShardsPerSlice - 1) / kShardsPerSlice};
  const size_t first_shard = request.slice_index % slice.slice_count * kShardsPerSlice;
  for (size_t shard = first_shard; shard < std::min(first_shard + kShardsPerSlice, cache.get_shard_count()); ++shard) {
    cache.visit_shard(shard, [&](const CacheEntry& entry) {
      if (entry.frequency > 0 || entry.is_protected) slice.keys.push_back({entry.map, entry.key, entry.frequency});
    });
  }
  return slice;
}

Task<> warm_cache(SharedState& shared, LoopState& loop, std::vector<HotKey> keys) {
  const TimePoint start_time = get_monotonic_time();
  // The loop also serves publishes and leases, so it does not sort.
  co_await run_blocking(get_environment().create_thread_pool("warm-cache", 1, Priority::kForeground), [&] {
    std::ranges::sort(keys, {}, [](const HotKey& key) {
      return std::tuple(get_pass_index(key), key.map, std::string_view(key.key));
    });
    return Ok{};
  });
  for (size_t pass_index = 0; pass_index < kPassFrequencies.size(); ++pass_index) {
    const std::span<const HotKey> pass = std::ranges::equal_range(keys, pass_index, {}, get_pass_index);
    std::vector<Task<Status>> ranges;
    for (size_t i = 0; i < kConcurrentRanges; ++i) {
      const size_t begin = pass.size() * i / kConcurrentRanges;
      ranges.push_back(
          fetch_range(shared, loop, pass.subspan(begin, pass.size() * (i + 1) / kConcurrentRanges - begin)));
    }
    const std::vector<Status> statuses = co_await wait_for_all(std::move(ranges));
    for (const Status& status : statuses) {
      if (!status) co_return spdlog::warn("stopped warming the cache: {}", status.get_error());
    }
  }
  spdlog::info("warmed the cache with {} keys in {} ms", keys.size(), (get_monotonic_time() - start_time) / 1ms);
}

Task<> HotKeyCopy::follow_primary(const ClusterConfig& cluster, uint64_t limit_bytes) {
  FailoverChannel primary(cluster, Role::kPrimary);
  for (uint64_t slice_index = 0; !is_taken_; co_await sleep_for(kSliceInterval)) {
    Result<HotKeySlice> slice = co_await primary.call(ListHotKeys{slice_index}, kRequestTimeout, Duration::zero());
    if (!slice || is_taken_ || slice->slice_count == 0) continue;
    if (slice->slice_count != slices_.size()) {
      slices_.assign(slice->slice_count, {});
      key_count_ = 0;
    }
    replace_slice(slice_index++ % slices_.size(), std::move(slice->keys), limit_bytes / slices_.size());
  }
}

void HotKeyCopy::replace_slice(size_t slice_index, std::vector<HotKey> keys, uint64_t limit_bytes) {
  std::ranges::sort(keys, std::greater(), &HotKey::frequency);
  uint64_t size_bytes = 0;
  const auto exceeds_limit = [&](const HotKey& key) {
    return (size_bytes += sizeof key + key.key.size()) > limit_bytes;
  };
  keys.erase(std::ranges::find_if(keys, exceeds_limit), keys.end());
  keys.shrink_to_fit();
  key_count_ = key_count_ - slices_[slice_index].size() + keys.size();
  slices_[slice_index] = std::move(keys);
}

std::vector<HotKey> HotKeyCopy::take_keys() {
  is_taken_ = true;
  std::vector<HotKey> keys;
  keys.reserve(std::exchange(key_count_, 0));
  for (std::vector<HotKey>& slice : std::exchange(slices_, {})) std::ranges::move(slice, std::back_inserter(keys));
  return keys;
}

}  // namespace sidedb
