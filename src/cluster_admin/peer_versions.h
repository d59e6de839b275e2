// Keeps a node from joining the running nodes of a release that cannot read what it writes.
#pragma once

#include "common/cluster_config.h"
#include "common/cluster_version.h"
#include "runtime/task.h"

namespace sidedb {

// Asks the log nodes, primaries and standbys other than own_name. Fails if the first to answer does not support
// version. One answer suffices, because the first node of a new release meets only older ones.
Task<Status> check_peers_support_version(const ClusterConfig& cluster, NodeName own_name, ClusterVersion version);

}  // namespace sidedb
