// Finds the nodes that answer a status request but do not do their work well.
#pragma once

#include "cluster_admin/cluster_observer.h"

namespace sidedb {

struct NodeCondition {
  std::string_view state;  // such as "slow" or "disconnected"
  std::string reason;
};
using NodeConditions = std::map<NodeName, NodeCondition>;

// As the primary and the standbys see them. A condition must last a second, which then delays the result.
Task<NodeConditions> find_node_conditions(const ClusterSummary& summary);

// One sentence for each page server, loader and scan worker whose disk has less than its reserved_disk_bytes free.
Task<std::vector<std::string>> describe_full_disks(const ClusterSummary& summary);

}  // namespace sidedb
