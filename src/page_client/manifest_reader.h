// Reads the manifest of a staged load, which only the page servers have.
#pragma once

#include "catalog/catalog.h"
#include "common/cluster_config.h"
#include "protocol/load_manifest.h"
#include "runtime/task.h"

namespace sidedb {

// kUndefinedFile if all page servers answer that they lack it; otherwise a failure is retryable.
Task<Result<LoadManifest>> read_load_manifest(const ClusterConfig& cluster, const OpenLoad& load);

}  // namespace sidedb
