// Runs the fragments that a scan worker gets, from other workers and from itself.
//
// Fragments have their own threads, and read only the outputs of fragments that have finished. So none waits for a
// statement or another fragment to make progress, and no limit on either can deadlock.
#pragma once

#include "scan/fragments/output_store.h"
#include "scan/fragments/shrinkable_scan.h"
#include "scan/fragments/thread_load.h"
#include "scan/snapshot_source.h"

namespace sidedb {

// The operating system shares the cores among these, so a short fragment does not wait for long ones. Scans of the same
// table that run at once also share their reads.
constexpr size_t kMaximumRunningFragments = 48;

// Belongs to the event loop that created it and lives as long as its node.
class FragmentRunner {
 public:
  // pool has kMaximumRunningFragments threads. thread_count is the worker's setting.
  FragmentRunner(OutputStore& outputs, SnapshotSource& snapshots, QueryEngine& engine, Executor& pool,
                 FragmentMetrics& metrics, uint64_t thread_count)
      : outputs_(outputs),
        snapshots_(snapshots),
        engine_(engine),
        pool_(pool),
        metrics_(metrics),
        thread_count_(thread_count) {}

  // server must serve its connections on this object's loop.
  void add_handlers(RpcServer& server);
  // Forever.
  Task<> drop_expired_fragments();

  // For this worker's own queries: the fragment needs no lease, and its output stays in the OutputStore.
  Task<FragmentResult> run_fragment(RunFragment request, SnapshotPointer snapshot);
  ShrinkFragment::Response shrink_fragment(const ShrinkFragment& request);
  void release_fragment(FragmentId id);

 private:
  struct Execution {
    std::unique_ptr<PlanFragment> fragment;          // while it runs
    std::optional<FragmentResult> early_result;      // why it was interrupted
    std::vector<std::vector<KeyRange>> scan_ranges;  // without the removed ones
    std::shared_ptr<ShrinkableScan> scan;            // of the current try, if the fragment is shrinkable
  };

  Task<FragmentResult> serve_fragment(RunFragment request);
  Task<Status> execute_plan(const RunFragment& request, SnapshotPointer snapshot, std::shared_ptr<Execution> execution,
                            bool spills_early);
  Task<> feed_fragment(std::shared_ptr<ExchangeInputs> queues, FragmentInput input,
                       std::shared_ptr<Execution> execution);

  OutputStore& outputs_;
  SnapshotSource& snapshots_;
  QueryEngine& engine_;
  Executor& pool_;
  FragmentMetrics& metrics_;
  const uint64_t thread_count_;
  Semaphore threads_{kMaximumRunningFragments};
  Semaphore memory_retry_{1};
  ThreadLoad loop_load_;
  absl::flat_hash_map<FragmentId, std::shared_ptr<Execution>> executions_;
  absl::flat_hash_map<FragmentId, TimePoint> lease_ends_;
};

}  // namespace sidedb
