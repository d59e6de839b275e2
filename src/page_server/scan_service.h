// Serves the bulk reads: scans, and the conflict checks and probes of loads.
#pragma once

#include "page_server/disk_turns.h"
#include "page_server/prepared_loads.h"
#include "page_server/read_snapshot.h"
#include "page_server/scan_history.h"
#include "protocol/load_preview_messages.h"

namespace sidedb {

// Belongs to the bulk loop.
class ScanService {
 public:
  ScanService(ReplicaStore& store, const PreparedLoads& prepared_loads, Executor& pool, Executor& probe_pool)
      : store_(store),
        prepared_loads_(prepared_loads),
        pool_(pool),
        probe_pool_(probe_pool),
        pool_slots_(store.get_config().settings.thread_count + 1) {}

  Task<Result<ScanResponse>> scan_range(ScanRange scan);
  Task<Result<std::optional<KeyedVersion>>> find_load_conflict(FindLoadConflict request);
  Task<Result<ProbeLoad::Response>> probe_load(ProbeLoad request);
  Task<Result<PreviewBatch>> preview_load(PreviewLoad request);
  // For the requests of row_export_messages.h.
  template <typename Request>
  Task<Result<typename Request::Response>> serve_export(Request request);

  // Thread-safe.
  uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  // Where the next batch of a scan begins.
  struct BatchSource {
    ShardView contents;
    KeyRange range;                        // the request's range or one of its unread ranges
    std::optional<KeyRange> cached_range;  // a part of range; nullopt if the batch needs the disk
  };

  // Waits until lsn is applied. Refuses the request if too many are queued.
  Task<Status> admit_request(Lsn lsn);
  Result<BatchSource> choose_batch_source(const ScanRange& scan) const;
  // Waits without a thread until the scan has cached keys or ticket may read the disk. nullopt defers the request.
  Task<Result<std::optional<BatchSource>>> wait_for_batch_source(const ScanRange& scan, DiskTurns::Ticket& ticket);
  void wake_disk_waiters();

  ReplicaStore& store_;
  const PreparedLoads& prepared_loads_;
  Executor& pool_;
  // One foreground thread: probes use the page cache, whose locks an idle-priority thread must not hold.
  Executor& probe_pool_;
  Semaphore pool_slots_;  // keeps the pool's queue short, so that uploads get their share
  DiskTurns disk_turns_;
  std::vector<Future<>> disk_waiters_;
  uint64_t disk_batch_count_ = 0;
  ScanHistory history_;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace sidedb
