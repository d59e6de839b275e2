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

  // table is a committed definition at lsn, and catalog is that of lsn or a later one. It waits, briefly, only for a
  // table's first statistics, for those of a small table after a pause, and after loads of several times its rows.
  // Null if the page servers have not answered.
  Task<TableStatisticsPointer> get_statistics(std::shared_ptr<const Table> table, const Catalog& catalog, Lsn lsn);

 private:
  struct Entry {
    std::shared_ptr<const Table> table;
    TableStatisticsPointer statistics;
    TimePoint expiry_time;
    std::optional<TimePoint> wait_deadline;  // set during a refresh
    std::vector<Future<>> waiters;
    Lsn counted_lsn;                // loaded_row_count includes the publishes up to it
    uint64_t loaded_row_count = 0;  // since the sample of statistics; it may include other tables' rows

    void count_loaded_rows(const Catalog& catalog, Lsn lsn);
  };

  Task<> refresh_entry(std::shared_ptr<Entry> entry, Lsn lsn);

  PageClient& page_client_;
  absl::flat_hash_map<MapId, std::shared_ptr<Entry>> entries_;
};

}  // namespace sidedb
