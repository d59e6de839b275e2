// Runs the reads of shard_view.h on an event loop without blocking it.
#pragma once

#include <absl/container/inlined_vector.h>

#include "runtime/synchronization.h"
#include "storage/segment/segment_file.h"

namespace sidedb {

// Bounds the memory of the pages that reads are fetching. Large pages have a queue of their own, so that they do not
// delay other reads. Thread-safe.
class PageFetcher {
 public:
  // Calls read(load_page) until it has all its pages, and returns its last result. load_page fails for a page that is
  // not in memory; that page is then read asynchronously and kept for the later calls, even if the cache evicts it.
  // The pages that one call lacks are read concurrently. Each repeats the read, so this suits reads of a few pages.
  //
  // kProgramLimitExceeded if the read needs too many pages or an uncached footer; the caller then repeats it with a
  // blocking PageLoader. kInsufficientResources if the read needs a large page, and either is_batched or their queue is
  // full.
  template <typename Read>
  Task<std::invoke_result_t<Read, PageLoader>> run_read(Read read, bool is_batched = false) {
    Semaphore::Permit permit;
    absl::InlinedVector<FetchedPage, 2> fetched_pages;
    const auto load_page = [&](const Segment& segment, size_t index) -> Result<PagePointer> {
      for (const FetchedPage& fetched : fetched_pages) {
        if (fetched.segment.get() != &segment || fetched.index != index) continue;
        return fetched.page ? Result<PagePointer>(fetched.page) : Error{ErrorCode::kUnavailable};
      }
      if (PagePointer page = segment.find_cached_block(index)) return page;
      fetched_pages.push_back({segment.shared_from_this(), index});
      return Error{ErrorCode::kUnavailable};
    };
    uint64_t fetched_bytes = 0;
    for (size_t round = 0;; ++round) {
      const size_t first_missing_index = fetched_pages.size();
      auto result = read(PageLoader(load_page, /*may_block=*/false));
      if (fetched_pages.size() == first_missing_index) co_return result;
      if (round == kMaximumRounds || (round >= kMinimumRounds && fetched_bytes > kMaximumFetchedBytes)) {
        co_return make_error(ErrorCode::kProgramLimitExceeded, "the read needs over {} pages", first_missing_index);
      }
      // A large page needs a permit of its size, so it is read only as the first.
      fetched_pages.erase(std::find_if(fetched_pages.begin() + first_missing_index + 1, fetched_pages.end(),
                                       [](const FetchedPage& other) { return other.count_bytes() > kLargePageBytes; }),
                          fetched_pages.end());
      const std::span<FetchedPage> missing_pages = std::span(fetched_pages).subspan(first_missing_index);
      FetchedPage& missing = missing_pages.front();
      const uint64_t page_bytes = missing.count_bytes();
      fetched_bytes += page_bytes;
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
      if (missing_pages.size() == 1) {
        SIDEDB_CO_ASSIGN(missing.page, co_await missing.segment->fetch_block(missing.index));
      } else {
        SIDEDB_CO_TRY(co_await fetch_concurrently(missing_pages));
      }
    }
  }

 private:
  struct FetchedPage {
    LoadedSegment segment;
    size_t index;
    PagePointer page;  // null until it is read

    uint64_t count_bytes() const {
      const BlockLocation location = segment->locate_block(index);
      return location.end_offset - location.begin_offset;
    }
  };

  static Task<Status> fetch_concurrently(std::span<FetchedPage> pages) {
    std::vector<Task<Result<PagePointer>>> fetches;
    for (const FetchedPage& page : pages) fetches.push_back(page.segment->fetch_block(page.index));
    std::vector<Result<PagePointer>> results = co_await wait_for_all(std::move(fetches));
    for (size_t i = 0; i < pages.size(); ++i) {
      SIDEDB_CO_ASSIGN(pages[i].page, std::move(results[i]));
    }
    co_return Ok{};
  }

  static constexpr uint64_t kLargePageBytes = 128 << 10;
  static constexpr size_t kMaximumQueuedLargeReads = 8;
  // A read is repeated at most kMaximumRounds times, and kMinimumRounds times whatever the size of its pages.
  static constexpr size_t kMinimumRounds = 3;
  static constexpr size_t kMaximumRounds = 40;
  static constexpr uint64_t kMaximumFetchedBytes = 8 << 20;

  Semaphore small_read_slots_{256};
  Semaphore large_page_bytes_{8 << 20};
};

}  // namespace sidedb
