// A blocking PageLoader for reads that visit many neighbouring blocks, in either direction.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/segment/segment.h"

namespace sidedb {

// It keeps its last read of each segment. While the requested blocks are close to each other, each read is larger than
// the previous one. A block fails only for its own damage. Not thread-safe, and the segments must outlive it.
class ReadaheadPageLoader {
 public:
  enum class CacheUse : uint8_t { kBypass, kReadAndFill };

  ReadaheadPageLoader() = default;
  explicit ReadaheadPageLoader(CacheUse cache_use) : cache_use_(cache_use) {}

  Result<PagePointer> operator()(const Segment& segment, size_t block) const;

 private:
  struct SegmentState {
    LoadedSegment segment;  // last_page points into it
    size_t last_block = 0;
    PagePointer last_page;  // null before the first read
    FileBytes bytes;
    uint64_t readahead_bytes = 0;
  };

  static Status read_around_block(const Segment& segment, size_t block, const BlockLocation& location,
                                  SegmentState& state);

  CacheUse cache_use_ = CacheUse::kBypass;
  mutable absl::flat_hash_map<uint64_t, SegmentState> states_;  // by content id, which a reloaded segment keeps
};

}  // namespace sidedb
