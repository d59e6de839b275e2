#include "cli/cluster_command.h"

#include <nlohmann/json.hpp>

#include "cli/cluster_directory.h"
#include "cli/credentials_command.h"
#include "cli/local_cluster_layout.h"
#include "cli/node_process.h"
#include "cluster_admin/upgrade_finalization.h"
#include "common/diagnostics.h"
#include "runtime/file_system.h"

namespace sidedb {
namespace {

Status create_cluster_directory(const ClusterDirectory& directory, const LocalClusterOptions& options) {
  SIDEDB_ASSIGN(ClusterConfig cluster, plan_local_cluster(options));
  FileSystem& file_system = get_system_file_system();
  SIDEDB_TRY(file_system.create_directories(directory.path + "/import"));
  cluster.credentials_directory = kDefaultCredentialsDirectory;
  const Status status =
      create_credentials(std::filesystem::absolute(directory.path) / kDefaultCredentialsDirectory, cluster);
  // An interrupted command, or the user, may have put them there.
  if (!status.has_error(ErrorCode::kDuplicateObject)) SIDEDB_TRY(status);
  return replace_file(file_system, directory.get_cluster_path(), format_cluster_config(cluster));
}

Status start_cluster(const ClusterDirectory& directory, const LocalClusterOptions& options, bool has_layout_options) {
  if (!std::filesystem::exists(directory.get_cluster_path())) {
    SIDEDB_TRY(create_cluster_directory(directory, options));
  } else if (has_layout_options) {
    print_diagnostic("warning: {} exists and decides the nodes, ports and settings; the other options have no effect\n",
                     directory.get_cluster_path());
  }
  SIDEDB_ASSIGN(const ClusterConfig cluster, open_cluster(directory.get_cluster_path()));
  if (cluster.credentials_directory.empty()) {
    print_diagnostic(
        "warning: this cluster has no credentials, so every local user has full access; stop it and run "
        "\"sidedb credentials create --cluster {}\"\n",
        directory.get_cluster_path());
  }
  SIDEDB_TRY(start_nodes(directory, cluster, cluster.nodes, true));
  print_output("{} nodes are up; the cluster file is {}\n  transactions: psql '{}'\n  scans:        psql '{}'\n",
               cluster.nodes.size(), directory.get_cluster_path(), cluster.format_primary_url(),
               cluster.format_scan_url());
  return Ok{};
}

Status start_single_node(const ClusterDirectory& directory, const NodeName& name) {
  SIDEDB_ASSIGN(const ClusterConfig cluster, open_cluster(directory.get_cluster_path()));
  SIDEDB_ASSIGN(const NodeConfig* node, cluster.get_node(name));
  return start_nodes(directory, cluster, {*node}, false);
}

Status stop_cluster(const ClusterDirectory& directory) {
  SIDEDB_ASSIGN(const ClusterConfig cluster, read_cluster_config(directory.get_cluster_path()));
  return kill_node_processes(directory.get_cluster_path(), cluster);
}

Status run_finalization(const ClusterConfig& cluster, bool prints_json) {
  SIDEDB_ASSIGN(const VersionChange change, run_synchronously(get_main_loop(), [&] {
                  static const std::unique_ptr<LogReader> log_reader = LogReader::create(cluster);
                  return finalize_upgrade(cluster, *log_reader);
                }));
  if (prints_json) {
    const nlohmann::ordered_json description = {{"cluster_version", change.version.value},
                                                {"previous_version", change.previous_version.value}};
    print_output("{}\n", description.dump());
  } else {
    print_output("the cluster version is {} {}\n", change.version == change.previous_version ? "already" : "now",
                 change.version);
  }
  return Ok{};
}

void add_layout_options(CLI::App& group, LocalClusterOptions& options) {
  group.option_defaults()->always_capture_default();
  group.add_option("--log-nodes", options.log_node_count, "Log nodes")->check(CLI::IsMember({1, 3, 5}));
  group.add_option("--page-servers", options.page_server_count, "Page servers")->check(CLI::Range(1, 1000));
  group.add_option("--loaders", options.loader_count, "Loaders")->check(CLI::Range(0, 2000));
  group.add_option("--scan-workers", options.scan_worker_count, "Scan workers")->check(CLI::Range(0, 2000));
  group.add_option("--standbys", options.standby_count, "Standbys of the primary")->check(CLI::Range(0, 8));
  group.add_option("--base-port", options.base_port, "The first port; each node uses three. 0 picks a free range");
  group.add_option("--set", options.setting_overrides, "Override a setting, for one role or for all")
      ->type_name("[ROLE.]NAME=VALUE");
}

}  // namespace

void add_cluster_command(CLI::App& application) {
  struct Arguments {
    ClusterDirectory directory;
    LocalClusterOptions layout;
    NodeName node;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* cluster = application.add_subcommand("cluster", "Run a cluster on this machine, or finalize an upgrade")
                          ->require_subcommand(1);
  const auto add_subcommand = [&](const std::string& name, const std::string& description) {
    CLI::App* command = cluster->add_subcommand(name, description);
    command->add_option("--dir", arguments->directory.path, "The cluster's directory")->type_name("DIR")->required();
    return command;
  };

  CLI::App* up = add_subcommand("up", "Create or restart the cluster, and wait until SQL works");
  CLI::App* layout = up->add_option_group("Layout of a new cluster");
  add_layout_options(*layout, arguments->layout);
  set_command_action(*up,
                     [=] { return start_cluster(arguments->directory, arguments->layout, layout->count_all() > 0); });

  set_command_action(*add_subcommand("down", "Stop every node; the data stays"),
                     [=] { return stop_cluster(arguments->directory); });

  CLI::App* start = add_subcommand("start", "Start one stopped or killed node");
  start->add_option("NODE", arguments->node, "The node's name")->required();
  set_command_action(*start, [=] { return start_single_node(arguments->directory, arguments->node); });

  CLI::App* finalize =
      cluster->add_subcommand("finalize-upgrade", "Use the formats of this release; there is then no way back");
  const CLI::Option* json = finalize->add_flag("--json", "Print one JSON object");
  set_cluster_action(*finalize,
                     [json](const ClusterConfig& config) { return run_finalization(config, json->count() > 0); });
}

}  // namespace sidedb
