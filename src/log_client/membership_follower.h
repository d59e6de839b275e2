// Keeps a process's ClusterConfig current while nodes are added, drained and removed.
#pragma once

#include "common/cluster_config.h"

namespace sidedb {

// Keeps a request waiting at each log node, on the calling loop, for as long as the node runs. cluster must outlive it.
void start_following_membership(const ClusterConfig& cluster);

}  // namespace sidedb
