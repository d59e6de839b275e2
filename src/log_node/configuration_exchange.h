// Spreads the log's configuration to nodes that know none of its members. See journal/log-discovery.md.
#pragma once

#include "log_node/acceptor.h"

namespace sidedb {

// Tells the other nodes where the log nodes are, once the log has a configuration. Never returns.
Task<> announce_log_nodes(const ClusterConfig& cluster, NodeName own_name);

// Learns the latest configuration of the acceptor's cluster from query_possible_log_nodes(). For the acceptor's loop.
Task<> search_later_configuration(const ClusterConfig& cluster, const Acceptor& acceptor, std::vector<Address> hints);

// Does so after each announcement of a later configuration. Never returns.
Task<> follow_announcements(const ClusterConfig& cluster, const Acceptor& acceptor);

}  // namespace sidedb
