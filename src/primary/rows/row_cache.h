// The bounded cache of table rows and absent keys. It is split into shards of a few hundred entries, so no
// traversal holds a mutex for long. Locked entries and those with a pending miss are never evicted, and
// may exceed the capacity.
#pragma once

#include <boost/intrusive/list.hpp>

#include "primary/rows/cache_entry.h"

namespace sidedb {

// Thread-safe.
class RowCache {
  struct Shard;

 public:
  // Exclusive access to one entry. Its destructor accounts for the entry's new size and evicts entries, possibly this
  // one. It must not be held across a suspension.
  class EntryGuard {
   public:
    EntryGuard(const EntryGuard&) = delete;
    ~EntryGuard();

    CacheEntry& operator*() const { return *entry_; }
    CacheEntry* operator->() const { return entry_; }

   private:
    friend RowCache;
    EntryGuard(Shard& shard, MapId map, std::string_view key, uint64_t hash);
    EntryGuard(Shard& shard, CacheEntry& entry);

    Shard& shard_;
    std::scoped_lock<SpinningMutex> lock_;
    CacheEntry* entry_;
  };

  explicit RowCache(uint64_t capacity_bytes);
  ~RowCache();

  // A shard evicts entries at its next access.
  void set_capacity(uint64_t capacity_bytes);

  // Loads what access_key() will read into the processor's cache, with the misses of all keys overlapping.
  void prefetch_entries(std::span<const RowKey> keys) const;
  // Creates an empty entry if there is none.
  EntryGuard access_key(MapId map, std::string_view key);
  // entry is pinned.
  EntryGuard access_entry(CacheEntry& entry);

  size_t get_shard_count() const { return shards_.size(); }
  // visitor runs under the shard's mutex, in no particular order.
  void visit_shard(size_t shard_index, absl::FunctionRef<void(CacheEntry&)> visitor);
  // As visit_shard(), for the pinned entries. It is quick for a shard that has none.
  void visit_pinned_entries(size_t shard_index, absl::FunctionRef<void(CacheEntry&)> visitor);
  uint64_t get_size_bytes() const;

 private:
  // The head of a chain of entries, which it owns. Guarded by its shard's mutex, except for prefetching.
  using Bucket = std::atomic<CacheEntry*>;

  // A new entry is on probation, and is protected only if another transaction reads it there. Rows that are inserted or
  // read once therefore cannot displace the hot ones.
  struct alignas(64) Shard {
    SpinningMutex mutex;
    uint32_t pinned_count = 0;
    std::span<Bucket> buckets;  // a power of two
    boost::intrusive::list<CacheEntry> probation_queue;
    boost::intrusive::list<CacheEntry> protected_queue;
    uint64_t capacity_bytes = 0;
    uint64_t protected_bytes = 0;
    std::atomic<uint64_t> size_bytes = 0;

    Bucket& get_bucket(uint64_t hash) const { return buckets[hash & (buckets.size() - 1)]; }
    CacheEntry* find_or_create_entry(MapId map, std::string_view key, uint64_t hash) const;
    void update_entry(CacheEntry& entry);
    void set_charge(CacheEntry& entry, uint32_t bytes);
    void erase_entry(CacheEntry& entry);
    void evict_entries();
  };

  size_t get_shard_index(uint64_t hash) const { return (hash >> 40) & (shards_.size() - 1); }
  Shard& get_shard(uint64_t hash) { return shards_[get_shard_index(hash)]; }

  std::vector<Shard> shards_;
  // Of all shards, and never resized, so the address of a key's bucket follows from its hash alone.
  std::vector<Bucket> buckets_;
  const size_t buckets_per_shard_ = buckets_.size() / shards_.size();
};

}  // namespace sidedb
