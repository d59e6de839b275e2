// Writes memtables to segments, to bound memory and to let the log be truncated.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "page_server/persistence/checkpointer.h"

namespace sidedb {

// Belongs to the apply loop.
class Flusher {
 public:
  Flusher(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, Executor& pool);

  // Flushes the replicas that are due by memory, log bytes or age. Never returns.
  Task<> flush_due_replicas();
  // Moves the replica's mutations up to the applied position into a run. kPreconditionFailed if a split, a removal or
  // a concurrent flush replaced its memtables first.
  Task<Status> flush_replica(ShardId shard);
  // Returns once a restart needs only the log after lsn, which has been applied.
  Task<> flush_until(Lsn lsn);
  // Accounts for added_bytes of applied mutations, and returns once the memtables fit in half of memory_bytes.
  Task<> wait_for_memory(uint64_t added_bytes);

  // Includes frozen memtables.
  uint64_t compute_memtable_bytes() const;
  // True while wait_for_memory() cannot return because the disk is full.
  bool is_blocked_by_full_disk() const;

 private:
  using ShardSet = absl::flat_hash_set<ShardId>;

  // Once per flush_interval_ms.
  void select_aged_replicas();
  // One replica, or several with small memtables. Empty if no flush is due.
  ShardSet pick_replicas() const;
  // As flush_replica(), with two changes of the view for all shards. A failure does not affect the other shards.
  Task<Status> flush_replicas(ShardSet shards);

  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  Executor& pool_;
  const Settings& settings_;
  Notifier work_notifier_;
  Notifier memory_notifier_;
  bool is_disk_full_ = false;  // at the last flush
  uint64_t unchecked_bytes_ = 0;
  uint64_t log_limit_bytes_ = 0;  // mutations this far behind the applied position are due
  absl::flat_hash_map<ShardId, uint64_t> postponed_version_counts_;  // of the memtables that age_limit_lsn_ spares
  size_t postponed_interval_count_ = 0;
  Lsn age_limit_lsn_;  // mutations up to it are due because of their age
  Lsn required_lsn_;   // replicas that are not flushed up to it are due
};

}  // namespace sidedb
