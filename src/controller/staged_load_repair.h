// Keeps the files of staged loads on all replicas, because such a load has no driver that would do so.
#pragma once

#include <functional>

#include "catalog/catalog.h"
#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

// Never returns. get_active_catalog returns null while this controller is not the active one.
Task<> repair_staged_loads(const ClusterConfig& cluster, std::function<CatalogPointer()> get_active_catalog);

}  // namespace sidedb
