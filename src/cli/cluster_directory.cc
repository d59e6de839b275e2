#include "cli/cluster_directory.h"

#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "cli/command.h"
#include "cli/node_process.h"
#include "cluster_admin/cluster_observer.h"
#include "runtime/file_system.h"

namespace sidedb {
namespace {

constexpr Duration kStartTimeout = 120s;

std::string read_last_line(const std::string& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

// Returns what the start still waits for, or nothing once nodes answer and, if needs_sql is set, SQL works.
std::string find_missing_service(const std::vector<NodeConfig>& nodes, const NodeStatuses& statuses, bool needs_sql) {
  for (const NodeConfig& node : nodes) {
    if (!statuses.at(node.name)) return fmt::format("{} does not answer", node.name);
  }
  if (!needs_sql) return "";
  const ClusterConfig cluster{nodes};
  const auto has_node = [&](const std::vector<const NodeConfig*>& candidates, bool NodeStatus::* flag, bool value) {
    return std::ranges::any_of(candidates,
                               [&](const NodeConfig* node) { return (*statuses.at(node->name)).*flag == value; });
  };
  if (!has_node(cluster.list_primary_candidates(), &NodeStatus::is_active, true)) return "no primary is elected";
  for (const Role role : {Role::kPageServer, Role::kGateway, Role::kScanWorker}) {
    if (has_node(cluster.list_nodes(role), &NodeStatus::is_recovering, true)) {
      return fmt::format("a {} is recovering", format_role(role));
    }
  }
  return "";
}

}  // namespace

Status start_nodes(const ClusterDirectory& directory, std::vector<NodeConfig> nodes, bool needs_sql) {
  SIDEDB_TRY(get_system_file_system().create_directories(directory.path + "/logs"));
  std::map<pid_t, NodeName> children;
  for (const NodeConfig& node : nodes) {
    if (find_node_process(node)) continue;
    SIDEDB_ASSIGN(const pid_t child,
                  start_node_process(directory.get_cluster_path(), node, directory.get_log_path(node.name)));
    children.emplace(child, node.name);
  }

  const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  for (;; std::this_thread::sleep_for(20ms)) {
    const NodeStatuses statuses = run_synchronously(get_main_loop(), [&] { return poll_node_statuses(nodes); });
    int exit_status = 0;
    const pid_t child = waitpid(-1, &exit_status, WNOHANG);
    if (children.contains(child) && exit_status == 0) {
      // Only a removed node exits successfully.
      std::erase_if(nodes, [&](const NodeConfig& node) { return node.name == children[child]; });
    } else if (children.contains(child)) {
      const std::string log_path = directory.get_log_path(children[child]);
      return Error{ErrorCode::kObjectNotInPrerequisiteState,
                   fmt::format("{} exited while starting; its log is {}", children[child], log_path),
                   read_last_line(log_path)};
    }
    const std::string missing_service = find_missing_service(nodes, statuses, needs_sql);
    if (missing_service.empty()) return Ok{};
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout, "after {} s, {}; the nodes keep running, and their logs are in {}/logs",
                        kStartTimeout / 1s, missing_service, directory.path);
    }
  }
}

}  // namespace sidedb
