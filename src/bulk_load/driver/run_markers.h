// The start times of keep-newer runs whose default position may not be in the log, as empty files on the driver's host.
// See journal/bug-keep-newer-retry.md.
#pragma once

#include <optional>

#include "common/cluster_config.h"
#include "runtime/file_system.h"

namespace sidedb {

// The markers of one label in one cluster. Every method blocks. Processes may share directory.
class RunMarkers {
 public:
  RunMarkers(FileSystem& file_system, std::string directory, const ClusterConfig& cluster, std::string_view label);

  // The least time among the markers, in microseconds since 1970. Creates the directory if it is missing.
  Result<std::optional<int64_t>> find_earliest_time() const;
  // Durable when it returns. Requires an earlier find_earliest_time().
  Status add_marker(int64_t unix_microseconds) const;
  Status remove_marker(int64_t unix_microseconds) const;
  Status remove_all_markers() const;

 private:
  Result<std::vector<int64_t>> list_times() const;
  std::string format_path(int64_t unix_microseconds) const;

  FileSystem& file_system_;
  std::string directory_;
  std::string name_prefix_;
};

}  // namespace sidedb
