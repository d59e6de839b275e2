// Decides which node archives a backup: a controller, or one of the first loaders while the archiver does not work.
#pragma once

#include "common/cluster_config.h"

namespace sidedb {

// Does nothing on other nodes. Call it on an event loop. Both arguments live as long as the process.
void start_archiver_election(const ClusterConfig& cluster, const NodeConfig& config);

}  // namespace sidedb
