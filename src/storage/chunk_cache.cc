#include "storage/chunk_cache.h"

#include "storage/scan_batch_format.h"

namespace sidedb {
namespace {

constexpr Duration kEvictionInterval = 1s;

}  // namespace

std::vector<KnownColumn> list_known_columns(const KnownChunks& chunks) {
  std::vector<KnownColumn> columns;
  for (const auto& [id, stripes] : chunks) {
    std::string bitmap(stripes->rbegin()->first / 8 + 1, 0);
    for (const auto& [stripe, column] : *stripes) set_bitmap_bit(bitmap.data(), stripe);
    columns.push_back({id, std::move(bitmap)});
  }
  return columns;
}

KnownChunks ChunkCache::find_chunks(const Source& source, std::span<const ColumnId> columns) const {
  KnownChunks chunks;
  const auto found = entries_.find(source);
  if (found == entries_.end()) return chunks;
  for (const auto& [id, entry] : found->second) {
    if (std::ranges::count(columns, id.column) > 0) chunks.emplace(id, entry.stripes);
  }
  return chunks;
}

void ChunkCache::add_batch(const Source& source, const ScanBatch& batch, TimePoint now) {
  if (capacity_bytes_ == 0) return;
  if (now >= next_eviction_time_) evict_idle_entries(now);
  auto& entries = entries_[source];
  batch.visit_stripe_columns([&](const SegmentColumnId& id, uint32_t stripe, size_t size_bytes, auto copy_chunks) {
    if (const auto found = entries.find(id); found != entries.end()) {
      found->second.use_time = now;
      if (found->second.stripes->contains(stripe)) return;
    }
    const StripeColumnPointer column = size_bytes_ + size_bytes <= capacity_bytes_ ? copy_chunks() : nullptr;
    if (column == nullptr || size_bytes_ + column->get_memory_bytes() > capacity_bytes_) return;
    Entry& entry = entries[id];
    entry.stripes->emplace(stripe, column);
    entry.size_bytes += column->get_memory_bytes();
    entry.use_time = now;
    size_bytes_ += column->get_memory_bytes();
  });
}

void ChunkCache::evict_idle_entries(TimePoint now) {
  next_eviction_time_ = now + kEvictionInterval;
  // Idle entries stay while they displace nothing.
  if (size_bytes_ < capacity_bytes_ / 2) return;
  for (auto& [source, entries] : entries_) {
    absl::erase_if(entries, [&](const auto& entry) {
      const bool is_idle = now - entry.second.use_time > kMaximumIdleTime;
      if (is_idle) size_bytes_ -= entry.second.size_bytes;
      return is_idle;
    });
  }
  std::erase_if(entries_, [](const auto& source) { return source.second.empty(); });
}

}  // namespace sidedb
