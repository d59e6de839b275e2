// Reads a selective table scan through a secondary index. See journal/index-scans.md.
//
// The index only names candidate rows. Each is read once, at the scan's LSN, and the reader applies the scan's filters
// to it as to any other row, which removes the rows of stale entries.
#pragma once

#include "scan/batch_fetcher.h"
#include "scan/scan_unit_cache.h"

namespace sidedb {

// Everything that it refers to lives as long as the node.
struct IndexScanContext {
  EventLoop& loop;  // page_client's
  PageClient& page_client;
  ScanUnitCache& unit_cache;
  BatchFetcher& fetcher;
  ScanMetrics& metrics;
};

// Thread-safe. Uses the first of scan.index_ranges that has few entries, and otherwise scans the table. catalog is that
// of scan.request.lsn.
std::unique_ptr<BatchStream> start_index_scan(const IndexScanContext& context, CatalogPointer catalog, TableScan scan);

}  // namespace sidedb
