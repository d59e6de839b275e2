// A cache that is bounded by the total size of its values, and evicts the least recently used one. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <string>

namespace sidedb {

template <typename Value>
class LruCache {
 public:
  explicit LruCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Null if key is not cached.
  std::shared_ptr<Value> find_value(std::string_view key) {
    const auto found = entries_by_key_.find(key);
    if (found == entries_by_key_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->value;
  }

  // Removes any value under key. The new one is ignored if size_bytes is too large to be worth keeping.
  void insert_value(std::string_view key, std::shared_ptr<Value> value, uint64_t size_bytes) {
    Entries evicted;  // destroyed after the update, because a value's destructor may have a DetachableSection
    if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end())
      evict_entry(found->second, evicted);
    size_bytes += key.size() + kEntryOverheadBytes;
    if (size_bytes > capacity_bytes_ / kMinimumEntryCount) return;
    entries_.push_front({std::string(key), std::move(value), size_bytes});
    entries_by_key_.emplace(entries_.front().key, entries_.begin());
    size_bytes_ += size_bytes;
    while (size_bytes_ > capacity_bytes_) evict_entry(std::prev(entries_.end()), evicted);
  }

 private:
  static constexpr uint64_t kMinimumEntryCount = 4;  // of a full cache
  static constexpr uint64_t kEntryOverheadBytes = 1024;

  struct Entry {
    std::string key;
    std::shared_ptr<Value> value;
    uint64_t size_bytes = 0;
  };
  using Entries = std::list<Entry>;

  void evict_entry(Entries::iterator entry, Entries& evicted) {
    size_bytes_ -= entry->size_bytes;
    entries_by_key_.erase(entry->key);
    evicted.splice(evicted.end(), entries_, entry);
  }

  const uint64_t capacity_bytes_;
  Entries entries_;  // the most recently used first
  absl::flat_hash_map<std::string_view, typename Entries::iterator> entries_by_key_;
  uint64_t size_bytes_ = 0;
};

}  // namespace sidedb
