// The RPCs by which the controller changes shard maps, on the primary's RPC address. A standby answers kNotPrimary.
#pragma once

#include <set>

#include "protocol/primary_messages.h"

namespace sidedb {

// Like ProposeChange, for several changes in one record. If one of them fails, none applies.
struct ProposePlacement {
  static constexpr std::string_view kMethod = "primary.propose_placement";
  using Response = ProposalResult;
  std::vector<CatalogChange> changes;  // only SplitShard and ChangeReplicas; without any, the record is empty
  Lsn controller_epoch;
};

// The page servers whose flushed position, as the primary knows it, is over log_retention_limit_bytes behind.
struct ListLaggingServers {
  static constexpr std::string_view kMethod = "primary.list_lagging_servers";
  using Response = std::set<NodeName>;
};

}  // namespace sidedb
