// Merges the runs of replicas in the background, and collects the history that no read can see.
#pragma once

#include "page_server/checkpointer.h"

namespace sidedb {

enum class CompactionClass : uint8_t {
  kBulk,    // everything that the default policy picks; runs at idle priority
  kUrgent,  // only bounds the run count, at normal priority, so that busy CPUs cannot slow reads without limit
};

struct PendingCompactions {
  uint64_t total_count = 0;
  uint64_t load_count = 0;  // the part that merges a loaded run
};

// Belongs to the apply loop.
class Compactor {
 public:
  Compactor(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer)
      : store_(store), directory_(directory), checkpointer_(checkpointer) {}

  // Runs one compaction at a time on pool. Never returns. Several calls may be active.
  Task<> run_worker(CompactionClass compaction_class, Executor& pool);

  // Counts the replicas with a compaction that runs, is due, or waits only for the history horizon or for an open load.
  PendingCompactions count_pending_compactions() const;
  uint64_t get_finished_count() const { return finished_count_; }

 private:
  struct Compaction {
    ShardId shard;
    ShardView inputs;
    ShardView others;  // if the input is a deferred run: the whole replica
    RetentionHorizons horizons;
  };

  // Shared by the workers of a class.
  struct Search {
    size_t next_replica_index = 0;
    TimePoint last_failure_time;  // of a search that found nothing
  };

  RetentionHorizons compute_horizons(const Replica& replica, Lsn history_horizon, LsnSet gaps) const;
  // The inputs of the running compactions of shard.
  std::vector<RunPointer> list_busy_runs(ShardId shard) const;
  // The oldest deferred run, if its publish has been applied. Null otherwise.
  RunPointer pick_deferred_run(const Replica& replica) const;
  std::vector<RunPointer> pick_bulk_runs(const Replica& replica, const RetentionHorizons& horizons,
                                         bool is_postponed) const;
  std::vector<RunPointer> pick_urgent_runs(const Replica& replica) const;
  // The next few replicas, so that one search does not hold up the log on a server with many thousands.
  std::vector<ReplicaPointer> take_next_replicas(Search& search) const;
  // Takes the replicas in turn, starting after previous_shard.
  std::optional<Compaction> pick_next_compaction(std::vector<ReplicaPointer> replicas, CompactionClass compaction_class,
                                                 ShardId previous_shard) const;
  Task<Status> run_compaction(const Compaction& compaction, Executor& pool);

  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  std::vector<const Compaction*> running_compactions_;
  std::map<CompactionClass, Search> searches_;
  uint64_t finished_count_ = 0;
};

}  // namespace sidedb
