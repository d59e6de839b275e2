// A scan worker's cache of the chunks that it has received. Segments are immutable, so an entry is never stale: the
// page server still selects the rows, and leaves out the chunks that the request lists. See journal/chunk-cache.md.
#pragma once

#include <map>

#include "runtime/environment.h"
#include "storage/scan_batch.h"
#include "storage/scan_request.h"

namespace sidedb {

// The value of ScanRequest::known_columns.
std::vector<KnownColumn> list_known_columns(const KnownChunks& chunks);

// Scans are cyclic, so a full cache keeps its contents, and evicts only what no scan has used for kMaximumIdleTime.
// Not thread-safe.
class ChunkCache {
 public:
  static constexpr Duration kMaximumIdleTime = 60s;

  // Where chunks come from. It only limits what a request lists, so a wrong server costs hits and nothing else.
  struct Source {
    std::string server;
    MapId map;

    auto operator<=>(const Source&) const = default;
  };

  explicit ChunkCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // The result keeps its chunks through an eviction. Only the cache's thread may use it.
  KnownChunks find_chunks(const Source& source, std::span<const ColumnId> columns) const;
  // Records the batch's use of cached chunks, and copies its other chunks while there is room.
  void add_batch(const Source& source, const ScanBatch& batch, TimePoint now);

  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Entry {
    std::shared_ptr<StripeColumnMap> stripes = std::make_shared<StripeColumnMap>();  // it only grows
    uint64_t size_bytes = 0;
    TimePoint use_time;
  };

  void evict_idle_entries(TimePoint now);

  uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  TimePoint next_eviction_time_;
  std::map<Source, absl::btree_map<SegmentColumnId, Entry>> entries_;
};

}  // namespace sidedb
