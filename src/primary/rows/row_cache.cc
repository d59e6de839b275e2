#include "primary/rows/row_cache.h"

#include "common/bytes.h"

namespace sidedb {
namespace {

constexpr uint64_t kTargetShardBytes = uint64_t{256} << 10;
constexpr uint64_t kMinimumShardCount = 16;
constexpr uint64_t kMaximumShardCount = uint64_t{1} << 18;
constexpr size_t kTypicalEntryBytes = 600;
constexpr size_t kAllocatorOverheadDivisor = 8;  // size classes and the hash table
constexpr size_t kRowOverheadBytes = 64;         // the shared_ptr control block and the string

size_t measure_row(const RowPointer& row) { return row ? row->capacity() + kRowOverheadBytes : 0; }

}  // namespace

RowCache::EntryGuard::EntryGuard(Shard& shard, MapId map, std::string_view key, uint64_t hash)
    : shard_(shard), lock_(shard.mutex) {
  const auto create_entry = [&](const auto& construct) {
    auto entry = std::make_unique<CacheEntry>();
    entry->map = map;
    entry->key = key;
    entry->hash = hash;
    construct(std::move(entry));
  };
  entry_ = shard.entries.lazy_emplace(EntryKey(map, key, hash), create_entry)->get();
}

RowCache::EntryGuard::EntryGuard(Shard& shard, CacheEntry& entry) : shard_(shard), lock_(shard.mutex), entry_(&entry) {}

RowCache::EntryGuard::~EntryGuard() {
  shard_.update_entry(*entry_);
  shard_.evict_entries();
}

RowCache::RowCache(uint64_t capacity_bytes)
    : shards_(std::bit_floor(std::clamp(capacity_bytes / kTargetShardBytes, kMinimumShardCount, kMaximumShardCount))) {
  for (Shard& shard : shards_) {
    shard.capacity_bytes = capacity_bytes / shards_.size();
    shard.entries.reserve(shard.capacity_bytes / kTypicalEntryBytes);  // a rehash would read every entry
  }
}

void RowCache::set_capacity(uint64_t capacity_bytes) {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    shard.capacity_bytes = capacity_bytes / shards_.size();
  }
}

RowCache::EntryGuard RowCache::access_key(MapId map, std::string_view key) {
  const uint64_t hash = compute_checksum(key, map.value);
  return {get_shard(hash), map, key, hash};
}

RowCache::EntryGuard RowCache::access_entry(CacheEntry& entry) { return {get_shard(entry.hash), entry}; }

void RowCache::visit_shard(size_t shard_index, absl::FunctionRef<void(CacheEntry&)> visitor) {
  Shard& shard = shards_[shard_index];
  const std::scoped_lock lock(shard.mutex);
  for (const std::unique_ptr<CacheEntry>& entry : shard.entries) visitor(*entry);
}

uint64_t RowCache::get_size_bytes() const {
  uint64_t size_bytes = 0;
  for (const Shard& shard : shards_) size_bytes += shard.size_bytes.load(std::memory_order_relaxed);
  return size_bytes;
}

void RowCache::Shard::update_entry(CacheEntry& entry) {
  const size_t bytes =
      sizeof(CacheEntry) + entry.key.size() + measure_row(entry.version.row) + measure_row(entry.staged_row);
  set_charge(entry, bytes + bytes / kAllocatorOverheadDivisor);
  if (entry.is_pinned()) return;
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
  entries.erase(entries.find(EntryKey(entry.map, entry.key, entry.hash)));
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
