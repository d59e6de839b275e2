// Keeps a process's ClusterConfig current while nodes are added, drained and removed.
#pragma once

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

// Keeps a request waiting at each log node, on the calling loop, for as long as the node runs. cluster must outlive it.
void start_following_membership(const ClusterConfig& cluster);

// Takes the definition of the node called name from any log node, also from a recovering one, whose log may not be
// committed: the recovery of the log may depend on that node. Returns false if no log node has it.
Task<bool> read_stored_definition(const ClusterConfig& cluster, NodeName name);

}  // namespace sidedb
