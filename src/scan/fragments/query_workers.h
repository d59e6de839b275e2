// The scan workers as the coordinator of one query sees them: which of them it can use, and what they hold for it.
#pragma once

#include <set>

#include "scan/fragments/fragment_runner.h"

namespace sidedb {

// Everything that it refers to lives as long as the node, and belongs to loop unless it is thread-safe.
struct FragmentServices {
  const ClusterConfig& cluster;
  EventLoop& loop;
  SnapshotSource& snapshots;
  OutputStore& outputs;
  FragmentRunner& runner;
  FragmentMetrics& metrics;
};

using WorkerIndex = uint32_t;

// Belongs to the loop of its services.
class QueryWorkers {
 public:
  QueryWorkers(const FragmentServices& services, SnapshotPointer snapshot);

  // By WorkerIndex: the members that are not draining. This worker follows them if it is not among them.
  std::vector<NodeName> list_member_names() const;
  size_t get_count() const { return links_.size(); }
  WorkerIndex get_own_index() const { return own_index_; }
  const NodeName& get_name(WorkerIndex worker) const { return links_[worker]->get_name(); }

  // How long the query waits for a suspected worker before it computes that worker's outputs again.
  Duration compute_grace_period() const;
  // A worker that has failed once is not used for the rest of the query. This worker is always usable.
  bool is_usable(WorkerIndex worker);
  // Whether the worker is usable, is not suspected, and has not had an error of its own in this query.
  bool accepts_fragments(WorkerIndex worker);
  // Those that accept fragments, starting from this worker, and without the slow ones unless all are. If there is none,
  // the result is this worker's error.
  Result<std::vector<WorkerIndex>> list_accepting_workers();
  // Call it if other workers have done most of the worker's share of a stage.
  void mark_slow_worker(WorkerIndex worker) { slow_workers_.insert(worker); }
  void probe_worker(WorkerIndex worker) const;
  void probe_for_crash(WorkerIndex worker) const;
  // Fails if too many workers have crashed after they got a fragment of this query.
  Status check_crashes() const;

  // A finished fragment's output is held by `holder`, which is this worker if the output is small or is_collected. The
  // outcome is never kInputLost: it is kDropped, and the worker at fault is no longer usable. It is also kDropped if
  // the error is that of `worker` alone, which then accepts no more fragments.
  struct Completion {
    FragmentResult result;
    WorkerIndex holder = 0;
  };
  Task<Completion> run_fragment(WorkerIndex worker, RunFragment request, bool is_collected);
  Task<Result<ShrinkFragment::Response>> shrink_fragment(WorkerIndex worker, ShrinkFragment request);
  // Cancels the fragment, and drops its output, wherever they are.
  void release_fragment(FragmentId id);
  void release_all_fragments();
  void renew_fragments();

 private:
  Task<Completion> run_remote_fragment(WorkerIndex worker, RunFragment request, bool is_collected);
  // Whether another worker would probably not get the error that a fragment got on `worker`.
  Task<bool> is_worker_error(WorkerIndex worker, ErrorCode code) const;
  void release_on_worker(WorkerIndex worker, std::vector<FragmentId> ids) const;
  std::map<WorkerIndex, std::vector<FragmentId>> group_held_fragments() const;

  const FragmentServices services_;
  const SnapshotPointer snapshot_;
  const TimePoint start_time_ = get_monotonic_time();
  std::vector<WorkerLink*> links_;
  std::vector<bool> has_failed_;
  std::map<WorkerIndex, Error> worker_errors_;
  std::set<WorkerIndex> slow_workers_;
  std::map<WorkerIndex, TimePoint> first_fragment_times_;
  size_t member_count_ = 0;
  WorkerIndex own_index_ = 0;
  std::set<std::pair<FragmentId, WorkerIndex>> held_fragments_;
};

}  // namespace sidedb
