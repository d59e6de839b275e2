// The size up to which transactions and update loads may grow a row. A page server holds several copies of a row that
// it handles, so the limit follows its memory_bytes. See journal/bug-row-growth.md.
#pragma once

#include <algorithm>

#include "common/cluster_config.h"

namespace sidedb {

// The limits of a load's record before and after its conversion.
constexpr uint64_t kMinimumRowLimitBytes = uint64_t{64} << 20;
constexpr uint64_t kMaximumRowLimitBytes = uint64_t{128} << 20;

inline uint64_t get_row_size_limit(const Settings& page_server_settings) {
  return std::clamp(page_server_settings.memory_bytes, kMinimumRowLimitBytes, kMaximumRowLimitBytes);
}

// The least limit of any page server.
inline uint64_t compute_row_size_limit(const ClusterConfig& cluster) {
  uint64_t limit_bytes = kMaximumRowLimitBytes;
  for (const NodeConfig* node : cluster.list_nodes(Role::kPageServer))
    limit_bytes = std::min(limit_bytes, get_row_size_limit(node->settings));
  return limit_bytes;
}

}  // namespace sidedb
