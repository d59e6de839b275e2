// Decides which runs of a page server's replicas are due for a merge. The rules are in docs/storage-format.md, and
// their reasons in journal/compaction-policy.md.
#pragma once

#include <map>

#include "page_server/compaction/merge_claims.h"
#include "page_server/replicas/replica_store.h"

namespace sidedb {

// The history that a merge of replica may collect, if no read needs the positions before history_horizon or in gaps.
RetentionHorizons compute_merge_horizons(const Replica& replica, const Catalog& catalog, Lsn history_horizon,
                                         LsnSet gaps);
// The same, for the store's current leases. On the apply loop.
RetentionHorizons compute_merge_horizons(const Replica& replica, ReplicaStore& store);

// The size of the output of a merge of inputs, if it is certain to be less than half of theirs. Such a merge frees
// space, so it may use what is reserved for flushes.
std::optional<uint64_t> estimate_shrunken_bytes(const ShardView& inputs, const RetentionHorizons& horizons);

// From this size on, the replicas of a shard share a merge.
uint64_t get_large_merge_bytes(const Replica& replica, const Settings& settings);

enum class MergeOutlook : uint8_t {
  kCurrent,
  kEventual,  // after the open loads and all but the long snapshots have ended
};

// The decisions for one state of the store. Belongs to the apply loop, and must not be kept across a suspension.
class MergePolicy {
 public:
  MergePolicy(ReplicaStore& store, const MergeClaims& claims, MergeOutlook outlook);

  RetentionHorizons compute_horizons(const Replica& replica) const;
  // The oldest deferred run, if its publish has been applied. Null otherwise.
  RunPointer pick_deferred_run(const Replica& replica) const;
  std::vector<RunPointer> pick_bulk_runs(const Replica& replica);
  // For a disk without room for the merge of pick_bulk_runs(): one that frees most of a run, or whose inputs have less
  // than limit_bytes.
  std::vector<RunPointer> pick_smaller_runs(const Replica& replica, uint64_t limit_bytes) const;
  // Only bounds the run count. It picks no claimed run.
  std::vector<RunPointer> pick_urgent_runs(const Replica& replica) const;
  // True if runs are large, and hold nearly all of the replica.
  bool is_large_merge(const Replica& replica, std::vector<RunPointer> runs) const;

 private:
  using RunsByShard = std::map<ShardId, std::vector<RunPointer>>;

  // The runs that a merge may take now.
  struct Candidates {
    ShardView view;
    bool is_postponed = false;  // another load will soon make a merge necessary again
  };

  // The merge that frees most of a large table replica.
  struct Reclamation {
    ShardId shard;
    std::vector<RunPointer> runs;
    uint64_t obsolete_bytes = 0;
    uint64_t obsolete_percent = 0;  // of the live versions
    bool is_postponed = false;
    bool is_claimed = false;
  };

  bool is_large_table_replica(const Replica& replica) const;
  Candidates list_candidates(const Replica& replica, const RetentionHorizons& horizons) const;
  // A run whose files hold too many rows of other shards that this server does not read from them, or null.
  RunPointer pick_oversized_run(const Replica& replica, const ShardView& candidates) const;
  Reclamation plan_reclamation(const Replica& replica) const;
  // The reclamations that bring the table's large replicas within obsolete_version_percent.
  RunsByShard select_reclamations(MapId table) const;

  const MergeClaims& claims_;
  const Settings& settings_;
  MergeOutlook outlook_;
  ServerViewPointer view_;
  Lsn applied_lsn_;
  const HistoryRetention& retention_;
  mutable std::map<MapId, RetentionHorizons> history_by_map_;  // a cache of compute_horizons()
  std::map<MapId, RunsByShard> reclamations_;                  // selected on first use
};

}  // namespace sidedb
