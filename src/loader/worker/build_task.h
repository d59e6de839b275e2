// A build task: fetches one partition from the loaders that mapped it, sorts it, and uploads its segments.
#pragma once

#include "bulk_load/loader_messages.h"
#include "bulk_load/memory_budget.h"
#include "bulk_load/spill_file.h"
#include "loader/worker/segment_uploader.h"
#include "runtime/memory_quota.h"
#include "runtime/rpc.h"
#include "runtime/synchronization.h"

namespace sidedb {

class ShuffleStore;

// What the tasks of one loader share. It outlives them.
struct TaskResources {
  const ClusterConfig& cluster;
  const MemoryBudget budget;
  Executor& compute_pool;
  SpillDirectory spill_directory;
  const NodeName loader_name;
  Executor* urgent_pool = nullptr;  // of normal priority; only on a worker host
  std::atomic<uint64_t> urgent_task_count = 0;
  std::atomic<uint64_t> shuffled_bytes = 0;  // fetched from other loaders
  Semaphore working_memory{budget.working_bytes};
  MemoryQuota queued_tasks{budget.queue_bytes};
  std::map<NodeName, UploadWindow> upload_windows;  // by page server

  // Waits for working_bytes of working_memory, for a task whose request holds input_bytes of text.
  // kInsufficientResources if the load's share of the queue is full.
  Task<Result<Semaphore::Permit>> admit_task(LoadId load, uint64_t input_bytes, uint64_t working_bytes);
};

struct BuildOutput {
  BuildResult result;
  Future<UploadedObjects> uploads;
};

// Returns once the last segment is built. The segments keep their part of working_memory until they are uploaded.
// shuffle_store is that of the same loader.
Task<Result<BuildOutput>> run_build_task(TaskResources& resources, std::shared_ptr<RpcChannelPool> channels,
                                         ShuffleStore& shuffle_store, const TablePlan& plan, BuildPartition request);

}  // namespace sidedb
