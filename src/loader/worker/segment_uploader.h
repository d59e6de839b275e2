// Uploads the segments of a build task to the page servers whose shards they overlap, while they are being built.
#pragma once

#include <deque>

#include "bulk_load/loader_messages.h"
#include "runtime/rpc.h"
#include "runtime/synchronization.h"

namespace sidedb {

constexpr size_t kUploadWindowParts = 4;

// All uploads of a loader to one page server share it, so a part's response time does not grow with their number. It
// shrinks to one part while responses are late: the other loaders then keep the server busy, and further parts would
// only lengthen the network's queues until they drop packets.
struct UploadWindow {
  Semaphore units{kUploadWindowParts};
  uint64_t units_per_part = kUploadWindowParts;
  Duration minimum_response_time = 1h;
  uint64_t failure_count = 0;
  Status last_failure = Ok{};

  void record_response_time(Duration response_time);
};

// The next part of a segment, or the description that ends it.
struct SegmentPiece {
  std::string part;
  std::optional<LoadObject> object;
  size_t shard_index = 0;  // of the segment's first key, if segments end at shards
};

// Belongs to the loader's bulk loop. Each server takes the parts at its own pace. finish() must have ended before the
// object is destroyed.
class PartitionUpload {
 public:
  // The arguments must outlive the object.
  PartitionUpload(const ClusterConfig& cluster, RpcChannelPool& channels, std::map<NodeName, UploadWindow>& windows,
                  const BuildPartition& request);
  ~PartitionUpload();

  void add_piece(SegmentPiece piece);
  // Of the complete segments that have not been awaited.
  uint64_t get_pending_bytes() const { return pending_bytes_; }
  // Waits until get_pending_bytes() is at most maximum_bytes. Returns false if an upload has failed.
  Task<bool> wait_for_segments(uint64_t maximum_bytes);
  // Cancels an incomplete segment, and waits for the others.
  Task<UploadedObjects> finish();

 private:
  class SegmentUpload;
  struct PendingSegment {
    uint64_t size_bytes = 0;
    Future<Result<LoadObject>> object;
  };

  const ClusterConfig& cluster_;
  RpcChannelPool& channels_;
  std::map<NodeName, UploadWindow>& windows_;
  const BuildPartition& request_;
  std::unique_ptr<SegmentUpload> open_segment_;
  uint32_t segment_count_ = 0;
  std::deque<PendingSegment> pending_segments_;
  uint64_t pending_bytes_ = 0;
  UploadedObjects result_;
};

}  // namespace sidedb
