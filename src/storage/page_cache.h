// The cache that all segments of a page server share.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "storage/lru_cache.h"

namespace sidedb {

class Page;
struct StripeColumn;

// Thread-safe. Point and range reads use only `pages`, scans only `stripe_columns`, and compaction and verification
// neither. The two have separate budgets and locks, so bulk threads cannot evict or delay foreground reads.
struct PageCache {
  static constexpr uint64_t kPageShareDivisor = 8;

  PageCache(uint64_t page_bytes, uint64_t scan_bytes)
      : pages(page_bytes), stripe_columns(scan_bytes), total_bytes(page_bytes + scan_bytes) {}
  explicit PageCache(uint64_t capacity_bytes)
      : PageCache(capacity_bytes / kPageShareDivisor, capacity_bytes - capacity_bytes / kPageShareDivisor) {}

  // Resizes both parts in proportion. It takes the locks of `stripe_columns`, so
  // it is for a bulk thread.
  void set_capacity(uint64_t capacity_bytes) {
    if (total_bytes.exchange(capacity_bytes) == capacity_bytes) return;
    stripe_columns.set_capacity(capacity_bytes - capacity_bytes / kPageShareDivisor);
  }

  // Lets `pages` use the part of the budget of `stripe_columns` that is free, and evicts pages where scans have taken
  // it back since the previous call. It is for a foreground thread.
  void lend_free_scan_budget() {
    const uint64_t capacity_bytes = total_bytes;
    pages.set_capacity(capacity_bytes - std::min(capacity_bytes, stripe_columns.get_size_bytes()));
  }

  // Held while a scan reads the stripe from disk, so that other scans wait for that read instead of repeating it.
  std::mutex& get_stripe_mutex(uint64_t segment_id, size_t stripe) {
    return stripe_mutexes[(segment_id * 61 + stripe) % stripe_mutexes.size()];
  }

  LruCache<Page> pages;
  LruCache<StripeColumn> stripe_columns;
  std::atomic<uint64_t> total_bytes;
  std::array<std::mutex, 256> stripe_mutexes;
  std::atomic<uint64_t> next_segment_id{1};

  // Disk reads, for metrics.
  std::atomic<uint64_t> page_read_count{0};
  std::atomic<uint64_t> page_read_bytes{0};
  std::atomic<uint64_t> scan_read_bytes{0};
};

}  // namespace sidedb
