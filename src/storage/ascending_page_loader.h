// A PageLoader for lookups of ascending keys that bypasses the cache.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/segment.h"

namespace sidedb {

// Keeps the last page of each segment, so it reads every page about once at most. Not thread-safe.
class AscendingPageLoader {
 public:
  Result<PagePointer> operator()(const Segment& segment, size_t page) const {
    auto& [last_index, last_page] = last_pages_[&segment];
    if (last_page == nullptr || last_index != page) {
      SIDEDB_ASSIGN(last_page, segment.read_uncached_page(page));
      last_index = page;
    }
    return last_page;
  }

 private:
  mutable absl::flat_hash_map<const Segment*, std::pair<size_t, PagePointer>> last_pages_;
};

}  // namespace sidedb
