// The checks that keep a change of the log nodes from stopping commits. No data depends on them.
#pragma once

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

// Why the log node called name cannot acknowledge commits after lsn, as a phrase that follows its name; empty if it
// can.
Task<std::string> describe_log_node_delay(const ClusterConfig& cluster, NodeName name, Lsn lsn);

// kObjectNotInPrerequisiteState unless a majority of the voters without the one called name acknowledges the primary.
Task<Status> check_majority_without_node(const ClusterConfig& cluster, NodeName name);

}  // namespace sidedb
