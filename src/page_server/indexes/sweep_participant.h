// A page server's part in the sweeps of its index replicas: it collects the current keys, and writes the tombstones.
#pragma once

#include <set>

#include "page_server/indexes/stale_entry_filter.h"
#include "page_server/persistence/checkpointer.h"

namespace sidedb {

// The replicas of one index that were not swept since its last load.
struct UnsweptShards {
  std::set<ShardId> own_shards;
  // Another replica sweeps these first, and normally shares the merge that follows.
  std::set<ShardId> peer_shards;
  // Due whatever the number of entries is: those of deleted rows are often adjacent, so one read passes them all.
  std::set<ShardId> shards_with_deleted_rows;

  std::set<ShardId> select_shards(SweepScope scope) const;
};

// Belongs to the loop of sweep_indexes(). pool does the work.
class SweepParticipant {
 public:
  SweepParticipant(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, EventLoop& apply_loop,
                   Executor& pool)
      : store_(store), directory_(directory), checkpointer_(checkpointer), apply_loop_(apply_loop), pool_(pool) {}

  Task<Status> join_sweep(JoinSweep request);
  Task<Result<SweepTarget>> begin_round(BeginSweepRound request);
  Task<Status> add_current_keys(const AddCurrentKeys& request);
  Task<Result<bool>> finish_round(FinishSweepRound request);

  // Also frees the state of a sweep whose coordinator has failed.
  bool has_running_sweep();
  std::map<MapId, UnsweptShards> list_unswept_shards();
  // Call it when a peer's runs have replaced those of the shard, and with them the tombstones of its last sweep.
  void forget_sweep(ShardId shard) { swept_lsns_.erase(shard); }

  // Thread-safe.
  uint64_t get_sweep_count() const { return sweep_count_; }
  uint64_t get_swept_entry_count() const { return swept_entry_count_; }

 private:
  struct Sweep {
    uint64_t id = 0;
    TimePoint expiration_time;
    // Set by the first round.
    MapId index;
    Lsn first_lsn;
    std::map<ShardId, uint64_t> deleted_row_counts;  // for each swept shard
    uint64_t round_count = 0;

    uint64_t finished_round_count = 0;
    std::shared_ptr<StaleEntryFilter> filter;  // during a round
    Semaphore filter_mutex{1};
    std::optional<Future<Status>> round_result;
    Semaphore result_mutex{1};  // a future has one awaiter
  };
  using SweepPointer = std::shared_ptr<Sweep>;

  Result<SweepPointer> get_sweep(uint64_t sweep_id) const;
  void plan_rounds(Sweep& sweep, const BeginSweepRound& request);
  Task<Status> write_tombstones(SweepPointer sweep);
  // On the apply loop.
  Task<Ok> install_tombstones(MapId index, const SortedRun& run);
  Task<Ok> subtract_deleted_rows(MapId index, const std::map<ShardId, uint64_t>& row_counts);

  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  EventLoop& apply_loop_;
  Executor& pool_;
  SweepPointer sweep_;
  std::map<ShardId, Lsn> swept_lsns_;  // the position of each replica's last sweep
  std::atomic<uint64_t> sweep_count_ = 0;
  std::atomic<uint64_t> swept_entry_count_ = 0;
};

}  // namespace sidedb
