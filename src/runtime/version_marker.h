// A file in each node's directory that keeps an older release from starting there once an upgrade is finalized.
#pragma once

#include "common/cluster_version.h"
#include "common/result.h"
#include "runtime/task.h"

namespace sidedb {

// Every RpcServer answers these two.
struct GetSupportedVersion {
  static constexpr std::string_view kMethod = "node.get_supported_version";
  static constexpr bool kIsForAnyCluster = true;
  using Response = ClusterVersion;
};

struct WriteVersionMarker {
  static constexpr std::string_view kMethod = "node.write_version_marker";
  using Response = Ok;
  ClusterVersion version;
};

// Fails if the marker in data_directory is of a later release. Call it before any server of the process listens.
Status open_version_marker(const std::string& data_directory);
// Never lowers the marker.
Task<Status> write_version_marker(ClusterVersion version);

// kFeatureNotSupported if version is of a later release.
Status check_cluster_version(ClusterVersion version);

}  // namespace sidedb
