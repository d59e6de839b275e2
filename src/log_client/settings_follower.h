#pragma once

#include "common/cluster_config.h"
#include "common/setting_overrides.h"
#include "runtime/task.h"

namespace sidedb {

// Applies overrides to each NodeConfig of cluster, unless this process has applied a later version. Thread-safe.
void adopt_setting_overrides(const ClusterConfig& cluster, const SettingOverrides& overrides);

// Keeps the online settings of each NodeConfig of cluster at the values of the log. It never returns.
Task<> follow_setting_overrides(const ClusterConfig& cluster);

}  // namespace sidedb
