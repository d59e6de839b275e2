// What all statements of a scan worker share.
#pragma once

#include "bulk_load/load_driver.h"
#include "duckdb_adapter/query_engine.h"
#include "pgwire/session_handler.h"
#include "runtime/synchronization.h"
#include "scan/fragments/query_workers.h"
#include "scan/snapshot_source.h"

namespace sidedb {

// They outlive the sessions, which belong to the loop of `snapshots`.
struct ScanServices {
  SnapshotSource& snapshots;
  QueryEngine& engine;
  Executor& query_pool;            // for all blocking calls of queries
  Semaphore& query_threads;        // with coordinator_threads, one unit for each thread of query_pool
  Semaphore& coordinator_threads;  // for the long calls of distributed queries
  Semaphore& memory_retry;         // held by the one query that starts again after kBuffersExhausted
  Duration queue_timeout;          // the longest wait for query_threads
  MemoryPool& session_memory;
  ScanMetrics& metrics;
  LoadDriver& load_driver;
  const Settings& settings;
  BulkClassState* bulk_budget;  // of the row executor; null if bulk work is not paced
  FragmentServices fragments;
};

}  // namespace sidedb
