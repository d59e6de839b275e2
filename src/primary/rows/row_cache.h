// The bounded cache of table rows and absent keys. It is split into shards of a few hundred entries, so neither a
// rehash nor a traversal holds a mutex for long. Locked entries and those with a pending miss are never evicted, and
// may exceed the capacity.
#pragma once

#include <absl/container/flat_hash_set.h>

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

  // A shard evicts entries at its next access.
  void set_capacity(uint64_t capacity_bytes);

  // Creates an empty entry if there is none.
  EntryGuard access_key(MapId map, std::string_view key);
  // entry is pinned.
  EntryGuard access_entry(CacheEntry& entry);

  size_t get_shard_count() const { return shards_.size(); }
  // visitor runs under the shard's mutex, in no particular order.
  void visit_shard(size_t shard_index, absl::FunctionRef<void(CacheEntry&)> visitor);
  uint64_t get_size_bytes() const;

 private:
  struct EntryKey {
    MapId map;
    std::string_view key;
    uint64_t hash = 0;

    EntryKey(MapId key_map, std::string_view key_bytes, uint64_t key_hash)
        : map(key_map), key(key_bytes), hash(key_hash) {}
    EntryKey(const std::unique_ptr<CacheEntry>& entry) : EntryKey(entry->map, entry->key, entry->hash) {}
  };
  struct EntryHash {
    using is_transparent = void;
    size_t operator()(const EntryKey& entry) const { return entry.hash; }
  };
  struct EntryEquality {
    using is_transparent = void;
    bool operator()(const EntryKey& left, const EntryKey& right) const {
      return left.map == right.map && left.key == right.key;
    }
  };

  // A new entry is on probation, and is protected only if another transaction reads it there. Rows that are inserted or
  // read once therefore cannot displace the hot ones.
  struct alignas(64) Shard {
    SpinningMutex mutex;
    absl::flat_hash_set<std::unique_ptr<CacheEntry>, EntryHash, EntryEquality> entries;
    boost::intrusive::list<CacheEntry> probation_queue;
    boost::intrusive::list<CacheEntry> protected_queue;
    uint64_t capacity_bytes = 0;
    uint64_t protected_bytes = 0;
    std::atomic<uint64_t> size_bytes = 0;

    void update_entry(CacheEntry& entry);
    void set_charge(CacheEntry& entry, uint32_t bytes);
    void erase_entry(CacheEntry& entry);
    void evict_entries();
  };

  Shard& get_shard(uint64_t hash) { return shards_[(hash >> 40) & (shards_.size() - 1)]; }

  std::vector<Shard> shards_;
};

}  // namespace sidedb
