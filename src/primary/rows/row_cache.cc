#include "primary/rows/row_cache.h"

#include "common/bytes.h"

namespace sidedb {
namespace {

constexpr uint64_t kTargetShardBytes = uint64_t{256} << 10;
constexpr uint64_t kMinimumShardCount = 16;
constexpr uint64_t kMaximumShardCount = uint64_t{1} << 18;
constexpr uint64_t kCapacityBytesPerBucket = 512;
// Keeps the chains short when locked entries far exceed a small capacity.
constexpr uint64_t kMinimumBucketCount = uint64_t{1} << 16;
constexpr size_t kAllocatorOverheadDivisor = 8;  // size classes and the buckets
// More concurrent misses than this do not overlap.
constexpr size_t kMaximumPrefetchedEntries = 16;

uint64_t hash_key(MapId map, std::string_view key) { return compute_checksum(key, map.value); }

// visitor may destroy the entry.
void visit_entries(std::span<const std::atomic<CacheEntry*>> buckets, absl::FunctionRef<void(CacheEntry&)> visitor) {
  constexpr size_t kPrefetchDistance = 16;
  for (size_t i = 0; i < buckets.size(); ++i) {
    if (const CacheEntry* later = buckets[std::min(i + kPrefetchDistance, buckets.size() - 1)]) prefetch_object(later);
    for (CacheEntry* next = buckets[i]; next != nullptr;) visitor(*std::exchange(next, next->next_in_bucket));
  }
}

}  // namespace

RowCache::EntryGuard::EntryGuard(Shard& shard, MapId map, std::string_view key, uint64_t hash)
    : shard_(shard), lock_(shard.mutex), entry_(shard.find_or_create_entry(map, key, hash)) {}

RowCache::EntryGuard::EntryGuard(Shard& shard, CacheEntry& entry) : shard_(shard), lock_(shard.mutex), entry_(&entry) {}

RowCache::EntryGuard::~EntryGuard() {
  shard_.update_entry(*entry_);
  shard_.evict_entries();
}

RowCache::RowCache(uint64_t capacity_bytes)
    : shards_(std::bit_floor(std::clamp(capacity_bytes / kTargetShardBytes, kMinimumShardCount, kMaximumShardCount))),
      buckets_(std::max(std::bit_ceil(capacity_bytes / kCapacityBytesPerBucket), kMinimumBucketCount)) {
  for (size_t i = 0; i < shards_.size(); ++i) {
    shards_[i].buckets = std::span(buckets_).subspan(i * buckets_per_shard_, buckets_per_shard_);
  }
  set_capacity(capacity_bytes);
}

RowCache::~RowCache() {
  for (Shard& shard : shards_) {
    shard.probation_queue.clear();
    shard.protected_queue.clear();
  }
  visit_entries(buckets_, [](CacheEntry& entry) { delete &entry; });
}

void RowCache::set_capacity(uint64_t capacity_bytes) {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    shard.capacity_bytes = capacity_bytes / shards_.size();
  }
}

void RowCache::prefetch_entries(std::span<const RowKey> keys) const {
  absl::InlinedVector<const Bucket*, kMaximumPrefetchedEntries> buckets;
  for (const auto& [map, key] : keys.first(std::min(keys.size(), kMaximumPrefetchedEntries))) {
    const uint64_t hash = hash_key(map, key);
    const size_t shard_index = get_shard_index(hash);
    prefetch_object(&shards_[shard_index]);
    buckets.push_back(&buckets_[shard_index * buckets_per_shard_ + (hash & (buckets_per_shard_ - 1))]);
    prefetch_object(buckets.back());
  }
  for (const Bucket* bucket : buckets) {
    if (const CacheEntry* entry = bucket->load(std::memory_order_relaxed)) prefetch_object(entry);
  }
}

RowCache::EntryGuard RowCache::access_key(MapId map, std::string_view key) {
  const uint64_t hash = hash_key(map, key);
  return {get_shard(hash), map, key, hash};
}

RowCache::EntryGuard RowCache::access_entry(CacheEntry& entry) { return {get_shard(entry.hash), entry}; }

