#include "storage/column_cache.h"

namespace sidedb {
namespace {

// Low-priority entries may always use this fraction of the capacity.
constexpr uint64_t kLowPriorityShareDivisor = 8;
constexpr uint64_t kMaximumEntryShareDivisor = 4;

}  // namespace

bool ColumnCache::find_columns(uint64_t segment_id, uint32_t stripe, std::span<const ColumnId> columns,
                               std::span<StripeColumnPointer> output) {
  const std::lock_guard lock(mutex_);
  for (size_t i = 0; i < columns.size(); ++i) {
    const auto found = output[i] ? entries_.end() : entries_.find(CacheKey{segment_id, stripe, columns[i].value});
    if (found == entries_.end()) continue;
    found->second->idle_collection_count = 0;
    output[i] = found->second->column;
    ++hit_count_;
  }
  return std::ranges::count(output, nullptr) == 0;
}

bool ColumnCache::contains_column(const CacheKey& key) {
  const std::lock_guard lock(mutex_);
  return entries_.contains(key);
}

void ColumnCache::insert_column(const CacheKey& key, StripeColumnPointer column, CachePriority priority,
                                const SegmentLifetime& lifetime) {
  ++miss_count_;
  const uint64_t size_bytes = column->get_memory_bytes();
  Queue detached;  // allocated and freed outside the lock
  detached.push_back({key, std::move(column), lifetime, size_bytes, priority});
  const std::lock_guard lock(mutex_);
  if (size_bytes > capacity_bytes_ / kMaximumEntryShareDivisor) return;
  if (const auto found = entries_.find(key); found != entries_.end()) remove_entry(found->second, detached);
  entries_.emplace(key, detached.begin());
  get_queue(priority).splice(get_queue(priority).end(), detached, detached.begin());
  size_bytes_ += size_bytes;
  if (priority == CachePriority::kHigh) high_priority_bytes_ += size_bytes;
  evict_entries(detached);
}

void ColumnCache::set_capacity(uint64_t capacity_bytes) {
  Queue removed;
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = capacity_bytes;
  evict_entries(removed);
}

void ColumnCache::collect_entries() {
  Queue removed;
  const std::lock_guard lock(mutex_);
  for (Queue* queue : {&low_queue_, &high_queue_}) {
    for (auto next = queue->begin(); next != queue->end();) {
      const auto entry = next++;
      if (entry->lifetime.expired()) {
        remove_entry(entry, removed);
      } else if (entry->priority == CachePriority::kHigh && ++entry->idle_collection_count > kMaximumIdleCollections) {
        entry->priority = CachePriority::kLow;
        high_priority_bytes_ -= entry->size_bytes;
        low_queue_.splice(low_queue_.begin(), high_queue_, entry);
      }
    }
  }
}

void ColumnCache::remove_entry(Queue::iterator entry, Queue& removed) {
  size_bytes_ -= entry->size_bytes;
  if (entry->priority == CachePriority::kHigh) high_priority_bytes_ -= entry->size_bytes;
  entries_.erase(entry->key);
  removed.splice(removed.end(), get_queue(entry->priority), entry);
}

void ColumnCache::evict_entries(Queue& removed) {
  while (size_bytes_ > capacity_bytes_) {
    const bool exceeds_share = high_priority_bytes_ > capacity_bytes_ - capacity_bytes_ / kLowPriorityShareDivisor;
    remove_entry((exceeds_share ? high_queue_ : low_queue_).begin(), removed);
  }
}

}  // namespace sidedb
