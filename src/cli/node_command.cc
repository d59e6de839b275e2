#include "cli/node_command.h"

#include <absl/strings/str_split.h>

#include "cli/cluster_directory.h"
#include "cli/local_cluster_layout.h"
#include "cli/node_process.h"
#include "cluster_admin/membership_editor.h"
#include "cluster_admin/node_calls.h"
#include "common/diagnostics.h"
#include "runtime/file_system.h"
#include "runtime/node.h"

namespace sidedb {
namespace {

constexpr Duration kDrainPollInterval = 200ms;

struct NodeArguments {
  ClusterDirectory directory;  // empty unless the command also manages the node's process
  std::string cluster_path;
  NodeName name;
  std::string role;
  std::string host;
  uint16_t port = 0;
  std::string data_directory;
  std::string zone;
  std::vector<std::string> import_directories;
  std::vector<std::string> setting_overrides;
  bool returns_at_once = false;
  bool interrupts_work = false;

  bool is_local() const { return !directory.path.empty(); }
  std::string get_cluster_path() const { return is_local() ? directory.get_cluster_path() : cluster_path; }
};

using NodeAction = Status (*)(const ClusterConfig&, MembershipEditor&, const NodeArguments&);

Result<NodeConfig> apply_node_options(NodeConfig node, const NodeArguments& arguments) {
  if (!arguments.zone.empty()) node.zone = arguments.zone;
  if (!arguments.data_directory.empty()) node.data_directory = arguments.data_directory;
  if (!arguments.import_directories.empty()) node.import_directories = arguments.import_directories;
  const std::filesystem::path base_directory = std::filesystem::absolute(arguments.get_cluster_path()).parent_path();
  node.data_directory = (base_directory / node.data_directory).lexically_normal();
  for (std::string& directory : node.import_directories) directory = (base_directory / directory).lexically_normal();
  for (const std::string& setting_override : arguments.setting_overrides) {
    const std::pair<std::string_view, std::string_view> assignment = absl::StrSplit(setting_override, '=');
    SIDEDB_TRY(assign_setting_from_text(node.settings, assignment.first, assignment.second));
  }
  return node;
}

// Settings and import directories default to those of another node of the role.
Result<NodeConfig> define_new_node(const ClusterConfig& cluster, const NodeArguments& arguments) {
  const Role role = *parse_role(arguments.role);
  NodeConfig node{.role = role};
  if (arguments.is_local()) {
    if (!arguments.host.empty()) return make_error(ErrorCode::kInvalidParameterValue, "--host requires --cluster");
    SIDEDB_ASSIGN(node, plan_local_node(cluster, role, arguments.name, arguments.port));
  } else if (arguments.name.empty() || arguments.host.empty() || arguments.port == 0 ||
             !arguments.data_directory.starts_with('/')) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "with --cluster, a new node needs NAME, --host, --port and an absolute --data-directory");
  } else {
    node = {arguments.name, role, arguments.host, arguments.port};
  }
  if (const std::vector<const NodeConfig*> peers =
          role == Role::kStandby ? cluster.list_primary_candidates() : cluster.list_nodes(role);
      !peers.empty()) {
    const uint64_t metrics_port = node.settings.metrics_port;
    node.settings = peers.front()->settings;
    node.settings.metrics_port = metrics_port;
    node.settings.first_core = node.settings.core_count = 0;
    node.import_directories = peers.front()->import_directories;
  }
  if (const NodeConfig* existing = cluster.find_node(node.name)) {
    SIDEDB_ASSIGN(const NodeConfig unchanged,
                  apply_node_options(*existing, {arguments.directory, arguments.cluster_path}));
    SIDEDB_ASSIGN(const NodeConfig changed, apply_node_options(*existing, arguments));
    if (existing->get_rpc_address() == node.get_rpc_address() &&
        format_cluster_config({{changed}}) != format_cluster_config({{unchanged}})) {
      return make_error(
          ErrorCode::kDuplicateObject,
          "{} exists with another zone, directory or setting; only its entry in the cluster file can change them",
          node.name);
    }
  }
  return apply_node_options(std::move(node), arguments);
}

Result<NodeConfig> define_node(const ClusterConfig& cluster, const NodeArguments& arguments) {
  if (!arguments.role.empty()) return define_new_node(cluster, arguments);
  if (const NodeConfig* existing = cluster.find_node(arguments.name)) return *existing;
  return make_error(ErrorCode::kInvalidParameterValue, "pass --role, or the NAME of a node that the cluster file has");
}

