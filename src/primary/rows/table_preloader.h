// Reads a whole table into free space of the row cache, once its misses have cost about as much as that does. A row
// costs far less in a range read than in a miss, and no transaction waits for it. See journal/table-preloading.md.
#pragma once

#include "page_client/page_client.h"
#include "primary/metrics.h"
#include "primary/rows/row_cache.h"
#include "primary/sequencer.h"

namespace sidedb {

// Belongs to one event loop and lives as long as its node.
class TablePreloader {
 public:
  TablePreloader(Sequencer& sequencer, RowCache& cache, uint64_t cache_bytes, PageClient& page_client,
                 LoopMetrics& metrics)
      : sequencer_(sequencer), cache_(cache), cache_bytes_(cache_bytes), page_client_(page_client), metrics_(metrics) {}

  // For each row that a page server has returned for a miss. It may start preloading map in the background.
  void record_miss(MapState& map);

 private:
  Task<> preload_table(MapStatePointer map, uint64_t miss_count);
  // nullopt if a page server fails or the count exceeds maximum_count.
  Task<std::optional<uint64_t>> estimate_row_count(MapId map, uint64_t maximum_count);
  // It ends early after a failure, or if row_count rows would not fit.
  Task<> read_all_rows(MapState& map, uint64_t row_count);
  // version is the winner of key at base_lsn, or at a later position if key has a later version.
  void store_row(MapState& map, std::string_view key, const RowVersion& version, Lsn base_lsn);

  Sequencer& sequencer_;
  RowCache& cache_;
  const uint64_t cache_bytes_;
  PageClient& page_client_;
  LoopMetrics& metrics_;
};

}  // namespace sidedb
