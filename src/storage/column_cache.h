// Caches single columns of stripes for scans. See journal/shared-scans.md.
#pragma once

#include <span>

#include "common/ids.h"
#include "storage/lru_cache.h"
#include "storage/stripe_column.h"

namespace sidedb {

// Thread-safe. It evicts in insertion order, so what remains of a pass over a table is one key range, which a later
// scan reads first (cached_ranges.h). High-priority entries are evicted only while they exceed 7/8 of the capacity.
class ColumnCache {
 public:
  // A segment's entries are obsolete once the last owner of this pointer is gone.
  using SegmentLifetime = std::shared_ptr<const void>;
  // An entry loses its high priority after this many calls of collect_entries() without a use.
  static constexpr uint32_t kMaximumIdleCollections = 60;

  explicit ColumnCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Fills the null elements of output, which is parallel to columns. Returns true if none is left.
  bool find_columns(uint64_t segment_id, uint32_t stripe, std::span<const ColumnId> columns,
                    std::span<StripeColumnPointer> output);
  // Does not count as a use.
  bool contains_column(const CacheKey& key);
  // Replaces any entry of key. Does nothing if the column exceeds a quarter of the capacity.
  void insert_column(const CacheKey& key, StripeColumnPointer column, CachePriority priority,
                     const SegmentLifetime& lifetime);

  // Evicts entries if the cache holds more than capacity_bytes.
  void set_capacity(uint64_t capacity_bytes);
  // Removes obsolete entries and ages the others. It visits every entry.
  void collect_entries();

  uint64_t get_size_bytes() const { return size_bytes_; }
  uint64_t get_hit_count() const { return hit_count_; }
  uint64_t get_miss_count() const { return miss_count_; }

 private:
  struct Entry {
    CacheKey key;
    StripeColumnPointer column;
    std::weak_ptr<const void> lifetime;
    uint64_t size_bytes;
    CachePriority priority;
    uint32_t idle_collection_count = 0;
  };
  using Queue = std::list<Entry>;  // oldest first

  Queue& get_queue(CachePriority priority) { return priority == CachePriority::kHigh ? high_queue_ : low_queue_; }
  // These two move entries to `removed`, which the caller frees outside the lock.
  void remove_entry(Queue::iterator entry, Queue& removed);
  void evict_entries(Queue& removed);

  std::mutex mutex_;
  uint64_t capacity_bytes_;
  absl::flat_hash_map<CacheKey, Queue::iterator> entries_;
  Queue low_queue_;
  Queue high_queue_;
  uint64_t high_priority_bytes_ = 0;
  std::atomic<uint64_t> size_bytes_ = 0;
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
};

}  // namespace sidedb
