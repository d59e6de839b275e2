// Fetches the batches of one scan ahead of the threads that decode them.
#pragma once

#include "duckdb_adapter/table_source.h"
#include "page_client/page_client.h"
#include "scan/scan_metrics.h"
#include "storage/chunk_cache.h"

namespace sidedb {

// Everything that it refers to lives as long as the node.
struct FetchContext {
  EventLoop& loop;  // page_client's
  PageClient& page_client;
  ScanMetrics& metrics;
  ChunkCache& chunk_cache;             // belongs to the loop
  size_t concurrent_server_count = 1;  // per scan
};

// A PageClient's error as an analyst sees it. It keeps its code.
Error describe_read_failure(Error error);

// Thread-safe. At most two batches per concurrent server are requested and not yet taken.
std::unique_ptr<BatchStream> start_fetching(const FetchContext& context, const ShardMap& shards,
                                            const TableScan& table_scan);

}  // namespace sidedb
