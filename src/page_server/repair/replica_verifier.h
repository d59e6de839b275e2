// Verifies all files of a replica on request. The primary evicts a lagging replica only after another one has passed,
// because the eviction discards the copy from which a corrupt page could be repaired.
#pragma once

#include <set>

#include "page_server/persistence/checkpointer.h"

namespace sidedb {

// Belongs to the apply loop. It verifies one replica at a time, without pauses.
class ReplicaVerifier {
 public:
  ReplicaVerifier(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, Executor& pool)
      : store_(store), directory_(directory), checkpointer_(checkpointer), pool_(pool) {}

  // True if a verification of the shard's replica has just succeeded. Otherwise it schedules one, and the caller polls.
  // A failed verification marks the replica as damaged.
  bool poll_verification(ShardId shard);

 private:
  Task<> run_verification(ShardId shard);
  // False if the replica is corrupt, not complete or gone.
  Task<bool> verify_files(ShardId shard);

  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  Executor& pool_;
  Semaphore verification_mutex_{1};
  std::set<ShardId> pending_shards_;
  std::set<ShardId> verified_shards_;
};

}  // namespace sidedb