void RowCache::visit_shard(size_t shard_index, absl::FunctionRef<void(CacheEntry&)> visitor) {
  Shard& shard = shards_[shard_index];
  const std::scoped_lock lock(shard.mutex);
  if (shard.size_bytes > 0) visit_entries(shard.buckets, visitor);
}

void RowCache::visit_pinned_entries(size_t shard_index, absl::FunctionRef<void(CacheEntry&)> visitor) {
  Shard& shard = shards_[shard_index];
  const std::scoped_lock lock(shard.mutex);
  if (shard.pinned_count == 0) return;
  visit_entries(shard.buckets, [&](CacheEntry& entry) {
    if (entry.is_pinned()) visitor(entry);
  });
}

uint64_t RowCache::get_size_bytes() const {
  uint64_t size_bytes = 0;
  for (const Shard& shard : shards_) size_bytes += shard.size_bytes.load(std::memory_order_relaxed);
  return size_bytes;
}

CacheEntry* RowCache::Shard::find_or_create_entry(MapId map, std::string_view key, uint64_t hash) const {
  Bucket& bucket = get_bucket(hash);
  CacheEntry* const first = bucket.load(std::memory_order_relaxed);
  for (CacheEntry* entry = first; entry != nullptr; entry = entry->next_in_bucket) {
    if (entry->hash == hash && entry->map == map && entry->key == key) return entry;
  }
  auto* const entry = new CacheEntry{{}, first, hash, std::string(key), map};
  bucket.store(entry, std::memory_order_relaxed);
  return entry;
}

void RowCache::Shard::update_entry(CacheEntry& entry) {
  const size_t bytes = sizeof(CacheEntry) + entry.key.size() + entry.version.row.get_memory_bytes() +
                       entry.staged_row.get_memory_bytes();
  set_charge(entry, bytes + bytes / kAllocatorOverheadDivisor);
  const bool is_pinned = entry.is_pinned();
  pinned_count += is_pinned - std::exchange(entry.is_counted_as_pinned, is_pinned);
  if (is_pinned) return;
  auto& queue = entry.is_protected ? protected_queue : probation_queue;
  if (entry.valid_lsn && entry.charged_bytes <= capacity_bytes) {
    if (!entry.is_linked()) queue.push_back(entry);
    return;
  }
  if (entry.is_linked()) queue.erase(queue.iterator_to(entry));
  erase_entry(entry);
}

void RowCache::Shard::set_charge(CacheEntry& entry, uint32_t bytes) {
  if (bytes == entry.charged_bytes) return;
  size_bytes.store(size_bytes.load(std::memory_order_relaxed) - entry.charged_bytes + bytes, std::memory_order_relaxed);
  if (entry.is_protected) protected_bytes = protected_bytes - entry.charged_bytes + bytes;
  entry.charged_bytes = bytes;
}

void RowCache::Shard::erase_entry(CacheEntry& entry) {
  set_charge(entry, 0);
  Bucket& bucket = get_bucket(entry.hash);
  CacheEntry* previous = bucket.load(std::memory_order_relaxed);
  if (previous == &entry) {
    bucket.store(entry.next_in_bucket, std::memory_order_relaxed);
  } else {
    while (previous->next_in_bucket != &entry) previous = previous->next_in_bucket;
    previous->next_in_bucket = entry.next_in_bucket;
  }
  delete &entry;
}

void RowCache::Shard::evict_entries() {
  while (size_bytes.load(std::memory_order_relaxed) > capacity_bytes) {
    const bool uses_protected_queue =
        !protected_queue.empty() && (probation_queue.empty() || protected_bytes > capacity_bytes / 4 * 3);
    auto& queue = uses_protected_queue ? protected_queue : probation_queue;
    if (queue.empty()) return;
    CacheEntry& entry = queue.front();
    queue.pop_front();
    if (entry.is_pinned()) continue;  // update_entry() queues it again
    if (entry.frequency == 0) {
      erase_entry(entry);
      continue;
    }
    if (entry.is_protected) {
      entry.frequency /= 2;
    } else {
      entry.is_protected = true;
      protected_bytes += entry.charged_bytes;
    }
    protected_queue.push_back(entry);
  }
}

}  // namespace sidedb
