// The one recovery primitive: a replica that is not complete, for whatever reason, copies its shard from a peer.
//
// The replica keeps applying the log. The peer's runs replace exactly the runs that the replica had when it asked for
// them, and cover at least the log up to the replica's flushed_lsn of that moment. What the replica keeps is therefore
// a gapless suffix of the log. It may repeat versions of the peer's runs, which reads and merges tolerate.
// But a load's tombstones are not in the log, so the suffix must start after each that the peer may have collected.
//
// If no peer is complete, a damaged replica does the same for only the key ranges of its corrupt pages, which a peer
// that is damaged elsewhere can export. It removes those ranges from all its own runs, because the peer may have
// collected a tombstone together with a version that one of them still holds.
#pragma once

#include "page_server/persistence/checkpointer.h"
#include "page_server/persistence/flusher.h"
#include "page_server/repair/run_salvage.h"
#include "page_server/transfer/file_transfer.h"
#include "protocol/page_server_messages.h"

namespace sidedb {

// Belongs to the apply loop.
class ReplicaCopier {
 public:
  ReplicaCopier(const ClusterConfig& cluster, ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer,
                Flusher& flusher, FileTransfer& transfer, Executor& pool);

  // Never returns.
  Task<> restore_replicas();
  Task<Status> copy_dropped_replicas(CopyDroppedReplicas request);
  // True from a copy that failed for lack of disk space until that space is free, or its map is dropped.
  bool is_disk_full() const { return missing_disk_bytes_ > 0; }
  // While is_disk_full(): a recent value of the room for copies, or zero.
  uint64_t get_spare_bytes() const { return spare_bytes_; }
  // True if a complete peer has exported the shard in the last attempt of its current copy.
  bool has_source(ShardId shard) const { return exported_shards_.contains(shard); }
  // The repairs that took only the corrupt key ranges from a peer.
  uint64_t get_range_repair_count() const { return range_repair_count_; }

 private:
  // The verified local copies. They outlast a failed attempt, so the next one resumes.
  struct FetchedSegments {
    uint64_t pin_id = 0;  // keeps their files
    std::map<std::string, SegmentPointer> by_peer_file_name;
  };

  // The children of a split share files, and so do their copies.
  struct SharedCopy {
    Semaphore mutex{1};
    std::weak_ptr<const SegmentFile> segment;
  };

  // A replica of a dropped map is copied only while a read lease needs it.
  bool needs_copy(const Replica& replica) const;
  // Ends is_disk_full(). Never returns.
  Task<> watch_disk_space();
  // Between two attempts of a copy that does not fit. Frees the old files whose rows complete peers have.
  void release_old_files(ShardId shard);
  // Retries until the replica is complete or gone.
  Task<> restore_replica(ShardId shard);
  // The replica without its memtables. Null if the shard needs no copy.
  ReplicaPointer find_incomplete_replica(ShardId shard) const;
  std::vector<const NodeConfig*> list_peers(const Replica& replica) const;
  Task<Status> copy_replica(const Replica& initial, const NodeConfig& peer, FetchedSegments& fetched);
  // Does nothing unless the replica is damaged. It needs no peer if no page in the shard's range is corrupt.
  Task<Status> repair_replica(ShardId shard, FetchedSegments& fetched);
  Task<Status> replace_corrupt_ranges(const Replica& initial, const ReplicaDamage& damage, const ReplicaExport& source,
                                      const FetchedSegments& fetched);
  // In these functions, initial holds the replica's state and runs from before the export. Empty ranges select the
  // whole shard. The export's LSN is applied when fetch_export() returns.
  Task<Result<ReplicaExport>> fetch_export(const Replica& initial, const NodeConfig& peer, KeyRanges ranges,
                                           FetchedSegments& fetched);
  Task<Status> fetch_runs(const Replica& initial, const NodeConfig& peer, const ReplicaExport& source,
                          FetchedSegments& fetched);
  // Adds a copy of the peer's file to fetched: that of another shard if it is intact, or a new one.
  Task<Status> fetch_segment(const NodeConfig& peer, const StoredSegment& source, FetchedSegments& fetched);
  void pin_segments(const FetchedSegments& fetched);
  // The last position at which a load may have written a tombstone that source no longer has.
  Lsn find_collected_publish_lsn(const Replica& replica, const ReplicaExport& source) const;
  // The current replica. kPreconditionFailed if source cannot complete it.
  Result<Replica> get_target_replica(const Replica& initial, const ReplicaExport& source) const;
  // Adds the runs of source to replica, and makes it complete.
  void install_runs(Replica replica, const ReplicaExport& source, const FetchedSegments& fetched);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  Flusher& flusher_;
  FileTransfer& transfer_;
  Executor& pool_;
  RpcChannelPool channels_;
  Notifier view_notifier_;
  std::set<ShardId> active_shards_;
  std::set<ShardId> exported_shards_;     // those of them that a complete peer exported in their last attempt
  std::set<NodeName> unreachable_peers_;  // at the last request for an export
  std::map<std::string, std::shared_ptr<SharedCopy>> shared_copies_;  // by the file name on the peer
  uint64_t missing_disk_bytes_ = 0;  // the size of the last copy that did not fit; zero once it would
  uint64_t spare_bytes_ = 0;
  MapId failed_copy_map_;  // of that copy, unless it had been dropped before
  uint64_t range_repair_count_ = 0;
};

}  // namespace sidedb
