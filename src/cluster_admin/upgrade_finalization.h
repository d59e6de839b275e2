// Raises the cluster version after all nodes have been upgraded.
#pragma once

#include "common/cluster_config.h"
#include "log_client/log_reader.h"

namespace sidedb {

struct VersionChange {
  ClusterVersion previous_version;
  ClusterVersion version;
};

// To the version of this executable. It changes nothing unless every node answers and supports that version.
Task<Result<VersionChange>> finalize_upgrade(const ClusterConfig& cluster, LogReader& log_reader);

}  // namespace sidedb
