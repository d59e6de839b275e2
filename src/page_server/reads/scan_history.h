// The columns that recent scans requested on one page server, which a disk read also caches.
#pragma once

#include <map>
#include <span>

#include "runtime/environment.h"
#include "storage/scan/stripe_reader.h"

namespace sidedb {

// Not thread-safe. It forgets a column that no scan has requested for a minute.
class ScanHistory {
 public:
  // Returns the recently requested columns of map, which include `columns`.
  std::vector<PrefetchedColumn> record_request(MapId map, std::span<const ColumnId> columns, TimePoint now);

 private:
  std::map<std::pair<MapId, ColumnId>, TimePoint> request_times_;
};

}  // namespace sidedb
