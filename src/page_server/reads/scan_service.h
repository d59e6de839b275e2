// Serves the bulk reads: scans, and the conflict checks and probes of loads.
#pragma once

#include "page_server/loads/prepared_loads.h"
#include "page_server/loads/upload_backlog.h"
#include "page_server/reads/disk_slot_queue.h"
#include "page_server/reads/read_snapshot.h"
#include "page_server/reads/scan_history.h"
#include "protocol/load_preview_messages.h"
#include "runtime/synchronization.h"
#include "storage/scan/batch_extent.h"

namespace sidedb {

// Belongs to the bulk loop.
class ScanService {
 public:
  ScanService(ReplicaStore& store, const PreparedLoads& prepared_loads, const UploadBacklog& upload_backlog,
              Executor& pool, Executor& probe_pool)
      : store_(store),
        prepared_loads_(prepared_loads),
        upload_backlog_(upload_backlog),
        pool_(pool),
        probe_pool_(probe_pool),
        pool_slots_(store.get_config().settings.thread_count + 1),
        disk_slots_(std::max<uint64_t>(store.get_config().settings.thread_count, 2) - 1) {}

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
  struct BatchSource {
    ShardView contents;
    BatchExtent extent;
  };

  // Waits until lsn is applied. Refuses the request if too many are queued.
  Task<Status> admit_request(Lsn lsn);
  Result<BatchSource> choose_batch_source(const ScanRange& scan) const;

  ReplicaStore& store_;
  const PreparedLoads& prepared_loads_;
  const UploadBacklog& upload_backlog_;
  Executor& pool_;
  // One foreground thread: probes use the page cache, whose locks an idle-priority thread must not hold.
  Executor& probe_pool_;
  Semaphore pool_slots_;      // keeps the pool's queue short, so that uploads get their share
  DiskSlotQueue disk_slots_;  // leaves a thread to the batches that need no disk read
  ScanHistory history_;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace sidedb
