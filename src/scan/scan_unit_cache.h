// Keeps the key histogram and the scan units of each table that a worker has distributed.
#pragma once

#include <map>

#include "page_client/page_client.h"
#include "runtime/future.h"
#include "scan/scan_units.h"

namespace sidedb {

using ScanUnitsPointer = std::shared_ptr<const std::vector<ScanUnit>>;

// Belongs to page_client's event loop and lives as long as its node.
class ScanUnitCache {
 public:
  explicit ScanUnitCache(PageClient& page_client) : page_client_(page_client) {}

  // The arguments are those of assign_scan_units(). catalog has the table, and is that of the pinned position lsn. The
  // call waits, briefly, only for a table's first histogram and after a publish. Without an answer it uses the previous
  // histogram, or the shard boundaries.
  Task<ScanUnitsPointer> get_units(const Catalog& catalog, Lsn lsn, MapId table, std::vector<NodeName> workers,
                                   uint64_t minimum_row_count);

  // The sum of that histogram.
  Task<uint64_t> estimate_row_count(const Catalog& catalog, Lsn lsn, MapId table);

 private:
  struct Entry {
    KeyHistogram histogram;
    Lsn histogram_lsn;
    TimePoint expiry_time;
    bool is_refreshing = false;
    std::vector<Future<>> refresh_waiters;

    std::vector<NodeName> workers;
    uint64_t minimum_row_count = 0;
    ScanUnitsPointer units;  // for the three fields above; null after the histogram has changed
  };

  Task<std::shared_ptr<Entry>> get_entry(const Catalog& catalog, Lsn lsn, MapId table);
  Task<Result<KeyHistogram>> read_range_histogram(SampleMap request);
  Task<> refresh_histogram(std::shared_ptr<Entry> entry, MapId table, ShardList shards, Lsn lsn);

  PageClient& page_client_;
  std::map<MapId, std::shared_ptr<Entry>> entries_;
};

}  // namespace sidedb
