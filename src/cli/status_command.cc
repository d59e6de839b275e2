#include "cli/status_command.h"

#include <fmt/ranges.h>

#include <boost/pfr/core.hpp>
#include <boost/pfr/core_name.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "archive/archiver_status.h"
#include "cli/node_process.h"
#include "cluster_admin/node_conditions.h"
#include "monitoring/metrics_server.h"
#include "runtime/bulk_messages.h"

namespace sidedb {
namespace {

using Json = nlohmann::ordered_json;

// The roles that are really held, which differ from the cluster file's after a failover.
Role get_current_role(const NodeConfig& node, const Result<NodeStatus>& status, const ClusterSummary& summary) {
  if (node.role != Role::kPrimary && node.role != Role::kStandby) return node.role;
  if (summary.primary.empty()) return status && status->is_active ? Role::kPrimary : node.role;
  return node.name == summary.primary ? Role::kPrimary : Role::kStandby;
}

// Empty without an active primary.
Json describe_bulk_classes(const ClusterSummary& summary) {
  Json classes = Json::array();
  for (const auto& [node, status] : summary.statuses) {
    if (node != summary.primary || !status || !status->is_active) continue;
    for (const std::string_view name : kBulkClassNames) {
      const auto get_thousandths = [&](std::string_view metric) {
        return status->get_metric(fmt::format("bulk_{}_{}", name, metric)) / 1e3;
      };
      classes.push_back({{"class", name},
                         {"demand_threads", get_thousandths("demand_millithreads")},
                         {"budget_threads", get_thousandths("budget_millithreads")},
                         {"disk_threads", get_thousandths("disk_demand_millithreads")},
                         {"queue_delay_ms", get_thousandths("queue_delay_us")}});
    }
  }
  return classes;
}

Json describe_replica_count(const NodeConfig& node, const ClusterSummary& summary) {
  if (node.role != Role::kPageServer || !summary.shard_count) return {};
  return summary.replica_counts.contains(node.name) ? summary.replica_counts.at(node.name) : 0;
}

uint64_t sum_metric(const ClusterSummary& summary, const std::string& metric) {
  uint64_t sum = 0;
  for (const auto& [node, status] : summary.statuses) sum += status ? status->get_metric(metric) : 0;
  return sum;
}

Json describe_wait(const Result<NodeStatus>& status) {
  if (!status || !status->wait) return {};
  return {{"reason", status->wait->reason}, {"waiting_for", status->wait->awaited_nodes}};
}

// The nodes without which others cannot finish their recovery.
std::set<NodeName> list_awaited_nodes(const ClusterSummary& summary) {
  std::set<NodeName> names;
  for (const auto& [node, status] : summary.statuses) {
    if (status && status->wait) names.insert(status->wait->awaited_nodes.begin(), status->wait->awaited_nodes.end());
  }
  return names;
}

// Empty if the cluster is healthy.
std::vector<std::string> list_problems(const ClusterSummary& summary, const NodeConditions& conditions) {
  std::vector<std::string> problems;
  const auto primary = summary.statuses.find(summary.primary);
  if (primary == summary.statuses.end() || !primary->second || !primary->second->is_active)
    problems.emplace_back("no primary is active");
  for (const auto& [name, status] : summary.statuses) {
    if (!status || status->is_recovering)
      problems.push_back(fmt::format("{} is {}", name, status ? "recovering" : "down"));
  }
  for (const auto& [name, condition] : conditions)
    problems.push_back(fmt::format("{} is {}: {}", name, condition.state, condition.reason));
  std::string backup_error = summary.backup_error;
  for (const auto& [name, status] : summary.statuses) {
    const Status lag = check_backup_lag(status ? status->get_metric(kBackupLagMetric) : 0);
    if (!lag && backup_error.empty()) backup_error = lag.get_error().message;
  }
  if (!backup_error.empty()) problems.push_back(fmt::format("the backup is failing: {}", backup_error));
  if (summary.under_replicated_shard_count > 0) {
    problems.push_back(fmt::format("shards with too few replicas: {}", summary.under_replicated_shard_count));
  }
  return problems;
}

Json describe_cluster(const ClusterConfig& cluster, const ClusterSummary& summary, const NodeConditions& conditions,
                      const std::map<NodeName, pid_t>& process_ids) {
  Json nodes = Json::array();
  for (const NodeConfig& node : summary.nodes) {
    const Result<NodeStatus>& status = summary.statuses.at(node.name);
    std::string_view state = "down";
    if (status) state = status->is_recovering ? "recovering" : "up";
    if (state == "up" && conditions.contains(node.name)) state = conditions.at(node.name).state;
    nodes.push_back({{"name", node.name},
                     {"role", format_role(get_current_role(node, status, summary))},
                     {"state", state},
                     {"blocked", describe_wait(status)},
                     {"draining", cluster.get_state(node.name) == MemberState::kDraining},
                     {"zone", node.zone.empty() ? Json() : Json(node.zone)},
                     {"replicas", describe_replica_count(node, summary)},
                     {"pid", process_ids.contains(node.name) ? Json(process_ids.at(node.name)) : Json()},
                     {"address", format_as(node.get_rpc_address())},
                     {"metrics_url", node.settings.metrics_port == 0 ? Json() : Json(format_metrics_url(node))},
                     {"data_directory", node.data_directory},
                     {"metrics", status ? Json(status->metrics) : Json::object()}});
  }
  return {{"primary_url", cluster.format_primary_url()},
          {"scan_url", cluster.format_scan_url()},
          {"stable_primary_url", cluster.format_stable_primary_url()},
          {"commit_lsn", summary.commit_lsn.value},
          {"log_bytes_appended", summary.end_lsn.value},
          {"compactions", sum_metric(summary, "compactions")},
          {"received_compactions", sum_metric(summary, "received_compactions")},
          {"pending_compactions", sum_metric(summary, "pending_compactions")},
          {"stored_bytes", summary.stored_bytes},
          {"staged_bytes", summary.staged_bytes},
          {"held_bytes", sum_metric(summary, "held_bytes")},
          {"shards", summary.shard_count ? Json(*summary.shard_count) : Json()},
          {"under_replicated_shards", summary.shard_count ? Json(summary.under_replicated_shard_count) : Json()},
          {"problems", list_problems(summary, conditions)},
          {"waiting_for", list_awaited_nodes(summary)},
          {"bulk_classes", describe_bulk_classes(summary)},
          {"nodes", std::move(nodes)}};
}

void add_process_usage(const ClusterSummary& summary, Json& nodes) {
  std::vector<NodeConfig> running_nodes = summary.nodes;
  std::erase_if(running_nodes, [&](const NodeConfig& node) { return !summary.statuses.at(node.name); });
  const auto usage = run_synchronously(get_main_loop(), [&] { return poll_process_usage(running_nodes); });
  for (Json& node : nodes) {
    const auto node_usage = usage.find(node["name"].get<std::string>());
    node["usage"] = Json::object();
    if (node_usage == usage.end()) continue;
    boost::pfr::for_each_field(node_usage->second, [&](uint64_t value, size_t index) {
      node["usage"][std::string(boost::pfr::names_as_array<ProcessUsage>()[index])] = value;
    });
  }
}

std::string format_value(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

void print_blocked_nodes(const Json& description) {
  bool has_blocked_log_node = false;
  for (const Json& node : description["nodes"]) {
    if (node["blocked"].is_null()) continue;
    const auto awaited_nodes = node["blocked"]["waiting_for"].get<std::vector<std::string>>();
    print_output("\n{} is waiting for {}: {}.\n", format_value(node["name"]),
                 awaited_nodes.empty() ? "an operator" : fmt::format("{}", fmt::join(awaited_nodes, ", ")),
                 format_value(node["blocked"]["reason"]));
    has_blocked_log_node = has_blocked_log_node || node["role"] == format_role(Role::kLogNode);
  }
  if (!has_blocked_log_node) return;
  print_output(
      "\nIf no majority of log nodes can recover, `sidedb log accept-data-loss` continues with the best log "
      "that is available. It may lose acknowledged commits.\n");
}

void print_table(const Json& description) {
  for (const auto& [name, value] : description.items()) {
    if (!value.is_array()) print_output("{:<25}{}\n", name, format_value(value));
  }
  constexpr std::string_view kClassFormat = "{:<16} {:>14} {:>14} {:>12} {:>14}\n";
  print_output("\n");
  print_output(kClassFormat, "BULK_CLASS", "DEMAND_THREADS", "BUDGET_THREADS", "DISK_THREADS", "QUEUE_DELAY_MS");
  for (const Json& row : description["bulk_classes"]) {
    print_output(kClassFormat, format_value(row["class"]), format_value(row["demand_threads"]),
                 format_value(row["budget_threads"]), format_value(row["disk_threads"]),
                 format_value(row["queue_delay_ms"]));
  }
  constexpr std::string_view kRowFormat = "{:<16} {:<12} {:<14} {:>8} {:>8}  {:<10} {}\n";
  print_output("\n");
  print_output(kRowFormat, "NAME", "ROLE", "STATE", "PID", "REPLICAS", "ZONE", "ADDRESS");
  for (const Json& node : description["nodes"]) {
    print_output(kRowFormat, format_value(node["name"]), format_value(node["role"]),
                 format_value(node["state"]) + (node["draining"].get<bool>() ? ",draining" : ""),
                 format_value(node["pid"]), format_value(node["replicas"]), format_value(node["zone"]),
                 format_value(node["address"]));
  }
  if (!description["problems"].empty()) print_output("\nProblems:\n");
  for (const Json& problem : description["problems"]) print_output("  {}\n", format_value(problem));
  print_blocked_nodes(description);
}

}  // namespace

void add_status_command(CLI::App& application) {
  CLI::App* command = application.add_subcommand("status", "Show the state of every node");
  const CLI::Option* json = command->add_flag("--json", "Print one JSON object, with each node's metrics");
  const CLI::Option* usage =
      command->add_flag("--usage", "Add each process's CPU, memory, disk and network totals")->needs("--json");
  const CLI::Option* check =
      command->add_flag("--check", "Exit with 1, and name the problems, unless the cluster is healthy");
  set_cluster_file_action(*command, [command, json, usage, check](const ClusterConfig& cluster) -> Status {
    const ClusterSummary summary = run_synchronously(get_main_loop(), [&] {
      static const std::unique_ptr<LogReader> log_reader = LogReader::create(cluster);
      return summarize_cluster(cluster, *log_reader);
    });
    const NodeConditions conditions = run_synchronously(get_main_loop(), [&] { return find_node_conditions(summary); });
    const auto cluster_path = command->get_option("--cluster")->as<std::string>();
    Json description = describe_cluster(cluster, summary, conditions, find_node_processes(cluster_path, summary.nodes));
    for (const std::string& problem : run_synchronously(get_main_loop(), [&] { return describe_full_disks(summary); }))
      description["problems"].push_back(problem);
    if (*usage) add_process_usage(summary, description["nodes"]);
    if (*json) {
      print_output("{}\n", description.dump(2, ' ', false, Json::error_handler_t::replace));
    } else if (!*check) {
      print_table(description);
    }
    const auto problems = description["problems"].get<std::vector<std::string>>();
    if (!*check || problems.empty()) return Ok{};
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the cluster is not healthy:\n  {}",
                      fmt::join(problems, "\n  "));
  });
}

}  // namespace sidedb
