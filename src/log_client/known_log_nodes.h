// The file `known-log-nodes` in the directory of each node but the log nodes, which have their control file. With it, a
// node finds the log after all log nodes of its cluster file have been replaced.
#pragma once

#include "common/cluster_config.h"
#include "runtime/log_identity.h"
#include "runtime/task.h"

namespace sidedb {

// Stored on disk: see common/serialization.h before changing it.
struct KnownLogNodes {
  Address own_address;
  ClusterId cluster_id;
  std::vector<Address> member_addresses;
  std::vector<Address> all_addresses;  // with those of removed nodes
};

// Blocks. The result is empty if the file is missing or damaged, or if node has a new address or its cluster file has
// only other log nodes: the addresses may then lead to the original of a copied cluster.
KnownLogNodes read_known_log_nodes(const ClusterConfig& cluster, const NodeConfig& node);

// Asks the nodes of stored until the process has found the log, and then keeps the file current. Never returns.
Task<> maintain_known_log_nodes(const ClusterConfig& cluster, const NodeConfig& node, KnownLogNodes stored);

}  // namespace sidedb
