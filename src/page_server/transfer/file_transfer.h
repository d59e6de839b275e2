// Sends and fetches segment files between page servers, paced by a small window of parts in flight.
#pragma once

#include "page_server/transfer/peer_messages.h"
#include "page_server/transfer/segment_receiver.h"
#include "runtime/rpc.h"

namespace sidedb {

// Its loop and pool have normal priority: at idle priority, busy CPUs would leave shards with one copy for minutes.
class FileTransfer {
 public:
  FileTransfer(DataDirectory& directory, EventLoop& loop, Executor& pool)
      : directory_(directory), loop_(loop), pool_(pool) {}

  // On loop.
  Task<Result<std::string>> serve_file_part(ReadFilePart request);

  struct Fetch {
    StoredSegment source;
    std::string local_file_name;
    uint64_t reserved_disk_bytes = 0;    // the fetch is kDiskFull if it would leave less
    const LoadObject* object = nullptr;  // if set, the file must match it
  };
  // On any loop. Returns the verified, durable copy. A failure leaves no unfinished file.
  Task<Result<SegmentPointer>> fetch_segment(const NodeConfig& peer, Fetch fetch);

 private:
  Task<Result<SegmentPointer>> run_fetch(const NodeConfig& peer, const Fetch& fetch);
  Task<Status> fetch_parts(const NodeConfig& peer, const StoredSegment& source, SegmentReceiver& receiver);

  DataDirectory& directory_;
  EventLoop& loop_;
  Executor& pool_;
  RpcChannelPool channels_;
  Semaphore large_fetches_{2};
  Semaphore small_fetches_{8};  // separate, so that moving a tiny shard does not wait for large files
};

}  // namespace sidedb
