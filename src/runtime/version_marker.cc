#include "runtime/version_marker.h"

#include "common/serialization.h"
#include "runtime/file_system.h"
#include "runtime/future.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr uint32_t kMarkerFormatVersion = 1;

std::string marker_path;

// A missing or damaged marker must not keep a node from starting.
ClusterVersion read_version_marker() {
  const Result<std::string> payload = read_metadata_file(get_system_file_system(), marker_path, kMarkerFormatVersion);
  const Result<ClusterVersion> version = deserialize<ClusterVersion>(payload ? *payload : "");
  return version ? *version : ClusterVersion();
}

}  // namespace

Status check_cluster_version(ClusterVersion version) {
  if (version <= get_supported_cluster_version()) return Ok{};
  return make_error(ErrorCode::kFeatureNotSupported,
                    "the upgrade to cluster version {} was finalized, but this release supports only version {}",
                    version, get_supported_cluster_version());
}

Status open_version_marker(const std::string& data_directory) {
  marker_path = data_directory + "/cluster-version";
  return check_cluster_version(read_version_marker());
}

Task<Status> write_version_marker(ClusterVersion version) {
  SIDEDB_CO_TRY(check_cluster_version(version));
  if (marker_path.empty()) co_return Ok{};
  static Executor& pool = get_environment().create_thread_pool("version", 1, Priority::kForeground);
  co_return co_await run_blocking(pool, [version]() -> Status {
    if (read_version_marker() >= version) return Ok{};
    return write_metadata_file(get_system_file_system(), marker_path, kMarkerFormatVersion, serialize(version));
  });
}

}  // namespace sidedb