// The file of a local cluster lists the processes that `cluster up` starts and `cluster down` stops.
Status replace_file_entry(const ClusterDirectory& directory, const NodeName& name, std::optional<NodeConfig> node) {
  SIDEDB_ASSIGN(std::string text, format_cluster_file_without_node(directory.get_cluster_path(), name));
  if (node) {
    // Relative paths keep the directory relocatable.
    const std::string prefix = (std::filesystem::absolute(directory.path) / "").lexically_normal();
    const auto remove_prefix = [&](std::string& path) { path.erase(0, path.starts_with(prefix) ? prefix.size() : 0); };
    remove_prefix(node->data_directory);
    std::ranges::for_each(node->import_directories, remove_prefix);
    text += "\n" + format_cluster_config({{*node}});
  }
  return replace_file(get_system_file_system(), directory.get_cluster_path(), text);
}

Task<Status> wait_until_active(MembershipEditor& editor, NodeName name) {
  for (std::string printed_delay;; co_await sleep_for(kDrainPollInterval)) {
    SIDEDB_CO_ASSIGN(const std::string delay, co_await editor.activate_node(name));
    if (delay.empty()) co_return Ok{};
    if (std::exchange(printed_delay, delay) != delay) print_diagnostic("{} {}\n", name, delay);
  }
}

Status add_node(const ClusterConfig& cluster, MembershipEditor& editor, const NodeArguments& arguments) {
  SIDEDB_ASSIGN(const NodeConfig node, define_node(cluster, arguments));
  SIDEDB_TRY(run_synchronously(get_main_loop(), [&] { return editor.add_node(node); }));
  if (arguments.is_local()) {
    if (std::ranges::count(cluster.nodes, node.name, &NodeConfig::name) == 0) {
      SIDEDB_TRY(replace_file_entry(arguments.directory, node.name, node));
    }
    SIDEDB_TRY(start_nodes(arguments.directory, cluster, {node}, false));
  } else {
    print_output("unless it runs already, start it on {}: sidedb serve --cluster FILE --node {}\n", node.host,
                 node.name);
    std::fflush(stdout);
  }
  SIDEDB_TRY(run_synchronously(get_main_loop(), [&] { return wait_until_active(editor, node.name); }));
  print_output("{} is an active {} at {}\n", node.name, format_role(node.role), node.get_rpc_address());
  return Ok{};
}

Task<Status> wait_until_drained(const ClusterConfig& cluster, MembershipEditor& editor, NodeName name) {
  for (std::string printed_work;; co_await sleep_for(kDrainPollInterval)) {
    SIDEDB_CO_ASSIGN(const std::string work, co_await editor.describe_remaining_work(name));
    if (cluster.get_state(name) == MemberState::kActive) {
      co_return make_error(ErrorCode::kQueryCanceled, "\"sidedb node add\" has made {} active again", name);
    }
    if (work.empty()) co_return Ok{};
    if (std::exchange(printed_work, work) != work) print_diagnostic("{} {}\n", name, work);
  }
}

Status drain_node(const ClusterConfig& cluster, MembershipEditor& editor, const NodeArguments& arguments) {
  SIDEDB_TRY(run_synchronously(get_main_loop(), [&] { return editor.drain_node(arguments.name); }));
  if (!arguments.returns_at_once) {
    SIDEDB_TRY(run_synchronously(get_main_loop(), [&] { return wait_until_drained(cluster, editor, arguments.name); }));
  }
  print_output("{} is {}\n", arguments.name, arguments.returns_at_once ? "draining" : "drained");
  return Ok{};
}

Status remove_node(const ClusterConfig& cluster, MembershipEditor& editor, const NodeArguments& arguments) {
  SIDEDB_TRY(run_synchronously(get_main_loop(),
                               [&] { return editor.remove_node(arguments.name, arguments.interrupts_work); }));
  const NodeConfig& node = *cluster.find_node(arguments.name);
  if (arguments.is_local()) {
    SIDEDB_TRY(kill_node_processes(arguments.get_cluster_path(), cluster, node.name));
    SIDEDB_TRY(replace_file_entry(arguments.directory, node.name, std::nullopt));
  }
  if (node.role == Role::kLogNode && !arguments.is_local()) {
    print_output(
        "list the current log nodes in each cluster file: commands and new nodes find the log only through them\n");
  }
  if (const NodeConfig* other = find_node_sharing_directory(cluster, node)) {
    print_output("{} is removed; keep its data directory {}, which overlaps that of {}\n", node.name,
                 node.data_directory, other->name);
    return Ok{};
  }
  if (const std::optional<pid_t> process_id = arguments.is_local() ? find_node_process(node) : std::nullopt) {
    print_output(
        "{} is removed; keep its data directory {} while process {}, which has another cluster file, uses it\n",
        node.name, node.data_directory, *process_id);
    return Ok{};
  }
  print_output("{} is removed; its data directory {} on {} can be deleted\n", node.name, node.data_directory,
               node.host);
  return Ok{};
}

