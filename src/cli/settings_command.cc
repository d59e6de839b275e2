#include "cli/settings_command.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "catalog/name_resolution.h"
#include "cli/local_cluster_layout.h"
#include "cluster_admin/node_calls.h"
#include "common/diagnostics.h"
#include "log_client/log_reader.h"
#include "protocol/primary_messages.h"
#include "runtime/failover_channel.h"
#include "runtime/running_settings.h"

namespace sidedb {
namespace {

constexpr Duration kSettingsTimeout = 10s;
constexpr std::string_view kReplicaCountName = "replica_count";

struct SettingArguments {
  std::string text;  // [ROLE.]NAME[=VALUE]
  std::string table_name;
  bool is_json = false;
};

// An empty text selects all settings.
Result<SettingKey> parse_setting_key(std::string_view text) {
  SettingKey key{std::string(text)};
  if (const size_t dot = text.find('.'); dot != std::string_view::npos) {
    const std::optional<Role> role = parse_role(text.substr(0, dot));
    if (!role) return make_error(ErrorCode::kInvalidParameterValue, "unknown role \"{}\"", text.substr(0, dot));
    key = {std::string(text.substr(dot + 1)), get_settings_role(*role)};
  }
  if (text.empty() || list_setting_values({}).contains(key.name)) return key;
  return make_error(ErrorCode::kInvalidParameterValue, "unknown setting \"{}\"; \"sidedb settings get\" lists them",
                    key.name);
}

class SettingsEditor {
 public:
  SettingsEditor(const ClusterConfig& cluster, SettingArguments arguments)
      : cluster_(cluster), arguments_(std::move(arguments)) {}

  Task<Status> print_settings() {
    SIDEDB_CO_ASSIGN(key_, parse_setting_key(arguments_.text));
    SIDEDB_CO_TRY(co_await read_catalog());
    if (!arguments_.table_name.empty()) {
      SIDEDB_CO_ASSIGN(const auto table, find_selected_table());
      print_replica_count(*table, catalog_->find_map(table->id)->replica_count);
      co_return Ok{};
    }
    const auto responses = co_await call_nodes(list_selected_nodes(), GetRunningSettings{});
    print_running_values(responses);
    co_return Ok{};
  }

  Task<Status> set_value() {
    const std::pair<std::string, std::string> assignment = absl::StrSplit(arguments_.text, absl::MaxSplits('=', 1));
    if (assignment.first.empty() || assignment.second.empty()) {
      co_return make_error(ErrorCode::kInvalidParameterValue, "expected [ROLE.]NAME=VALUE, not \"{}\"",
                           arguments_.text);
    }
    SIDEDB_CO_ASSIGN(key_, parse_setting_key(assignment.first));
    Settings settings;
    SIDEDB_CO_TRY(assign_setting_from_text(settings, key_.name, assignment.second));
    co_return co_await change_value(list_setting_values(settings).at(key_.name));
  }

  Task<Status> reset_value() {
    SIDEDB_CO_ASSIGN(key_, parse_setting_key(arguments_.text));
    co_return co_await change_value(std::nullopt);
  }

 private:
  using NodeResponses = std::map<NodeName, Result<SettingNumbers>>;

  Task<Status> read_catalog() {
    SIDEDB_CO_ASSIGN(const Lsn lsn, co_await log_reader_->read_latest_lsn(kSettingsTimeout));
    SIDEDB_CO_ASSIGN(catalog_, co_await log_reader_->read_catalog(lsn, kSettingsTimeout));
    co_return Ok{};
  }

  Task<Status> propose_change(CatalogChange change) {
    const ProposeChange request{.change = std::move(change)};
    SIDEDB_CO_TRY(co_await primary_.call(request, kSettingsTimeout, kSettingsTimeout));
    co_return co_await read_catalog();
  }

  std::vector<NodeConfig> list_selected_nodes() const {
    std::vector<NodeConfig> nodes;
    for (const NodeConfig* node : cluster_.list_nodes()) {
      if (!key_.role || key_.role == get_settings_role(node->role)) nodes.push_back(*node);
    }
    return nodes;
  }

  Result<std::shared_ptr<const Table>> find_selected_table() const {
    if (key_ != SettingKey{std::string(kReplicaCountName)}) {
      return make_error(ErrorCode::kInvalidParameterValue, "--table applies only to {}, without a role",
                        kReplicaCountName);
    }
    SIDEDB_ASSIGN(const QualifiedName name, parse_qualified_name(arguments_.table_name));
    return resolve_table(*catalog_, name);
  }

  Task<Status> change_value(std::optional<uint64_t> value) {
    if (!is_online_setting(key_.name)) {
      co_return Error{ErrorCode::kCannotChangeRuntimeParameter,
                      fmt::format("{} needs a restart, and was not changed", key_.name), "",
                      "Set it in the cluster file of each node, and restart the nodes one at a time."};
    }
    SIDEDB_CO_TRY(co_await read_catalog());
    const size_t server_count = cluster_.list_active_nodes(Role::kPageServer).size();
    if (key_.name == kReplicaCountName && value > server_count) {
      co_return make_error(ErrorCode::kInvalidParameterValue, "{} is {}, but the cluster has {} active page servers",
                           kReplicaCountName, *value, server_count);
    }
    if (!arguments_.table_name.empty()) {
      SIDEDB_CO_ASSIGN(const auto table, find_selected_table());
      SIDEDB_CO_TRY(co_await propose_change(ChangeReplicaCount{table->get_object_id(), static_cast<uint32_t>(*value)}));
      print_replica_count(*table, *value);
      co_return Ok{};
    }
    const OverrideSetting change{key_, value};
    SIDEDB_CO_TRY(co_await propose_change(change));
    co_return co_await wait_for_nodes();
  }

