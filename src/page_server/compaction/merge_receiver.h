// The receiver's side of a shared merge: see shared_merge_messages.h.
#pragma once

#include "page_server/compaction/merge_claims.h"
#include "page_server/compaction/shared_merge_messages.h"
#include "page_server/persistence/flusher.h"
#include "page_server/transfer/segment_receiver.h"

namespace sidedb {

// Belongs to the apply loop. pool writes the files. A request must outlive its task.
class MergeReceiver {
 public:
  // on_install is called with each shard whose runs an output has replaced.
  MergeReceiver(ReplicaStore& store, DataDirectory& directory, Checkpointer& checkpointer, Flusher& flusher,
                MergeClaims& claims, Executor& pool, std::function<void(ShardId)> on_install);

  Task<Result<Lsn>> begin_merge(const BeginSharedMerge& request);
  Task<Status> write_output(const WriteMergeOutput& request);
  Task<Status> finish_merge(const FinishSharedMerge& request);
  Task<Status> cancel_merge(const CancelSharedMerge& request);

  uint64_t get_installed_count() const { return installed_count_; }

 private:
  struct Merge {
    Merge(DataDirectory& directory, uint64_t reserved_bytes) : receiver(directory, reserved_bytes) {}

    MergeClaims::ClaimPointer claim;  // its runs are those that the output replaces
    SegmentReceiver receiver;
    SortedRun output;
    std::vector<std::string> file_names;  // of output, and of a segment that failed
    Semaphore mutex{1};                   // held by a request, and while the files are released
    Notifier request_notifier;
    bool has_ended = false;
  };
  using MergePointer = std::shared_ptr<Merge>;

  Result<Replica> get_target_replica(const BeginSharedMerge& request) const;
  // Flushes the replica, and narrows the claim to the runs up to the cutoff, which it returns.
  Task<Result<Lsn>> cut_replica(const BeginSharedMerge& request, MergeClaims::Claim& claim);
  // Waits until the merge ends or times out, and hands its files to the checkpointer.
  Task<> supervise_merge(uint64_t merge_id, MergePointer merge);
  // Runs step unless the merge has ended, and ends it if step fails.
  Task<Status> run_step(uint64_t merge_id, std::function<Task<Status>(Merge&)> step);
  // Blocks.
  Status write_parts(Merge& merge, std::span<const MergeOutputPart> parts);
  Task<Status> install_output(Merge& merge, const FinishSharedMerge& request);
  bool can_lose_history(ShardId shard, const RetentionHorizons& collected);
  // kPreconditionFailed if the replica is gone, or if this server's horizons do not reach collected soon.
  Task<Status> wait_for_horizons(ShardId shard, const RetentionHorizons& collected);

  ReplicaStore& store_;
  DataDirectory& directory_;
  Checkpointer& checkpointer_;
  Flusher& flusher_;
  MergeClaims& claims_;
  Executor& pool_;
  std::function<void(ShardId)> on_install_;
  std::map<uint64_t, MergePointer> merges_;
  uint64_t installed_count_ = 0;
};

}  // namespace sidedb
