// The components of the transaction engine for one term: those that all event loops share, and those of each loop.
#pragma once

#include "common/row_size_limit.h"
#include "common/settings.h"
#include "primary/durability_queue.h"
#include "primary/locks/table_locks.h"
#include "primary/notifications/notification_hub.h"
#include "primary/page_server_health.h"
#include "primary/publish/load_correctors.h"
#include "primary/rows/range_access.h"
#include "primary/rows/row_access.h"
#include "primary/rows/row_relocations.h"
#include "primary/sequence_allocator.h"
#include "primary/write_throttle.h"
#include "runtime/memory_quota.h"
#include "statistics/statistics_cache.h"

namespace sidedb {

class BulkDdlClient;

// Every member is thread-safe.
struct SharedState {
  SharedState(const Settings& node_settings, LogWriter& log_writer, const ClusterConfig& cluster)
      : settings(node_settings),
        maximum_row_bytes(compute_row_size_limit(cluster)),
        log(log_writer),
        sequencer(log_writer),
        cache(settings.cache_bytes),
        page_servers(cluster, settings.replica_count) {}

  const Settings& settings;
  const uint64_t maximum_row_bytes;
  LogWriter& log;
  const Term term = log.get_initial_catalog()->term;
  LockOwnerRegistry owners;  // declared before the members that refer to owners
  WaitGraph wait_graph{owners};
  TableLocks table_locks{owners, wait_graph};
  Sequencer sequencer;
  RowCache cache;
  RangeCache range_cache{settings.cache_bytes / RangeCache::kCapacityDivisor};
  RowRelocations relocations;
  LoadCorrectors load_correctors;
  MemoryQuota transaction_memory{settings.memory_bytes};  // the writes and row locks of large open transactions
  // Counts the open loads of statements, by role. Twice its capacity leaves room for other loads in the catalog.
  static constexpr uint64_t kMaximumStatementLoads = 48;
  MemoryQuota statement_loads{kMaximumStatementLoads};
  Semaphore part_permits{1};  // for CommitPartWriter
  std::mutex staging_mutex;   // held from reading Catalog::last_staging_map until the append that raises it
  SequenceAllocator sequences{sequencer};
  PageServerHealth page_servers;
  NotificationHub notifications{settings.memory_bytes};
  WriteThrottle write_throttle{settings.memory_bytes};
  BulkDdlClient* bulk_ddl_client = nullptr;  // set before the first session, if at all
  std::atomic<uint64_t> hidden_key_count = 0;
  std::atomic<uint32_t> last_allocated_object_id = 0;
  std::atomic<uint64_t> catalog_headroom_bytes = 0;  // DDL may add this much before the catalog is measured again
  std::atomic<bool> has_dropped_unapplied_versions = false;  // no load may begin until page servers have caught up
};

// Belongs to one event loop, except that any thread may read metrics.
struct LoopState {
  LoopState(SharedState& shared, std::unique_ptr<PageClient> client)
      : page_client(std::move(client)),
        durability(shared.log),
        ranges(*page_client, shared.range_cache, metrics),
        preloader(shared.sequencer, shared.cache, shared.settings.cache_bytes, *page_client, metrics),
        fetcher(shared.sequencer, shared.cache, ranges, preloader, *page_client),
        rows(shared.sequencer, shared.cache, shared.wait_graph, fetcher, metrics) {}

  const std::unique_ptr<PageClient> page_client;
  LoopMetrics metrics;
  DurabilityQueue durability;
  RangeAccess ranges;
  TablePreloader preloader;
  RowFetcher fetcher;
  RowAccess rows;
  StatisticsCache statistics{*page_client};
  TailSelector tail;
  TimePoint next_slow_message_time;
  std::string record_buffer;  // for building a commit record; never in use across a suspension
};

}  // namespace sidedb
