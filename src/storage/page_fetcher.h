// Runs the reads of shard_view.h on an event loop without blocking it.
#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/segment.h"

namespace sidedb {

// Calls read(load_page) until it has all its pages, and returns its last result. load_page fails for a page that is
// not in memory; that page is then read asynchronously and kept for the later calls, even if the cache evicts it. Since
// each missing page repeats the read, this suits reads of a few pages.
template <typename Read>
Task<std::invoke_result_t<Read, PageLoader>> read_with_page_fetches(Read read) {
  struct FetchedPage {
    const Segment* segment;
    size_t index;
    PagePointer page;  // null until it is read
  };
  absl::InlinedVector<FetchedPage, 2> fetched_pages;
  const auto load_page = [&](const Segment& segment, size_t index) -> Result<PagePointer> {
    for (const FetchedPage& fetched : fetched_pages) {
      if (fetched.segment == &segment && fetched.index == index) return fetched.page;
    }
    if (PagePointer page = segment.find_cached_page(index)) return page;
    fetched_pages.push_back({&segment, index});
    return Error{ErrorCode::kUnavailable};
  };
  for (;;) {
    auto result = read(load_page);
    if (fetched_pages.empty() || fetched_pages.back().page) co_return result;
    FetchedPage& missing = fetched_pages.back();
    SIDEDB_CO_ASSIGN(missing.page, co_await missing.segment->fetch_page(missing.index));
  }
}

}  // namespace sidedb
