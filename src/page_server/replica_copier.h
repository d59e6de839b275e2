// The one recovery primitive: a replica that is not complete, for whatever reason, copies its shard from a peer.
//
// The replica keeps applying the log. The peer's runs replace exactly the runs that the replica had when it asked for
// them, and cover at least the log up to the replica's flushed_lsn of that moment. What the replica keeps is therefore
// a gapless suffix of the log. It may repeat versions of the peer's runs, which reads and merges tolerate.
#pragma once

#include "page_server/checkpointer.h"
#include "page_server/file_transfer.h"

namespace sidedb {

// Belongs to the apply loop.
class ReplicaCopier {
 public:
  ReplicaCopier(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer,
                FileTransfer& transfer, Executor& bulk_pool);

  // Never returns.
  Task<> restore_replicas();

 private:
  // The verified local copies, by the file name on the peer. They outlast a failed attempt, so the next one resumes.
  using FetchedSegments = std::map<std::string, SegmentPointer>;

  // Retries until the replica is complete or gone.
  Task<> restore_replica(ShardId shard);
  // Null if the shard needs no copy.
  ReplicaPointer find_incomplete_replica(ShardId shard) const;
  std::vector<const NodeConfig*> list_peers(const Replica& replica) const;
  Task<Status> copy_replica(ReplicaPointer replica, const NodeConfig& peer, FetchedSegments& fetched);
  Task<Status> fetch_runs(const NodeConfig& peer, const ReplicaExport& source, FetchedSegments& fetched);
  // initial holds the replica's state from before the export.
  Status install_runs(const Replica& initial, const ReplicaExport& source, const FetchedSegments& fetched);
  // Makes a damaged replica complete again if its damaged file passes verification, as after a transient read error.
  Task<> verify_damaged_file(ShardId shard);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  FileTransfer& transfer_;
  Executor& bulk_pool_;
  RpcChannelPool channels_;
  Notifier view_notifier_;
  std::set<ShardId> active_shards_;
};

}  // namespace sidedb
