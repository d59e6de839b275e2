// Keeps the statistics of the tables that statements join, and renews them in the background while they are in use.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "page_client/page_client.h"
#include "runtime/future.h"
#include "sql/statistics/table_statistics.h"

namespace sidedb {

// Belongs to page_client's event loop and lives as long as its node.
class StatisticsCache {
 public:
  explicit StatisticsCache(PageClient& page_client) : page_client_(page_client) {}

  // table is a committed definition at lsn. It waits, briefly, only for a table's first statistics and for those of a
  // small table after a pause. Null if the page servers have not answered.
  Task<TableStatisticsPointer> get_statistics(std::shared_ptr<const Table> table, Lsn lsn);

 private:
  struct Entry {
    std::shared_ptr<const Table> table;
    TableStatisticsPointer statistics;
    TimePoint expiry_time;
    std::optional<TimePoint> wait_deadline;  // set during a refresh
    std::vector<Future<>> waiters;
  };

  Task<> refresh_entry(std::shared_ptr<Entry> entry, Lsn lsn);

  PageClient& page_client_;
  absl::flat_hash_map<MapId, std::shared_ptr<Entry>> entries_;
};

}  // namespace sidedb
