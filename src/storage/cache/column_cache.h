// Caches single columns of stripes for scans. See journal/column-cache.md.
#pragma once

#include <span>

#include "common/ids.h"
#include "storage/cache/lru_cache.h"
#include "storage/scan/stripe_column.h"

namespace sidedb {

// Thread-safe. Scans are cyclic, so evicting the oldest entry would leave no hits once their columns exceed the
// capacity. Instead, a full cache keeps its resident entries, and a new entry passes through a small window, where
// concurrent scans find it. It becomes resident in place of entries of lower priority, or of entries that have been
// unused for much longer than the time since its own previous use.
class ColumnCache {
 public:
  // A segment's entries are obsolete once the last owner of this pointer is gone.
  using SegmentLifetime = std::shared_ptr<const void>;
  // An entry stops being resident after this many calls of collect_entries() without a use.
  static constexpr uint32_t kMaximumIdleCollections = 60;

  explicit ColumnCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Fills the null elements of output, which is parallel to columns. Returns true if none is left.
  bool find_columns(uint64_t segment_id, uint32_t stripe, std::span<const ColumnId> columns,
                    std::span<StripeColumnPointer> output);
  // Does not count as a use.
  bool contains_column(const CacheKey& key);
  // Replaces any entry of key. Does nothing if the column exceeds a quarter of the capacity. A high priority means that
  // reading the column again would cost several times its size.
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
  struct Queue;
  struct Entry {
    CacheKey key;
    StripeColumnPointer column;
    std::weak_ptr<const void> lifetime;
    uint64_t size_bytes;
    Queue* queue = nullptr;
    uint64_t use_time = 0;
    uint32_t idle_collection_count = 0;
  };
  using EntryList = std::list<Entry>;
  struct Queue {
    EntryList entries;  // least recently used first
    uint64_t size_bytes = 0;
  };
  // The last use of an evicted entry.
  struct Eviction {
    uint64_t key_hash = 0;
    uint64_t use_time = 0;
  };

  Eviction& get_eviction_slot(uint64_t key_hash);
  // Moves resident entries to the window. Returns true if size_bytes more may then become resident. reuse_interval is
  // UINT64_MAX if the new entry has no known previous use.
  bool make_resident_room(uint64_t size_bytes, CachePriority priority, uint64_t reuse_interval);
  void move_to_window(EntryList::iterator entry);
  // These two move entries to `removed`, which the caller frees outside the lock.
  void remove_entry(EntryList::iterator entry, EntryList& removed);
  void evict_entries(EntryList& removed);

  std::mutex mutex_;
  uint64_t capacity_bytes_;
  uint64_t time_ = 0;  // counts hits and insertions
  absl::flat_hash_map<CacheKey, EntryList::iterator> entries_;
  Queue window_;
  Queue low_residents_;
  Queue high_residents_;
  std::vector<Eviction> evictions_;  // a hash table in which a new key replaces an old one
  std::atomic<uint64_t> size_bytes_ = 0;
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
};

}  // namespace sidedb
