// What recent scans read on one page server, so that concurrent scans can share disk reads.
#pragma once

#include <map>
#include <span>

#include "common/ids.h"
#include "runtime/environment.h"

namespace sidedb {

// Not thread-safe. It forgets a column that no scan has requested for a minute.
class ScanHistory {
 public:
  // Returns the recently requested columns of map, which include `columns`.
  std::vector<ColumnId> record_request(MapId map, std::span<const ColumnId> columns, TimePoint now);
  // A batch of these columns that begins at key was not wholly cached.
  void record_disk_read(MapId map, std::span<const ColumnId> columns, const std::string& key);
  // The key of the latest disk read for any of columns; empty if there was none.
  std::string find_shared_key(MapId map, std::span<const ColumnId> columns) const;

 private:
  struct ColumnUse {
    TimePoint request_time;
    uint64_t disk_read_number = 0;
    std::string disk_read_key;
  };

  std::map<std::pair<MapId, ColumnId>, ColumnUse> uses_;
  uint64_t disk_read_count_ = 0;
};

}  // namespace sidedb
