// Finds the log through other nodes than the members that the process knows. See journal/log-discovery.md.
#pragma once

#include "log_client/cluster_identity.h"

namespace sidedb {

// The RPC addresses of the log nodes of configuration that are not removed.
std::vector<Address> list_member_addresses(const LogConfiguration& configuration);

// Asks the known members, the log nodes of the cluster file and those of hints. The result has no order. For a node
// that the file has, the file's address replaces that of a hint.
Task<LogNodeStates> query_possible_log_nodes(const ClusterConfig& cluster, std::vector<Address> hints);

// Gives the process the latest configuration among those nodes that are active in the cluster with cluster_id.
Task<> learn_active_configuration(const ClusterConfig& cluster, ClusterId cluster_id, std::vector<Address> hints);

// For commands. Gives the process the members that the log has. Without an active log node it changes nothing, and it
// takes at most a few seconds.
Task<Ok> read_logged_members(const ClusterConfig& cluster);

}  // namespace sidedb
