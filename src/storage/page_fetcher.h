// Runs the reads of shard_view.h on an event loop without blocking it.
#pragma once

#include <absl/container/inlined_vector.h>

#include "runtime/synchronization.h"
#include "storage/segment.h"

namespace sidedb {

// Bounds the memory of the pages that reads are fetching. Large pages have a queue of their own, so that they do not
// delay other reads. Thread-safe.
class PageFetcher {
 public:
  // Calls read(load_page) until it has all its pages, and returns its last result. load_page fails for a page that is
  // not in memory; that page is then read asynchronously and kept for the later calls, even if the cache evicts it.
  // Since each missing page repeats the read, this suits reads of a few pages.
  //
  // kInsufficientResources if the read needs a large page, and either is_batched or their queue is full.
  template <typename Read>
  Task<std::invoke_result_t<Read, PageLoader>> run_read(Read read, bool is_batched = false) {
    Semaphore::Permit permit;
    absl::InlinedVector<FetchedPage, 2> fetched_pages;
    const auto load_page = [&](const Segment& segment, size_t index) -> Result<PagePointer> {
      for (const FetchedPage& fetched : fetched_pages) {
        if (fetched.segment == &segment && fetched.index == index) return fetched.page;
      }
      if (PagePointer page = segment.find_cached_block(index)) return page;
      fetched_pages.push_back({&segment, index});
      return Error{ErrorCode::kUnavailable};
    };
    for (;;) {
      auto result = read(load_page);
      if (fetched_pages.empty() || fetched_pages.back().page) co_return result;
      FetchedPage& missing = fetched_pages.back();
      const BlockLocation location = missing.segment->locate_block(missing.index);
      const uint64_t page_bytes = location.end_offset - location.begin_offset;
      // A read holds one permit, and none while it waits for another.
      if (page_bytes > kLargePageBytes && permit.get() != &large_page_bytes_) {
        if (is_batched || large_page_bytes_.get_waiter_count() >= kMaximumQueuedLargeReads) {
          co_return make_error(ErrorCode::kInsufficientResources, "no memory is free for a page of {} bytes",
                               page_bytes);
        }
        permit.reset();
        permit = co_await large_page_bytes_.acquire(page_bytes);
      } else if (!permit) {
        permit = co_await small_read_slots_.acquire();
      }
      SIDEDB_CO_ASSIGN(missing.page, co_await missing.segment->fetch_block(missing.index));
    }
  }

 private:
  struct FetchedPage {
    const Segment* segment;
    size_t index;
    PagePointer page;  // null until it is read
  };

  static constexpr uint64_t kLargePageBytes = 128 << 10;
  static constexpr size_t kMaximumQueuedLargeReads = 8;

  Semaphore small_read_slots_{256};
  Semaphore large_page_bytes_{8 << 20};
};

}  // namespace sidedb
