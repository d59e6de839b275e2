// The nodes, ports and settings of a new cluster on this machine.
#pragma once

#include "common/cluster_config.h"

namespace sidedb {

struct LocalClusterOptions {
  size_t log_node_count = 3;
  size_t page_server_count = 3;
  size_t loader_count = 4;
  size_t scan_worker_count = 2;
  size_t standby_count = 1;
  uint16_t base_port = 0;                      // zero: any free range
  std::vector<std::string> setting_overrides;  // [ROLE.]NAME=VALUE
};

// Sizes threads and memory to the machine. Directories are relative to the cluster file; loaders import from "import".
Result<ClusterConfig> plan_local_cluster(const LocalClusterOptions& options);

// One more node for a local cluster. An empty name or a zero port selects an unused one.
Result<NodeConfig> plan_local_node(const ClusterConfig& cluster, Role role, NodeName name, uint16_t port);

// Sets a setting from the VALUE of a --set option.
Status assign_setting_from_text(Settings& settings, std::string_view name, std::string_view text);

}  // namespace sidedb
