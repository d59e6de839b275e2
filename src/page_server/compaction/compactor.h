// Merges the runs of replicas in the background, and collects the history that no read can see.
#pragma once

#include "page_server/compaction/merge_policy.h"
#include "page_server/compaction/merge_sender.h"
#include "page_server/persistence/flusher.h"

namespace sidedb {

enum class CompactionClass : uint8_t {
  kBulk,    // everything that the default policy picks; runs at idle priority
  kUrgent,  // only bounds the run count, at normal priority, so that busy CPUs cannot slow reads without limit
};

struct PendingCompactions {
  uint64_t total_count = 0;
  uint64_t load_count = 0;  // the part that merges a loaded run
};

// Belongs to the apply loop. bulk_loop sends the output of large merges to the other replicas.
class Compactor {
 public:
  Compactor(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer,
            Flusher& flusher, MergeClaims& claims, EventLoop& bulk_loop);

  // Runs one compaction at a time on pool. Never returns. Several calls may be active.
  Task<> run_worker(CompactionClass compaction_class, Executor& pool);

  // Counts the replicas with a compaction that runs, is due, or waits only for the history horizon or for an open load.
  // One that waits for a long snapshot does not count.
  PendingCompactions count_pending_compactions() const;
  uint64_t get_finished_count() const { return finished_count_; }
  // The size of the outputs of the finished compactions.
  uint64_t get_merged_bytes() const { return merged_bytes_; }

 private:
  struct Compaction {
    MergeClaims::ClaimPointer claim;
    ShardView inputs;
    ShardView others;  // if the input is a deferred run: the whole replica
    RetentionHorizons horizons;
    bool is_large = false;
  };

  // Shared by the workers of a class.
  struct Search {
    size_t next_replica_index = 0;
    TimePoint last_failure_time;  // of a search that found nothing
  };

  // A large merge that waits because another replica was busy.
  struct PeerRetry {
    TimePoint first_refusal_time;
    TimePoint retry_time;
  };

  // The next few replicas, so that one search does not hold up the log on a server with many thousands.
  std::vector<ReplicaPointer> take_next_replicas(Search& search) const;
  // Takes the replicas in turn, starting after previous_shard.
  std::optional<Compaction> pick_next_compaction(std::vector<ReplicaPointer> replicas, CompactionClass compaction_class,
                                                 ShardId previous_shard);
  static Compaction make_compaction(const Replica& replica, MergeClaims::ClaimPointer claim,
                                    RetentionHorizons horizons);

  Task<Status> run_local_compaction(const Compaction& compaction, Executor& pool);
  // Falls back to a local compaction if no other replica takes the output.
  Task<Status> run_large_compaction(Compaction& compaction, Executor& pool);
  // Returns false if the peers have been busy for too long to wait for them.
  bool schedule_peer_retry(ShardId shard);
  // Changes compaction to one of everything that is visible at the cutoff. Returns the rest of the final request.
  Task<Result<FinishSharedMerge>> extend_to_cutoff(Compaction& compaction, Lsn cutoff_lsn);
  Task<> install_output(const Compaction& compaction, SortedRun output, Executor& pool);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  Flusher& flusher_;
  MergeClaims& claims_;
  MergeChannels channels_;
  std::map<CompactionClass, Search> searches_;
  std::map<ShardId, PeerRetry> peer_retries_;
  // For a while after a merge has found no disk space, only smaller ones are picked.
  uint64_t refused_merge_bytes_ = 0;
  TimePoint refusal_expiry_time_;
  uint64_t finished_count_ = 0;
  uint64_t merged_bytes_ = 0;
};

}  // namespace sidedb