  // The file of a node, and so its value after a reset, may differ from this one.
  Task<Status> wait_for_nodes() {
    const std::vector<NodeConfig> nodes = list_selected_nodes();
    for (const TimePoint deadline = get_monotonic_time() + kSettingsTimeout;; co_await sleep_for(100ms)) {
      const NodeResponses responses = co_await call_nodes(nodes, GetRunningSettings{});
      const auto is_outdated = [&](const NodeConfig& node) {
        const Result<SettingNumbers>& values = responses.at(node.name);
        apply_setting_overrides(catalog_->settings, node.role, node.settings);
        return values && values->contains(key_.name) &&
               values->at(key_.name) != list_setting_values(node.settings).at(key_.name);
      };
      if (std::ranges::any_of(nodes, is_outdated) && get_monotonic_time() < deadline) continue;
      print_running_values(responses);
      if (key_.name == kReplicaCountName)
        print_diagnostic("It applies to new tables. Pass --table for an existing one.\n");
      co_return Ok{};
    }
  }

  void print_replica_count(const Table& table, uint64_t replica_count) const {
    const nlohmann::ordered_json description = {{"table", table.name}, {"replica_count", replica_count}};
    if (!arguments_.is_json) return print_output("{}: {} = {}\n", table.name, kReplicaCountName, replica_count);
    print_output("{}\n", description.dump());
  }

  // One line for each setting and value.
  void print_running_values(const NodeResponses& responses) const {
    std::map<std::pair<std::string, uint64_t>, std::vector<NodeName>> nodes_by_value;
    std::vector<NodeName> silent_nodes;
    for (const auto& [node, values] : responses) {
      if (!values) silent_nodes.push_back(node);
      for (const auto& [name, value] : values ? *values : SettingNumbers()) {
        if (key_.name.empty() || name == key_.name) nodes_by_value[{name, value}].push_back(node);
      }
    }
    nlohmann::ordered_json entries = nlohmann::ordered_json::array();
    for (const auto& [setting, nodes] : nodes_by_value) {
      const auto& [name, value] = setting;
      const bool needs_restart = !is_online_setting(name);
      entries.push_back({{"name", name}, {"value", value}, {"needs_restart", needs_restart}, {"nodes", nodes}});
      if (arguments_.is_json) continue;
      const bool is_uniform = !key_.role && nodes.size() == responses.size();
      print_output("{:<32} {:>14}  {:<8} {}\n", name, value, needs_restart ? "restart" : "online",
                   is_uniform ? "all nodes" : fmt::to_string(fmt::join(nodes, " ")));
    }
    if (arguments_.is_json) {
      print_output("{}\n", nlohmann::ordered_json{{"settings", entries}, {"silent_nodes", silent_nodes}}.dump());
    } else if (!silent_nodes.empty()) {
      print_output("No answer from: {}\n", fmt::join(silent_nodes, " "));
    }
  }

  const ClusterConfig& cluster_;
  const SettingArguments arguments_;
  const std::unique_ptr<LogReader> log_reader_ = LogReader::create(cluster_);
  FailoverChannel primary_{cluster_, Role::kPrimary};
  SettingKey key_;
  CatalogPointer catalog_;
};

}  // namespace

void add_settings_command(CLI::App& application) {
  CLI::App* settings =
      application.add_subcommand("settings", "Show and change the settings of running nodes")->require_subcommand(1);
  const auto arguments = std::make_shared<SettingArguments>();
  const auto add_action = [&](const char* name, const char* description, Task<Status> (SettingsEditor::*action)()) {
    CLI::App* command = settings->add_subcommand(name, description);
    command->add_flag("--json", arguments->is_json, "Print JSON");
    set_cluster_action(*command, [arguments, action](const ClusterConfig& cluster) {
      // The process exits without destructors, and the editor's requests may outlive the action.
      return run_synchronously(get_main_loop(), [&] { return (new SettingsEditor(cluster, *arguments)->*action)(); });
    });
    return command;
  };
  CLI::App* get = add_action("get", "Show the values with which the nodes run", &SettingsEditor::print_settings);
  get->add_option("setting", arguments->text, "[ROLE.]NAME; the default is all");
  CLI::App* set = add_action("set", "Override the cluster file's value", &SettingsEditor::set_value);
  set->add_option("assignment", arguments->text, "[ROLE.]NAME=VALUE")->required();
  for (CLI::App* command : {get, set}) {
    command->add_option("--table", arguments->table_name, "For replica_count: an existing table, with its indexes");
  }
  add_action("reset", "Return to the cluster file's value", &SettingsEditor::reset_value)
      ->add_option("setting", arguments->text, "[ROLE.]NAME")
      ->required();
}

}  // namespace sidedb
