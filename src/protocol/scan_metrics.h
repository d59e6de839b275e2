// The counters that a scan worker reports in NodeStatus::metrics.
#pragma once

#include <atomic>
#include <map>
#include <string>

namespace sidedb {

constexpr const char* kActiveQueriesMetric = "active_queries";

// Thread-safe.
struct ScanMetrics {
  std::atomic<uint64_t> connections = 0;
  std::atomic<uint64_t> active_queries = 0;
  std::atomic<uint64_t> completed_queries = 0;
  std::atomic<uint64_t> row_executor_fallbacks = 0;  // of queries that began in DuckDB
  std::atomic<uint64_t> offloaded_statements = 0;    // requests of the primary
  std::atomic<uint64_t> scanned_rows = 0;
  std::atomic<uint64_t> index_scans = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> chunk_cache_bytes = 0;
  std::atomic<uint64_t> scan_buffer_bytes = 0;  // of the batches that running scans have yet to decode

  std::map<std::string, uint64_t> list_values() const {
    return {{"connections", connections},
            {kActiveQueriesMetric, active_queries},
            {"completed_queries", completed_queries},
            {"row_executor_fallbacks", row_executor_fallbacks},
            {"offloaded_statements", offloaded_statements},
            {"scanned_rows", scanned_rows},
            {"index_scans", index_scans},
            {"received_bytes", received_bytes},
            {"chunk_cache_bytes", chunk_cache_bytes},
            {"scan_buffer_bytes", scan_buffer_bytes}};
  }
};

}  // namespace sidedb
