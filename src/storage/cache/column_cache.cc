#include "storage/cache/column_cache.h"

#include "common/bytes.h"

namespace sidedb {
namespace {

// Resident entries leave this fraction of the capacity to the window.
constexpr uint64_t kWindowShareDivisor = 16;
constexpr uint64_t kMaximumEntryShareDivisor = 4;
// A resident entry is replaced if it has been unused for this many times the new entry's reuse interval. The margin
// keeps the entries of scans that are equally frequent from replacing each other.
constexpr uint64_t kEqualPriorityIdleFactor = 2;
constexpr uint64_t kHigherPriorityIdleFactor = 8;
constexpr uint64_t kCapacityBytesPerEvictionSlot = 2 << 10;

// Not absl::Hash, whose seed differs between processes: evictions must be reproducible in simulation.
uint64_t hash_cache_key(const CacheKey& key) {
  static_assert(std::has_unique_object_representations_v<CacheKey>);
  return compute_checksum({reinterpret_cast<const char*>(&key), sizeof key});
}

}  // namespace

bool ColumnCache::find_columns(uint64_t segment_id, uint32_t stripe, std::span<const ColumnId> columns,
                               std::span<StripeColumnPointer> output) {
  const std::lock_guard lock(mutex_);
  for (size_t i = 0; i < columns.size(); ++i) {
    const auto found = output[i] ? entries_.end() : entries_.find(CacheKey{segment_id, stripe, columns[i].value});
    if (found == entries_.end()) continue;
    Entry& entry = *found->second;
    entry.use_time = ++time_;
    entry.idle_collection_count = 0;
    entry.queue->entries.splice(entry.queue->entries.end(), entry.queue->entries, found->second);
    output[i] = entry.column;
    ++hit_count_;
  }
  return std::ranges::count(output, nullptr) == 0;
}

bool ColumnCache::contains_column(const CacheKey& key) {
  const std::lock_guard lock(mutex_);
  return entries_.contains(key);
}

ColumnCache::Eviction& ColumnCache::get_eviction_slot(uint64_t key_hash) {
  // The table is allocated on first use. It grows, and forgets its contents, only if the capacity doubles.
  const size_t slot_count = capacity_bytes_ / kCapacityBytesPerEvictionSlot + 1;
  if (evictions_.size() * 2 <= slot_count) evictions_.assign(slot_count, {});
  return evictions_[key_hash % evictions_.size()];
}

bool ColumnCache::make_resident_room(uint64_t size_bytes, CachePriority priority, uint64_t reuse_interval) {
  const bool is_high = priority == CachePriority::kHigh;
  const auto is_first_idle = [&](const Queue& queue, uint64_t factor) {
    return !queue.entries.empty() && (time_ - queue.entries.front().use_time) / factor > reuse_interval;
  };
  const uint64_t limit = capacity_bytes_ - capacity_bytes_ / kWindowShareDivisor;
  while (low_residents_.size_bytes + high_residents_.size_bytes + size_bytes > limit) {
    if (is_high ? !low_residents_.entries.empty() : is_first_idle(low_residents_, kEqualPriorityIdleFactor)) {
      move_to_window(low_residents_.entries.begin());
    } else if (is_first_idle(high_residents_, is_high ? kEqualPriorityIdleFactor : kHigherPriorityIdleFactor)) {
      move_to_window(high_residents_.entries.begin());
    } else {
      return false;
    }
  }
  return true;
}

void ColumnCache::insert_column(const CacheKey& key, StripeColumnPointer column, CachePriority priority,
                                const SegmentLifetime& lifetime) {
  ++miss_count_;
  const uint64_t size_bytes = column->get_memory_bytes();
  const uint64_t key_hash = hash_cache_key(key);
  EntryList detached;  // allocated and freed outside the lock
  Entry& entry = detached.emplace_back(key, std::move(column), lifetime, size_bytes);
  const std::lock_guard lock(mutex_);
  if (size_bytes > capacity_bytes_ / kMaximumEntryShareDivisor) return;
  if (const auto found = entries_.find(key); found != entries_.end()) remove_entry(found->second, detached);
  entry.use_time = ++time_;
  const Eviction& eviction = get_eviction_slot(key_hash);
  const uint64_t reuse_interval = eviction.key_hash == key_hash ? time_ - eviction.use_time : UINT64_MAX;
  Queue& residents = priority == CachePriority::kHigh ? high_residents_ : low_residents_;
  entry.queue = make_resident_room(size_bytes, priority, reuse_interval) ? &residents : &window_;
  entries_.emplace(key, detached.begin());
  entry.queue->entries.splice(entry.queue->entries.end(), detached, detached.begin());
  entry.queue->size_bytes += size_bytes;
  size_bytes_ += size_bytes;
  evict_entries(detached);
}

void ColumnCache::set_capacity(uint64_t capacity_bytes) {
  EntryList removed;
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = capacity_bytes;
  // An interval of zero lets it move any entry that has not just been used.
  make_resident_room(0, CachePriority::kHigh, /*reuse_interval=*/0);
  evict_entries(removed);
}

void ColumnCache::collect_entries() {
  EntryList removed;
  const std::lock_guard lock(mutex_);
  for (Queue* queue : {&window_, &low_residents_, &high_residents_}) {
    for (auto next = queue->entries.begin(); next != queue->entries.end();) {
      const auto entry = next++;
      if (entry->lifetime.expired()) {
        remove_entry(entry, removed);
      } else if (queue != &window_ && ++entry->idle_collection_count > kMaximumIdleCollections) {
        move_to_window(entry);
      }
    }
  }
}

// The entry is the next to be evicted.
void ColumnCache::move_to_window(EntryList::iterator entry) {
  entry->queue->size_bytes -= entry->size_bytes;
  window_.size_bytes += entry->size_bytes;
  window_.entries.splice(window_.entries.begin(), std::exchange(entry->queue, &window_)->entries, entry);
}

void ColumnCache::remove_entry(EntryList::iterator entry, EntryList& removed) {
  size_bytes_ -= entry->size_bytes;
  entry->queue->size_bytes -= entry->size_bytes;
  entries_.erase(entry->key);
  removed.splice(removed.end(), entry->queue->entries, entry);
}

void ColumnCache::evict_entries(EntryList& removed) {
  for (Queue* queue : {&window_, &low_residents_, &high_residents_}) {
    while (size_bytes_ > capacity_bytes_ && !queue->entries.empty()) {
      const uint64_t key_hash = hash_cache_key(queue->entries.front().key);
      get_eviction_slot(key_hash) = {key_hash, queue->entries.front().use_time};
      remove_entry(queue->entries.begin(), removed);
    }
  }
}

}  // namespace sidedb
