// The sender's side of a shared merge: see shared_merge_messages.h.
#pragma once

#include "page_server/compaction/shared_merge_messages.h"
#include "page_server/persistence/data_directory.h"
#include "runtime/rpc.h"

namespace sidedb {

// The connections of all a server's senders. They belong to loop, a bulk one.
struct MergeChannels {
  EventLoop& loop;
  RpcChannelPool pool;
};

// Belongs to one loop. A receiver that fails is left out from then on, and later merges by itself.
class MergeSender {
 public:
  explicit MergeSender(MergeChannels& channels) : channels_(channels), merge_id_(get_environment().draw_random()) {}
  MergeSender(const MergeSender&) = delete;
  // Cancels the merge on the receivers, unless it has finished.
  ~MergeSender();

  // Offers the merge of replica to peers. Returns the last cutoff of the receivers, or nullopt if there is none.
  // kLockNotAvailable if a peer is busy with the shard.
  Task<Result<std::optional<Lsn>>> begin_merge(std::vector<Address> peers, BeginSharedMerge request);
  // As DataDirectory::write_run(), on pool. The receivers get each part while the next ones are merged.
  Task<Result<SortedRun>> write_run(DataDirectory& directory, const ShardView& inputs, const ShardView& others,
                                    const RetentionHorizons& horizons, Executor& pool);
  Task<Ok> finish_merge(FinishSharedMerge request);

 private:
  // The responses are parallel to receivers_.
  template <typename Request>
  Task<std::vector<Result<typename Request::Response>>> call_receivers(Request request, Duration timeout);
  // Leaves out the receivers that fail.
  template <typename Request>
  Task<Ok> send_to_receivers(Request request);
  void cancel_merge(Address receiver);

  MergeChannels& channels_;
  uint64_t merge_id_;
  std::vector<Address> receivers_;
};

}  // namespace sidedb
