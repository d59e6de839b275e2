// The client of a planned change of the primary.
#pragma once

#include "common/cluster_config.h"
#include "protocol/failover_messages.h"
#include "runtime/task.h"

namespace sidedb {

// Returns once the successor serves SQL. An empty successor means any healthy standby. If successor is the primary
// already, nothing changes.
Task<Result<SwitchoverResult>> switch_primary(const ClusterConfig& cluster, NodeName successor, Duration grace_period);

}  // namespace sidedb
