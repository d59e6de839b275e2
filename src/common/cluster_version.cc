#include "common/cluster_version.h"

#include <cstdlib>

namespace sidedb {

ClusterVersion get_supported_cluster_version() {
  static const bool simulates_next_release =
      std::getenv("SIDEDB_SIMULATE_NEXT_RELEASE") != nullptr;  // NOLINT(concurrency-mt-unsafe)
  return ClusterVersion(kNewestClusterVersion.value + (simulates_next_release ? 1 : 0));
}

}  // namespace sidedb
