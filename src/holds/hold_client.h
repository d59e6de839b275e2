// Creates, measures and releases retention holds. See docs/holds.md.
#pragma once

#include "log_client/log_reader.h"
#include "protocol/hold_messages.h"
#include "runtime/failover_channel.h"

namespace sidedb {

using HoldUsageByServer = std::map<NodeName, HoldUsage>;

uint64_t sum_held_bytes(const HoldUsageByServer& usages, Lsn hold_lsn);

// Belongs to the event loop that created it and lives as long as its node.
class HoldClient {
 public:
  explicit HoldClient(const ClusterConfig& cluster);

  // Includes every record acknowledged before the call.
  Task<Result<CatalogPointer>> read_latest_catalog();
  // Returns the held position, which includes every commit acknowledged before the call.
  Task<Result<Lsn>> create_hold(CreateHold change);
  // Also succeeds if the hold is gone. A nonzero controller_epoch must be the current one.
  Task<Status> release_hold(ReleaseHold change, Lsn controller_epoch = {});
  Task<Result<LsnBounds>> find_lsn_at_time(int64_t unix_microseconds);
  // Of the page servers that respond.
  Task<HoldUsageByServer> measure_holds();

 private:
  const ClusterConfig& cluster_;
  std::unique_ptr<LogReader> log_reader_;
  FailoverChannel primary_;
  RpcChannelPool channels_;
};

}  // namespace sidedb
