// Fetches the batches of all scans of a worker ahead of the threads that decode them. See journal/shared-scans.md.
//
// A scan that needs more batches starts a step: a key range that it and as many other scans as possible have yet to
// read. Those scans join the step. Each requests the range at its own LSN, but only the first to need a column receives
// its chunks; the others list them as known. So a new scan joins the running ones and reads the skipped keys last. No
// scan waits for another's reader: one whose queue is full does not join, and reads that range later.
#pragma once

#include "duckdb_adapter/table_source.h"
#include "page_client/page_client.h"
#include "protocol/scan_metrics.h"
#include "scan/server_delays.h"

namespace sidedb {

struct FetchLimits {
  uint64_t cache_bytes = 0;   // of chunks that no running scan needs
  uint64_t buffer_bytes = 0;  // while all queued batches take more, scans read ahead only for themselves
  size_t request_count = 1;   // in flight for one scan, which reads twice as many batches ahead
};

// Lives as long as its node, as do the arguments of create().
class BatchFetcher {
 public:
  virtual ~BatchFetcher() = default;
  // Call it on page_client's event loop.
  static std::unique_ptr<BatchFetcher> create(PageClient& page_client, ScanMetrics& metrics, const FetchLimits& limits,
                                              HostLookup get_host);

  // Thread-safe. scan.request.lsn is set.
  virtual std::unique_ptr<BatchStream> start_scan(const ShardMap& shards, const TableScan& scan) = 0;
};

// A PageClient's error as an analyst sees it. It keeps its code.
Error describe_read_failure(Error error);

}  // namespace sidedb
