// An operator's decision to continue without log nodes that may hold the only copy of acknowledged commits.
#pragma once

#include <optional>

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

// Rewinds the page servers that are ahead of the best log among the responding log nodes, and then lets those nodes
// finish their recovery. Returns that log's end, or nullopt if there was nothing to accept. If a page server cannot be
// rewound, it fails before any log node is changed.
Task<Result<std::optional<Lsn>>> accept_data_loss(const ClusterConfig& cluster);

}  // namespace sidedb
