// Node processes on this machine. A running node holds a lock on node.lock in its data directory, so its process id is
// known even while it is stopped by a signal, and is never stale.
#pragma once

#include <sys/types.h>

#include <optional>

#include "common/cluster_config.h"

namespace sidedb {

// Creates the node's data directory and locks it until this process ends.
Status lock_data_directory(const NodeConfig& node);

// Shows other processes that this one, which has locked the node's data directory, listens on the node's ports.
Status mark_node_listening(const NodeConfig& node);
// If it is false, whatever answers on the node's ports uses another data directory.
bool is_node_listening(const NodeConfig& node);

// Waits until no other command edits the local cluster's file, and keeps them waiting until this process ends.
Status lock_cluster_directory(const std::string& path);

// Call it on an event loop.
Status check_ports_free(const std::string& host, size_t first_port, size_t port_count);

// The process that has locked the node's data directory, unless it serves another node.
std::optional<pid_t> find_node_process(const NodeConfig& node);
// The processes of `sidedb serve` with the cluster file at cluster_path, by node. Such a process has no lock while it
// starts or restarts, or after its data directory was deleted.
std::multimap<NodeName, pid_t> list_serve_processes(const std::string& cluster_path);
// The process of each of nodes that has one, with or without the lock.
std::map<NodeName, pid_t> find_node_processes(const std::string& cluster_path, const std::vector<NodeConfig>& nodes);

// Starts `sidedb serve` as a child process whose output is appended to log_path.
Result<pid_t> start_node_process(const std::string& cluster_path, const NodeConfig& node, const std::string& log_path);

// Kills the processes of the node called name, or of all nodes, and waits until they have released their files and
// ports. Nodes are crash-only, so this loses nothing that was acknowledged.
Status kill_node_processes(const std::string& cluster_path, const ClusterConfig& cluster,
                           const std::optional<NodeName>& name = std::nullopt);

}  // namespace sidedb
