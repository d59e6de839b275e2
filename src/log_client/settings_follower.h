#pragma once

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

// Keeps the online settings of each NodeConfig of cluster at the values of the log. It never returns.
Task<> follow_setting_overrides(const ClusterConfig& cluster);

}  // namespace sidedb
