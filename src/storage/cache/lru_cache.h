// A thread-safe, sharded cache of immutable values, bounded in bytes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

namespace sidedb {

struct CacheKey {
  uint64_t segment_id = 0;
  uint32_t index = 0;  // of a page or stripe
  uint32_t column = 0;

  bool operator==(const CacheKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const CacheKey& key) {
    return Hash::combine(std::move(hash), key.segment_id, key.index, key.column);
  }
};

enum class CachePriority : uint8_t { kLow, kHigh };

// Low-priority entries use the space that high-priority ones leave, which is at least 1/kLowPriorityShareDivisor.
template <typename Value>
class LruCache {
 public:
  using Pointer = std::shared_ptr<const Value>;

  explicit LruCache(uint64_t capacity_bytes)
      : shards_(std::clamp<uint64_t>(capacity_bytes / kMinimumShardBytes, 1, kMaximumShardCount)),
        shard_capacity_bytes_(capacity_bytes / shards_.size()) {}

  // Evicts entries if the cache holds more than capacity_bytes.
  void set_capacity(uint64_t capacity_bytes) {
    shard_capacity_bytes_ = capacity_bytes / shards_.size();
    for (Shard& shard : shards_) {
      std::list<Entry> detached;
      const std::lock_guard lock(shard.mutex);
      evict_entries(shard, detached);
    }
  }

  // Returns null if key is not cached.
  Pointer find_value(const CacheKey& key) {
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    const auto found = shard.entries.find(key);
    if (found == shard.entries.end()) return nullptr;
    shard.hit_count.fetch_add(1, std::memory_order_relaxed);
    std::list<Entry>& entries = shard.get_queue(found->second->priority).entries;
    entries.splice(entries.begin(), entries, found->second);
    return found->second->value;
  }

  // Does not count as a use.
  bool has_value(const CacheKey& key) {
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    return shard.entries.contains(key);
  }

  // Does nothing if key is cached already or the value exceeds the capacity of a shard.
  void insert_value(const CacheKey& key, Pointer value, uint64_t size_bytes, CachePriority priority) {
    miss_count_.fetch_add(1, std::memory_order_relaxed);
    size_bytes += kEntryOverheadBytes;
    if (size_bytes > shard_capacity_bytes_) return;
    std::list<Entry> detached;  // allocated and freed outside the lock
    detached.push_back({key, std::move(value), size_bytes, priority});
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    if (!shard.entries.emplace(key, detached.begin()).second) return;
    Queue& queue = shard.get_queue(priority);
    queue.entries.splice(queue.entries.begin(), detached);
    queue.size_bytes += size_bytes;
    evict_entries(shard, detached);
  }

  void remove_value(const CacheKey& key) {
    std::list<Entry> detached;
    Shard& shard = get_shard(key);
    const std::lock_guard lock(shard.mutex);
    if (const auto found = shard.entries.find(key); found != shard.entries.end())
      detach_entry(shard, found->second, detached);
  }

  uint64_t get_size_bytes() const {
    return get_high_priority_bytes() + sum_shards([](const Shard& shard) { return shard.low.size_bytes.load(); });
  }
  uint64_t get_high_priority_bytes() const {
    return sum_shards([](const Shard& shard) { return shard.high.size_bytes.load(); });
  }
  uint64_t get_hit_count() const {
    return sum_shards([](const Shard& shard) { return shard.hit_count.load(); });
  }

  // Counts the calls of insert_value(), since one miss may take several lookups.
  uint64_t get_miss_count() const { return miss_count_.load(std::memory_order_relaxed); }

 private:
  static constexpr uint64_t kMinimumShardBytes = uint64_t{4} << 20;
  static constexpr uint64_t kMaximumShardCount = 64;
  static constexpr uint64_t kEntryOverheadBytes = 128;
  static constexpr uint64_t kLowPriorityShareDivisor = 16;

  struct Entry {
    CacheKey key;
    Pointer value;
    uint64_t size_bytes;
    CachePriority priority;
  };

  struct Queue {
    std::list<Entry> entries;  // most recently used first
    std::atomic<uint64_t> size_bytes = 0;
  };

  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_map<CacheKey, typename std::list<Entry>::iterator> entries;
    Queue low;
    Queue high;
    std::atomic<uint64_t> hit_count = 0;

    Queue& get_queue(CachePriority priority) { return priority == CachePriority::kLow ? low : high; }
  };

  uint64_t sum_shards(auto get_value) const {
    uint64_t sum = 0;
    for (const Shard& shard : shards_) sum += get_value(shard);
    return sum;
  }

  static void detach_entry(Shard& shard, typename std::list<Entry>::iterator entry, std::list<Entry>& detached) {
    Queue& queue = shard.get_queue(entry->priority);
    queue.size_bytes -= entry->size_bytes;
    shard.entries.erase(entry->key);
    detached.splice(detached.begin(), queue.entries, entry);
  }

  void evict_entries(Shard& shard, std::list<Entry>& detached) {
    while (shard.low.size_bytes + shard.high.size_bytes > shard_capacity_bytes_) {
      const uint64_t high_priority_limit = shard_capacity_bytes_ - shard_capacity_bytes_ / kLowPriorityShareDivisor;
      Queue& victim = shard.high.size_bytes > high_priority_limit || shard.low.entries.empty() ? shard.high : shard.low;
      detach_entry(shard, std::prev(victim.entries.end()), detached);
    }
  }

  // Not absl::Hash, whose seed differs between processes: evictions must be reproducible in simulation.
  Shard& get_shard(const CacheKey& key) { return shards_[(key.segment_id * 7 + key.index) % shards_.size()]; }

  std::vector<Shard> shards_;
  std::atomic<uint64_t> shard_capacity_bytes_;
  alignas(64) std::atomic<uint64_t> miss_count_ = 0;
};

}  // namespace sidedb