// The first change of the log's members records the standbys of the file that the primary has read at its start. Those
// that were added to the file since have been candidates too, and stay so.
Task<Status> add_omitted_standbys(const ClusterConfig& cluster, MembershipEditor& editor) {
  SIDEDB_CO_TRY(co_await editor.refresh_catalog());
  for (const NodeConfig* node : cluster.list_primary_candidates()) {
    if (cluster.get_state(node->name) != MemberState::kJoining) continue;
    if (!co_await call_node(*node, GetNodeStatus{})) continue;
    SIDEDB_CO_TRY(co_await editor.add_node(*node));
    SIDEDB_CO_TRY(co_await wait_until_active(editor, node->name));
  }
  co_return Ok{};
}

Status run_node_action(NodeAction action, const ClusterConfig& cluster, MembershipEditor& editor,
                       const NodeArguments& arguments) {
  SIDEDB_TRY(run_synchronously(get_main_loop(), [&] { return editor.refresh_catalog(); }));
  const bool had_configuration = cluster.members.get_configuration_number() > 0;
  SIDEDB_TRY(action(cluster, editor, arguments));
  if (had_configuration) return Ok{};
  return run_synchronously(get_main_loop(), [&] { return add_omitted_standbys(cluster, editor); });
}

CLI::App& add_node_subcommand(CLI::App& parent, const std::string& name, const std::string& description,
                              const std::shared_ptr<NodeArguments>& arguments, NodeAction action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  CLI::App* target = command.add_option_group("Cluster")->require_option(1);
  target->add_option("--cluster", arguments->cluster_path, "The cluster file; any older copy will do")
      ->type_name("FILE");
  target->add_option("--dir", arguments->directory.path, "A local cluster; its processes are started and stopped too")
      ->type_name("DIR");
  command.add_option("NAME", arguments->name, "The node's name")->required(action != add_node);
  set_command_action(command, [=]() -> Status {
    if (arguments->is_local() && action != drain_node) SIDEDB_TRY(lock_cluster_directory(arguments->directory.path));
    // Static because coroutines on the main loop may refer to them until the process exits.
    static const Result<ClusterConfig> cluster = open_cluster(arguments->get_cluster_path());
    SIDEDB_TRY(cluster);
    // The addresses of a stopped copy lead to its original.
    if (arguments->is_local() && std::ranges::none_of(cluster->nodes, is_node_listening)) {
      return make_error(ErrorCode::kUnavailable, "no node of {} is running", arguments->directory.path);
    }
    if (arguments->is_local()) SIDEDB_TRY(check_is_not_copy_of_running_cluster(arguments->directory, *cluster));
    static const auto editor = run_synchronously(get_main_loop(), []() -> Task<std::unique_ptr<MembershipEditor>> {
      co_return std::make_unique<MembershipEditor>(*cluster);
    });
    return run_node_action(action, *cluster, *editor, *arguments);
  });
  return command;
}

}  // namespace

void add_node_command(CLI::App& application) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& node = *application.add_subcommand("node", "Add, drain or remove a node");
  node.require_subcommand(1);

  CLI::App& add = add_node_subcommand(node, "add", "Add a node, or make a draining one active", arguments, add_node);
  CLI::Option* role = add.add_option("--role", arguments->role, "The role of a node that the cluster file lacks")
                          ->check(CLI::IsMember({"page_server", "loader", "scan_worker", "log_node", "standby",
                                                 "gateway", "controller"}));
  add.add_option("--host", arguments->host, "The address on which it listens (with --cluster)")->needs(role);
  add.add_option("--port", arguments->port, "The first of its three ports")
      ->check(CLI::Range(1, 65'536 - NodeConfig::kPortsPerNode))
      ->needs(role);
  add.add_option("--data-directory", arguments->data_directory, "Its data directory")->type_name("DIR")->needs(role);
  add.add_option("--zone", arguments->zone, "A page server's zone")->needs(role);
  add.add_option("--import-directory", arguments->import_directories, "Where a loader may read files")
      ->type_name("DIR")
      ->allow_extra_args(false)
      ->needs(role);
  add.add_option("--set", arguments->setting_overrides, "Override a setting")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false)
      ->needs(role);

  add_node_subcommand(node, "drain", "Move a node's shards away, and wait for its running work", arguments, drain_node)
      .add_flag("--no-wait", arguments->returns_at_once, "Return once the drain has begun");
  add_node_subcommand(node, "remove", "Remove a drained node for good", arguments, remove_node)
      .add_flag("--force", arguments->interrupts_work, "Interrupt sessions and load tasks; replicas still refuse");
}

}  // namespace sidedb
