#include "cli/cluster_directory.h"

#include <fmt/ranges.h>
#include <sys/wait.h>

#include <fstream>
#include <set>
#include <thread>

#include "cli/command.h"
#include "cli/node_process.h"
#include "cluster_admin/cluster_observer.h"
#include "log_client/cluster_identity.h"
#include "runtime/file_system.h"

namespace sidedb {
namespace {

constexpr Duration kMinimumPollPause = 20ms;
constexpr Duration kMaximumPollPause = 200ms;
constexpr Duration kStartTimeout = 120s;
constexpr Duration kTermRequestTimeout = 1s;
// A killed process releases its data directory's lock before its ports.
constexpr Duration kPortReleaseTimeout = 5s;
// On a busy disk, a killed process may wait seconds for its last writes.
constexpr Duration kProcessExitTimeout = 15s;

std::string read_last_line(const std::string& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

// Returns what the start still waits for, or nothing once nodes answer and, if needs_sql is set, SQL works.
std::string find_missing_service(const std::vector<NodeConfig>& nodes, const NodeStatuses& statuses, bool needs_sql) {
  for (const NodeConfig& node : nodes) {
    if (!statuses.at(node.name) || !is_node_listening(node)) return fmt::format("{} does not answer", node.name);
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

// As find_missing_service(). A node that follows the log's end and has kept running through an accepted loss of commits
// restarts within seconds of the next election, which closes its connections.
Task<std::string> find_restarting_node(const ClusterConfig& cluster, const std::vector<NodeConfig>& nodes) {
  LogNodeChannels state_channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  const Term skipped_term = co_await read_skipped_term(state_channels, kTermRequestTimeout);
  for (const NodeConfig& node : nodes) {
    if (!skipped_term || node.role == Role::kLogNode || node.role == Role::kPageServer) continue;
    RpcChannel channel(node.get_rpc_address());
    const Result<Term> first_term = co_await channel.call(GetFirstTerm{}, kTermRequestTimeout);
    if (!first_term || (*first_term && *first_term < skipped_term))
      co_return fmt::format("{} has not restarted after the accepted loss of commits", node.name);
  }
  co_return "";
}

// Returns an empty string once no node is about to restart. The statuses are read last, so they are of the new
// processes.
Task<std::string> find_missing_sql_service(const ClusterConfig& cluster, const std::vector<NodeConfig>& nodes) {
  std::string restarting_node = co_await find_restarting_node(cluster, nodes);
  if (!restarting_node.empty()) co_return restarting_node;
  const NodeStatuses statuses = co_await poll_node_statuses(nodes);
  co_return find_missing_service(nodes, statuses, /*needs_sql=*/true);
}

// The reasons of the nodes that cannot finish their recovery by themselves, one in each line.
std::string describe_blocked_nodes(const NodeStatuses& statuses) {
  std::vector<std::string> lines;
  for (const auto& [name, status] : statuses) {
    if (status && status->wait) lines.push_back(fmt::format("{} is blocked: {}", name, status->wait->reason));
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

Error make_address_in_use_error(const ClusterDirectory& directory, std::string message) {
  return {ErrorCode::kObjectInUse, std::move(message), "",
          fmt::format("If this is a copy of a running cluster, stop that one, or change the ports in {}.",
                      directory.get_cluster_path())};
}

// Those of nodes whose RPC port is in use although no process of directory serves them.
Task<std::vector<NodeConfig>> list_nodes_with_foreign_listener(const ClusterDirectory& directory,
                                                               std::vector<NodeConfig> nodes) {
  const std::multimap<NodeName, pid_t> processes = list_serve_processes(directory.get_cluster_path());
  std::erase_if(nodes, [&](const NodeConfig& node) {
    return processes.contains(node.name) || find_node_process(node) ||
           !check_ports_free(node.host, node.port, 1).has_error(ErrorCode::kUnavailable);
  });
  co_return nodes;
}

Task<Status> check_no_node_runs_elsewhere(const ClusterDirectory& directory, const ClusterConfig& cluster) {
  std::vector<NodeConfig> nodes = co_await list_nodes_with_foreign_listener(directory, cluster.nodes);
  const NodeStatuses statuses = co_await poll_node_statuses(nodes);
  // A listener that refuses the request belongs to another program or cluster. A silent one may be a paused node.
  std::erase_if(nodes, [&](const NodeConfig& node) {
    return !statuses.at(node.name) && !statuses.at(node.name).has_error(ErrorCode::kTimeout);
  });
  // A concurrent command may have started one of them from this directory.
  nodes = co_await list_nodes_with_foreign_listener(directory, std::move(nodes));
  // A killed process of this directory can no longer be identified, but keeps its ports until it has exited.
  const auto is_silent = [&](const NodeConfig& node) { return !statuses.at(node.name); };
  const TimePoint deadline = get_monotonic_time() + kProcessExitTimeout;
  while (!nodes.empty() && std::ranges::all_of(nodes, is_silent) && get_monotonic_time() < deadline) {
    co_await sleep_for(100ms);
    nodes = co_await list_nodes_with_foreign_listener(directory, std::move(nodes));
  }
  if (nodes.empty()) co_return Ok{};
  co_return make_address_in_use_error(directory,
                                      fmt::format("address {} of {} belongs to a process that does not run from {}",
                                                  nodes.front().get_rpc_address(), nodes.front().name, directory.path));
}

// Fails if a process has a port of one of nodes, or serves one of them without the lock of its data directory.
Task<Status> check_nodes_can_start(const ClusterDirectory& directory, const std::vector<NodeConfig>& nodes) {
  const std::multimap<NodeName, pid_t> processes = list_serve_processes(directory.get_cluster_path());
  for (const NodeConfig& node : nodes) {
    if (const auto process = processes.find(node.name); process != processes.end()) {
      co_return make_error(ErrorCode::kObjectInUse,
                           "{} runs as process {}, but not in {}, which may have been deleted or replaced; stop that "
                           "process first",
                           node.name, process->second, node.data_directory);
    }
    const Status status = check_ports_free(node.host, node.port, NodeConfig::kPortsPerNode);
    if (!status.has_error(ErrorCode::kUnavailable)) continue;  // the node itself reports any other error
    co_return make_address_in_use_error(directory,
                                        fmt::format("cannot start {}: {}", node.name, status.get_error().message));
  }
  co_return Ok{};
}

}  // namespace

Status check_is_not_copy_of_running_cluster(const ClusterDirectory& directory, const ClusterConfig& cluster) {
  return run_synchronously(get_main_loop(), [&] { return check_no_node_runs_elsewhere(directory, cluster); });
}

Status start_nodes(const ClusterDirectory& directory, const ClusterConfig& cluster, std::vector<NodeConfig> nodes,
                   bool needs_sql) {
  SIDEDB_TRY(check_is_not_copy_of_running_cluster(directory, cluster));
  SIDEDB_TRY(get_system_file_system().create_directories(directory.path + "/logs"));
  std::map<pid_t, NodeName> children;
  std::set<NodeName> started_names;
  const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  Duration pause = kMinimumPollPause;
  for (auto unblocked_time = std::chrono::steady_clock::now();; std::this_thread::sleep_for(pause)) {
    // In every round, because a node that was killed just before holds its lock until it has exited.
    std::vector<NodeConfig> stopped_nodes;
    std::ranges::copy_if(nodes, std::back_inserter(stopped_nodes), [&](const NodeConfig& node) {
      return !started_names.contains(node.name) && !find_node_process(node);
    });
    if (!stopped_nodes.empty()) {
      // None starts unless all can: a node of a copied cluster would join the original.
      Status status =
          run_synchronously(get_main_loop(), [&] { return check_nodes_can_start(directory, stopped_nodes); });
      if (!status && std::chrono::steady_clock::now() > unblocked_time + kPortReleaseTimeout) return status;
      if (!status) continue;
    }
    for (const NodeConfig& node : stopped_nodes) {
      SIDEDB_ASSIGN(const pid_t child,
                    start_node_process(directory.get_cluster_path(), node, directory.get_log_path(node.name)));
      children.emplace(child, node.name);
      started_names.insert(node.name);
    }

    const auto poll_time = std::chrono::steady_clock::now();
    const NodeStatuses statuses = run_synchronously(get_main_loop(), [&] { return poll_node_statuses(nodes); });
    unblocked_time = std::chrono::steady_clock::now();
    // A page server with thousands of replicas takes milliseconds for a status, in which it does not recover.
    pause = std::clamp<Duration>(8 * (unblocked_time - poll_time), kMinimumPollPause, kMaximumPollPause);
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
    std::string missing_service = find_missing_service(nodes, statuses, needs_sql);
    if (missing_service.empty() && needs_sql)
      missing_service = run_synchronously(get_main_loop(), [&] { return find_missing_sql_service(cluster, nodes); });
    if (missing_service.empty()) return Ok{};
    if (std::chrono::steady_clock::now() > deadline) {
      Error error =
          make_error(ErrorCode::kTimeout, "after {} s, {}; the nodes keep running, and their logs are in {}/logs",
                     kStartTimeout / 1s, missing_service, directory.path);
      error.detail = describe_blocked_nodes(statuses);
      return error;
    }
  }
}

}  // namespace sidedb
