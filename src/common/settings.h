// Tunable values of a node. The cluster file sets them by field name, under [settings] or per node.
#pragma once

#include <cstdint>

#include "common/online_setting.h"

namespace sidedb {

struct Settings {
  // All roles.
  uint64_t thread_count = 2;  // event loops of a primary; bulk threads of a page server, loader or scan worker
  uint64_t cache_bytes = uint64_t{256} << 20;  // row cache of a primary; page cache of a page server
  // All other memory of a primary, page server, loader or scan worker; docs/operations.md has the shares.
  uint64_t memory_bytes = uint64_t{256} << 20;
  OnlineSetting replica_count = 2;
  uint64_t metrics_port = 0;  // of the HTTP endpoint for Prometheus, on the node's host; 0 serves none
  // The node runs only on these cores, unless core_count is 0. A primary with thread_count to thread_count + 2 cores
  // gives each loop its own. Use it to confine a role on a shared machine. It is off because it gained no capacity
  // beyond the noise (journal/transaction-path.md).
  uint64_t first_core = 0;
  uint64_t core_count = 0;
  // 1 runs bulk work at normal priority and without a budget, which makes it faster and transactions much slower. Off
  // because that breaks the latency promise; turn it on to measure what isolation costs. See journal/isolation.md.
  uint64_t disable_isolation = 0;

  // Log.
  uint64_t primary_lease_ms = 1000;
  uint64_t log_file_bytes = uint64_t{64} << 20;
  OnlineSetting log_retention_limit_bytes = uint64_t{4} << 30;  // beyond it, the primary evicts lagging replicas
  // 1 makes a restarting log node wait for its peers even if the running primary and standbys prove that its log is
  // current. Off because no log node can then restart while another one is down, and rolled-back disks are safe without
  // it. See journal/bug-rolled-back-log-directory.md.
  uint64_t log_disks_can_roll_back = 0;
  // 1 answers reads under the lease alone, which saves them a round trip to the log nodes. Off because a frozen virtual
  // machine then returns stale rows; turn it on where no clock can stop. See journal/read-confirmation.md.
  uint64_t disable_read_confirmation = 0;

  // Primary.
  OnlineSetting statement_row_budget = 100'000;
  // 1 offloads even the smallest statement, and runs only those on the primary that workers refuse. Off because that
  // only adds to their cost; the tests turn it on. See journal/forced-offloading.md.
  uint64_t force_offload = 0;
  OnlineSetting slow_transaction_ms = 1000;  // a slower one is logged with its time by cause; 0 logs none
  uint64_t latency_target_percent = 140;     // the accepted p95 during bulk work, relative to the unloaded one
  OnlineSetting publish_warmup_ms = 5'000;   // before a publish, cached keys are checked against the load for this long
  OnlineSetting publish_timeout_ms = 10'000;  // after it, a publish that transactions still block is kLockNotAvailable
  // A publish may delay sessions with long transactions for this long, so that it ends although such transactions
  // always overlap on rows that it changes. Off because transactions take precedence over loads; set it above the
  // duration of those transactions if loads keep naming them. See journal/publish-protocol.md.
  OnlineSetting publish_long_hold_ms = 0;
  // A load can be reverted for this long. Off because its hold keeps the replaced rows, which took a series of
  // refreshes from 283 to 349 bytes per row; set it to 86400 where a bad load must be undone quickly. See
  // journal/load-revert.md.
  OnlineSetting load_revert_seconds = 0;

  // Page servers.
  uint64_t read_lease_ms = 10'000;
  uint64_t minimum_history_ms = 5'000;
  OnlineSetting flush_interval_ms = 30'000;          // memtables are flushed at least this often
  uint64_t scrub_interval_ms = 60'000;               // the pause between two passes of the scrubber
  uint64_t reserved_disk_bytes = uint64_t{1} << 30;  // uploads are refused while less disk space is free
  OnlineSetting index_sweep_percent = 110;           // a loaded index is swept above this many entries per 100 rows
  // Obsolete versions per 100 rows that a server's large table shards may keep. See journal/compaction-policy.md.
  OnlineSetting obsolete_version_percent = 25;
  uint64_t large_merge_bytes = uint64_t{4} << 20;  // from this size on, one replica merges and the others copy

  // Scan workers.
  // 1 divides even the smallest scan among all workers. Off because that only adds to its cost; the tests turn it on.
  // See journal/distributed-queries.md.
  uint64_t force_distribution = 0;
  uint64_t scan_queue_timeout_ms = 60'000;          // a statement that waits this long for a thread is refused
  uint64_t chunk_cache_bytes = uint64_t{64} << 20;  // for received column chunks, beside memory_bytes

  // Controller.
  uint64_t load_lease_ms = 10'000;
  OnlineSetting page_server_timeout_ms = 15'000;  // after it, a silent page server's replicas are replaced
  OnlineSetting minimum_shard_bytes = uint64_t{8} << 20;
  OnlineSetting maximum_shard_bytes = uint64_t{512} << 20;
  uint64_t hot_shard_requests_per_second = 5'000;  // above it, a shard may be split and a server's shards spread
  OnlineSetting hot_shard_window_ms = 60'000;      // request rates are averaged over about this long
};

}  // namespace sidedb
