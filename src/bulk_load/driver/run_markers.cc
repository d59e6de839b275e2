#include "bulk_load/driver/run_markers.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/bytes.h"

namespace sidedb {

RunMarkers::RunMarkers(FileSystem& file_system, std::string directory, const ClusterConfig& cluster,
                       std::string_view label)
    : file_system_(file_system), directory_(std::move(directory)) {
  // An unreachable cluster is known only by its addresses. The sum does not depend on their order.
  uint64_t hash = 0;
  for (const NodeConfig* node : cluster.list_nodes(Role::kLogNode)) {
    const std::string key = fmt::format("{} {}", node->get_bulk_address(), label);
    hash += compute_checksum(key);
  }
  name_prefix_ = fmt::format("{:016x}-", hash);
}

Result<std::optional<int64_t>> RunMarkers::find_earliest_time() const {
  SIDEDB_TRY(file_system_.create_directories(directory_));
  SIDEDB_ASSIGN(const std::vector<int64_t> times, list_times());
  return times.empty() ? std::nullopt : std::optional(std::ranges::min(times));
}

Status RunMarkers::add_marker(int64_t unix_microseconds) const {
  SIDEDB_TRY(file_system_.open_file(format_path(unix_microseconds), OpenMode::kCreate, Caching::kBuffered));
  return file_system_.sync_directory(directory_);
}

Status RunMarkers::remove_marker(int64_t unix_microseconds) const {
  return file_system_.remove_path(format_path(unix_microseconds));
}

Status RunMarkers::remove_all_markers() const {
  SIDEDB_ASSIGN(const std::vector<int64_t> times, list_times());
  for (const int64_t time : times) SIDEDB_TRY(remove_marker(time));
  return Ok{};
}

Result<std::vector<int64_t>> RunMarkers::list_times() const {
  SIDEDB_ASSIGN(const std::vector<std::string> names, file_system_.list_directory(directory_));
  std::vector<int64_t> times;
  for (const std::string_view name : names) {
    int64_t time = 0;
    if (name.starts_with(name_prefix_) && absl::SimpleAtoi(name.substr(name_prefix_.size()), &time))
      times.push_back(time);
  }
  return times;
}

std::string RunMarkers::format_path(int64_t unix_microseconds) const {
  return fmt::format("{}/{}{}", directory_, name_prefix_, unix_microseconds);
}

}  // namespace sidedb
