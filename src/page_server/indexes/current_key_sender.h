// Serves SendCurrentKeys.
#pragma once

#include "page_client/page_client.h"
#include "page_server/indexes/sweep_messages.h"
#include "page_server/replicas/replica_store.h"
#include "runtime/rpc.h"

namespace sidedb {

// Belongs to the bulk loop. pool does the work.
class CurrentKeySender {
 public:
  CurrentKeySender(const ClusterConfig& cluster, ReplicaStore& store, Executor& pool)
      : cluster_(cluster), store_(store), pool_(pool) {}

  Task<Result<std::string>> send_current_keys(SendCurrentKeys request);

 private:
  // Sends and clears the buffers of at least minimum_bytes. They are parallel to request.targets.
  Task<Status> flush_buffers(const SendCurrentKeys& request, std::vector<std::string>& buffers, size_t minimum_bytes);

  const ClusterConfig& cluster_;
  ReplicaStore& store_;
  Executor& pool_;
  std::unique_ptr<PageClient> page_client_;  // created at its first use
  RpcChannelPool channels_;
};

}  // namespace sidedb
