// Removes the stale entries that loads leave in this server's index replicas. See journal/index-sweep.md.
//
// A sweep compares the index with its table at one leased LSN, and adds a run of tombstones with that LSN as their
// stamp. Earlier reads do not see them, every later write of an entry supersedes them, and compaction removes the
// hidden versions once the history horizon has passed them. A tombstone is thus valid in any replica of its key,
// whatever splits, copies and compactions happen meanwhile, and losing one only leaves a stale entry.
#pragma once

#include <set>

#include "page_client/read_lease.h"
#include "page_server/indexes/stale_entry_finder.h"
#include "page_server/persistence/checkpointer.h"

namespace sidedb {

// Belongs to the loop that calls sweep_indexes(): a foreground one, because it renews a lease. pool does the work.
class IndexSweeper {
 public:
  IndexSweeper(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer,
               EventLoop& apply_loop, Executor& pool)
      : cluster_(cluster),
        store_(store),
        directory_(directory),
        checkpointer_(checkpointer),
        apply_loop_(apply_loop),
        pool_(pool) {}

  // Never returns.
  Task<> sweep_indexes();
  // Call it when a peer's runs have replaced those of the shard, and with them the tombstones of its last sweep.
  void forget_sweep(ShardId shard) { swept_publish_lsns_.erase(shard); }

  // Thread-safe.
  uint64_t get_sweep_count() const { return sweep_count_; }
  uint64_t get_swept_entry_count() const { return swept_entry_count_; }

 private:
  // The shards of one index.
  struct UnsweptShards {
    std::set<ShardId> own_shards;
    // Another replica sweeps these first, and normally shares the merge that follows.
    std::set<ShardId> peer_shards;
    // Due whatever the number of entries is: those of deleted rows are often adjacent, so one read passes them all.
    std::set<ShardId> shards_with_deleted_rows;
  };

  // The replicas here that were not swept since the last load of their index.
  std::map<MapId, UnsweptShards> list_unswept_shards(const ServerView& view);
  Task<Status> sweep_index(MapId index, const std::set<ShardId>& shards);
  Task<Status> sweep_partition(MapId index, const std::set<ShardId>& shards, KeyPartition partition);
  Task<Status> scan_table(MapId table, Lsn lsn, StaleEntryFinder& finder);
  // On the apply loop.
  Task<Ok> install_tombstones(MapId index, const SortedRun& run);
  Task<Ok> subtract_deleted_rows(MapId index, const std::map<ShardId, uint64_t>& row_counts);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  EventLoop& apply_loop_;
  Executor& pool_;
  std::unique_ptr<PageClient> page_client_;
  ReadLease lease_;
  std::map<ShardId, Lsn> swept_publish_lsns_;  // the last load before each replica's last sweep
  std::atomic<uint64_t> sweep_count_ = 0;
  std::atomic<uint64_t> swept_entry_count_ = 0;
};

}  // namespace sidedb
