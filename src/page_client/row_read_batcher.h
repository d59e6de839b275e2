// The first attempt of row reads: those that one event loop starts in one iteration become one ReadRows call per page
// server, with one hedge timer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "page_client/read_coalescer.h"
#include "page_client/replica_selector.h"
#include "protocol/page_server_messages.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to one event loop, and must outlive its reads.
class RowReadBatcher {
 public:
  // Repeats a read that has failed or has exceeded the hedge delay.
  using RetryFunction = std::function<Task<Result<RowReadResult>>(RowRead, const NodeConfig& tried_server)>;

  RowReadBatcher(RpcChannelPool& channels, ReplicaSelector& selector, Duration timeout, RetryFunction retry_read)
      : channels_(channels), selector_(selector), timeout_(timeout), retry_read_(std::move(retry_read)) {}

  // Reads from other machines then go through coalescer, unless it is null.
  void set_coalescer(ReadCoalescer* coalescer) { coalescer_ = coalescer; }

  // The first success of server, or else the result of the retry.
  Future<Result<RowReadResult>> read_row(const NodeConfig& server, RowRead read);

 private:
  struct Batch {
    ReadRows request;
    std::vector<Future<Result<RowReadResult>>> results;
  };

  Task<> send_batch(const NodeConfig& server, std::unique_ptr<Batch> batch);
  Task<> retry_read(RowRead read, const NodeConfig& tried_server, Future<Result<RowReadResult>> result);

  RpcChannelPool& channels_;
  ReplicaSelector& selector_;
  ReadCoalescer* coalescer_ = nullptr;
  const Duration timeout_;
  const RetryFunction retry_read_;
  absl::flat_hash_map<const NodeConfig*, Batch*> open_batches_;
};

}  // namespace sidedb
