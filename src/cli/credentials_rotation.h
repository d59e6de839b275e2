// The replacement of the cluster secret and of a self-signed certificate, while the nodes run. After each step the
// operator copies the credentials directory to every machine. A step can be repeated after an interruption.
#pragma once

#include "common/cluster_config.h"

namespace sidedb {

// Generates the new credentials, which nodes and clients then accept too.
Status prepare_rotation(const ClusterConfig& cluster);
// Makes the nodes use them.
Status activate_rotation(const ClusterConfig& cluster);
// Removes the old credentials.
Status finish_rotation(const ClusterConfig& cluster);

}  // namespace sidedb
