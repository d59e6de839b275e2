// The sessions of all SQL endpoints of a cluster.
#pragma once

#include "common/cluster_config.h"
#include "protocol/session_messages.h"
#include "runtime/task.h"

namespace sidedb {

struct ClusterSessions {
  std::vector<SessionActivity> sessions;
  std::vector<NodeName> silent_nodes;  // they may run, and have sessions too
};

Task<std::shared_ptr<const ClusterSessions>> list_cluster_sessions(const ClusterConfig& cluster);

// Over the nodes that respond promptly.
Task<SessionCounts> count_cluster_sessions(const ClusterConfig& cluster, CountSessions request);

// Returns false if the session has ended.
Task<Result<bool>> signal_session(const ClusterConfig& cluster, const SessionActivity& session, bool terminates);

}  // namespace sidedb
