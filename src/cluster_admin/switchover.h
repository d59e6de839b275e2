// The client of a planned change of the primary.
#pragma once

#include "common/cluster_config.h"
#include "protocol/failover_messages.h"
#include "runtime/task.h"

namespace sidedb {

struct ServingPrimary {
  const NodeConfig* node = nullptr;
  Term term;
};

// Returns the first primary that serves a term after previous_term, or fails after a timeout.
Task<Result<ServingPrimary>> wait_for_primary(const ClusterConfig& cluster, Term previous_term);

// Returns once the successor serves SQL. An empty successor means any healthy standby. If successor is the primary
// already, nothing changes.
Task<Result<SwitchoverResult>> switch_primary(const ClusterConfig& cluster, NodeName successor, Duration grace_period);

}  // namespace sidedb
