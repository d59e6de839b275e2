// Runs one sweep of an index on all page servers. sweep_messages.h describes the protocol.
#pragma once

#include "page_client/read_lease.h"
#include "page_server/indexes/sweep_messages.h"
#include "page_server/replicas/replica_store.h"
#include "runtime/rpc.h"

namespace sidedb {

// It lives as long as its node, because a sweep's tasks refer to it. It runs one sweep at a time.
class SweepCoordinator {
 public:
  SweepCoordinator(const ReplicaStore& store, ReadLease& lease) : store_(store), lease_(lease) {}

  // servers are the responsive ones, sorted by name. The first of them admits one sweep at a time: kObjectInUse means
  // that another server coordinates one.
  Task<Status> run_sweep(std::vector<const NodeConfig*> servers, MapId index, SweepScope scope);

 private:
  template <typename Request>
  Task<Result<typename Request::Response>> call_server(const NodeConfig& server, const Request& request);
  template <typename Request, typename Response = Result<typename Request::Response>>
  Task<std::vector<Response>> call_servers(const std::vector<const NodeConfig*>& servers, const Request& request);
  // Drops the servers that do not accept it. Closing the channels ends the wait for their scans.
  Task<> renew_participation();
  Task<Status> run_rounds();
  // Gives each shard to the replica that has the fewest so far.
  Task<Status> scan_table(SendCurrentKeys request);
  Task<Ok> scan_shards(const NodeConfig& server, std::span<const Shard* const> shards, SendCurrentKeys request);
  Task<Status> finish_round(const NodeConfig& server);

  const ReplicaStore& store_;
  ReadLease& lease_;
  RpcChannelPool channels_;
  // Of the current sweep.
  MapId index_;
  SweepScope scope_ = SweepScope::kOwnShards;
  uint64_t sweep_id_ = 0;
  std::vector<const NodeConfig*> servers_;         // that take part
  std::unique_ptr<RpcChannelPool> scan_channels_;  // during a scan that has not failed
  Status scan_status_ = Ok{};
};

}  // namespace sidedb
