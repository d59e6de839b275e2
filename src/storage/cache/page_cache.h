// The cache that all segments of a page server share.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "storage/cache/column_cache.h"
#include "storage/cache/metadata_cache.h"
#include "storage/encoding/dictionary_pool.h"

namespace sidedb {

class Page;

// Thread-safe. Point and range reads use only `pages`, scans only `stripe_columns`, and compaction and verification
// neither. The two have separate locks, so bulk threads cannot delay foreground reads. Index pages have high priority,
// and scans leave room for them.
struct PageCache {
  // Scans leave this fraction to table pages, whose misses are too scattered to gain much from more.
  static constexpr uint64_t kTablePageShareDivisor = 32;
  // They leave at most this fraction to index pages.
  static constexpr uint64_t kIndexPageShareDivisor = 3;

  PageCache(uint64_t page_bytes, uint64_t scan_bytes)
      : pages(page_bytes), stripe_columns(scan_bytes), total_bytes(page_bytes + scan_bytes) {}
  explicit PageCache(uint64_t capacity_bytes) : PageCache(capacity_bytes, 0) {
    set_capacity(capacity_bytes);
    pages.set_capacity(capacity_bytes / kTablePageShareDivisor);
  }

  // Gives `stripe_columns` what the index pages leave of capacity_bytes. It takes the lock of `stripe_columns`, so it
  // is for a bulk thread, which calls it periodically.
  void set_capacity(uint64_t capacity_bytes) {
    total_bytes = capacity_bytes;
    const uint64_t index_bytes = std::min(pages.get_high_priority_bytes(), capacity_bytes / kIndexPageShareDivisor);
    stripe_columns.set_capacity(capacity_bytes - index_bytes - capacity_bytes / kTablePageShareDivisor);
  }

  // Lets `pages` use the part of the budget of `stripe_columns` that is free, and evicts pages where scans have taken
  // it back since the previous call. It is for a foreground thread.
  void lend_free_scan_budget() {
    const uint64_t capacity_bytes = total_bytes;
    pages.set_capacity(capacity_bytes - std::min(capacity_bytes, stripe_columns.get_size_bytes()));
  }

  // These two are for foreground threads. The index pages of a segment that no longer exists would keep their room for
  // good, because only other index pages evict them. Each call of remove_obsolete_pages() removes a few.
  void track_index_segment(uint64_t id, uint32_t page_count, const ColumnCache::SegmentLifetime& lifetime) {
    const std::lock_guard lock(index_segment_mutex);
    index_segments.push_back({id, page_count, lifetime});
  }
  void remove_obsolete_pages() {
    constexpr uint32_t kPagesPerCall = 128;
    const std::lock_guard lock(index_segment_mutex);
    const auto segment =
        std::ranges::find_if(index_segments, [](const auto& other) { return other.lifetime.expired(); });
    if (segment == index_segments.end()) return;
    for (uint32_t i = 0; i < kPagesPerCall && segment->page_count > 0; ++i)
      pages.remove_value({segment->id, --segment->page_count});
    if (segment->page_count == 0) index_segments.erase(segment);
  }

  // Held while a scan reads the stripe from disk, so that other scans wait for that read instead of repeating it.
  std::mutex& get_stripe_mutex(uint64_t segment_id, size_t stripe) {
    return stripe_mutexes[(segment_id * 61 + stripe) % stripe_mutexes.size()];
  }

  struct IndexSegment {
    uint64_t id;
    uint32_t page_count;  // the later pages have been removed
    std::weak_ptr<const void> lifetime;
  };

  LruCache<Page> pages;
  ColumnCache stripe_columns;
  DictionaryPool dictionaries;
  MetadataCache metadata;  // has a capacity of its own
  std::atomic<uint64_t> total_bytes;
  std::array<std::mutex, 256> stripe_mutexes;
  std::mutex index_segment_mutex;
  std::vector<IndexSegment> index_segments;
  std::atomic<uint64_t> next_segment_id{1};

  // Disk reads, for metrics.
  std::atomic<uint64_t> page_read_count{0};
  std::atomic<uint64_t> page_read_bytes{0};
  std::atomic<uint64_t> scan_read_bytes{0};
};

}  // namespace sidedb
