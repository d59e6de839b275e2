// Combines the row reads that one event loop starts in one iteration into one ReadRows call per page server.
#pragma once

#include "page_server/messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to one event loop, and must outlive its reads.
class RowReadBatcher {
 public:
  // Moves RowReadResult::error into the result.
  Task<Result<RowReadResult>> read_row(RpcChannel& channel, RowRead read, Duration timeout);

 private:
  struct Batch {
    ReadRows request;
    std::vector<Future<Result<RowReadResult>>> results;
  };

  Task<> send_batch(RpcChannel& channel, std::shared_ptr<Batch> batch, Duration timeout);

  std::map<Address, std::shared_ptr<Batch>> open_batches_;
};

}  // namespace sidedb
