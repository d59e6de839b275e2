// Derives a table's statistics from the page indexes of its segments, and from a few short reads at their keys.
#pragma once

#include "page_client/page_client.h"
#include "sql/statistics/table_statistics.h"

namespace sidedb {

// table is in the catalog at lsn.
Task<Result<TableStatistics>> sample_table(PageClient& page_client, const Table& table, Lsn lsn);

}  // namespace sidedb
