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

// Low-priority entries use the space that high-priority ones leave, which is at least a sixteenth of the capacity. When
// the rest is full, a high-priority entry displaces another only if its key was last inserted after that one was last
// used, and otherwise gets low priority. So a cyclic scan of more than the capacity keeps most of its hits.
enum class CachePriority : uint8_t { kLow, kHigh };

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
    found->second->last_use = ++shard.use_count;
    std::list<Entry>& entries = shard.get_queue(found->second->priority).entries;
    entries.splice(entries.begin(), entries, found->second);
    return found->second->value;
  }

  // Does not count as a use.
  bool contains_key(const CacheKey& key) {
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
    Entry& entry = detached.front();
    entry.last_use = ++shard.use_count;
    if (priority == CachePriority::kHigh && !admit_entry(shard, entry)) entry.priority = CachePriority::kLow;
    Queue& queue = shard.get_queue(entry.priority);
    queue.entries.splice(queue.entries.begin(), detached);
    queue.size_bytes += size_bytes;
    size_bytes_.fetch_add(size_bytes, std::memory_order_relaxed);
    evict_entries(shard, detached);
  }

  uint64_t get_size_bytes() const { return size_bytes_.load(std::memory_order_relaxed); }

  uint64_t get_hit_count() const {
    uint64_t hit_count = 0;
    for (const Shard& shard : shards_) hit_count += shard.hit_count.load(std::memory_order_relaxed);
    return hit_count;
  }

  // Counts the calls of insert_value(), since one miss may take several lookups.
  uint64_t get_miss_count() const { return miss_count_.load(std::memory_order_relaxed); }

 private:
  static constexpr uint64_t kMinimumShardBytes = uint64_t{4} << 20;
  static constexpr uint64_t kMaximumShardCount = 64;
  static constexpr uint64_t kEntryOverheadBytes = 128;
  static constexpr uint64_t kCapacityBytesPerRejection = 512;

  struct Entry {
    CacheKey key;
    Pointer value;
    uint64_t size_bytes;
    CachePriority priority;
    uint64_t last_use = 0;  // a value of Shard::use_count
  };

  struct Queue {
    std::list<Entry> entries;  // most recently used first
    uint64_t size_bytes = 0;
  };

  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_map<CacheKey, typename std::list<Entry>::iterator> entries;
    Queue low;
    Queue high;
    uint64_t use_count = 0;
    absl::flat_hash_map<CacheKey, uint64_t> rejections;  // the use_count at which admit_entry() last saw a key
    std::atomic<uint64_t> hit_count = 0;

    Queue& get_queue(CachePriority priority) { return priority == CachePriority::kLow ? low : high; }
  };

  uint64_t get_high_priority_bytes() const { return shard_capacity_bytes_ - shard_capacity_bytes_ / 16; }

  void evict_entries(Shard& shard, std::list<Entry>& detached) {
    while (shard.low.size_bytes + shard.high.size_bytes > shard_capacity_bytes_) {
      Queue& victim =
          shard.high.size_bytes > get_high_priority_bytes() || shard.low.entries.empty() ? shard.high : shard.low;
      victim.size_bytes -= victim.entries.back().size_bytes;
      size_bytes_.fetch_sub(victim.entries.back().size_bytes, std::memory_order_relaxed);
      shard.entries.erase(victim.entries.back().key);
      detached.splice(detached.begin(), victim.entries, std::prev(victim.entries.end()));
    }
  }

  bool admit_entry(Shard& shard, const Entry& entry) {
    if (shard.high.size_bytes + entry.size_bytes <= get_high_priority_bytes()) return true;
    if (shard.rejections.size() > shard_capacity_bytes_ / kCapacityBytesPerRejection) shard.rejections.clear();
    const uint64_t previous_use = std::exchange(shard.rejections[entry.key], entry.last_use);
    return !shard.high.entries.empty() && previous_use > shard.high.entries.back().last_use;
  }

  // Not absl::Hash, whose seed differs between processes: evictions must be reproducible in simulation. All columns
  // of a stripe share a shard, so they are evicted together.
  Shard& get_shard(const CacheKey& key) { return shards_[(key.segment_id * 7 + key.index) % shards_.size()]; }

  std::vector<Shard> shards_;
  std::atomic<uint64_t> shard_capacity_bytes_;
  alignas(64) std::atomic<uint64_t> miss_count_ = 0;
  std::atomic<uint64_t> size_bytes_ = 0;
};

}  // namespace sidedb
