// The directory of a cluster on this machine, and the starting of its nodes.
#pragma once

#include <filesystem>

#include "common/cluster_config.h"

namespace sidedb {

struct ClusterDirectory {
  std::string path;

  std::string get_cluster_path() const { return std::filesystem::absolute(path) / "cluster.toml"; }
  std::string get_log_path(const NodeName& node) const { return fmt::format("{}/logs/{}.log", path, node); }
};

// Fails if a node of cluster, the directory's file, runs on this machine from another directory. The addresses of a
// copied directory then lead to its original.
Status check_is_not_copy_of_running_cluster(const ClusterDirectory& directory, const ClusterConfig& cluster);

// Starts those of nodes that are not running, and waits until they answer and, if needs_sql is set, until SQL works.
Status start_nodes(const ClusterDirectory& directory, const ClusterConfig& cluster, std::vector<NodeConfig> nodes,
                   bool needs_sql);

}  // namespace sidedb
