#include "common/cluster_config.h"

#include <fmt/ranges.h>

#include <toml++/toml.h>
#include <algorithm>
#include <array>
#include <boost/pfr/core.hpp>
#include <boost/pfr/core_name.hpp>
#include <filesystem>
#include <set>
#include <sstream>

namespace sidedb {
namespace {

// Indexed by Role.
constexpr std::array<std::string_view, 8> kRoleNames{"primary",    "standby", "log_node", "page_server",
                                                     "controller", "gateway", "loader",   "scan_worker"};
constexpr auto kSettingNames = boost::pfr::names_as_array<Settings>();

Error make_config_error(const toml::node& node, std::string_view message) {
  return make_error(ErrorCode::kConfigFileError, "{}:{}: {}", *node.source().path, node.source().begin.line, message);
}

Status parse_settings(const toml::node& node, Settings& settings) {
  if (!node.is_table()) return make_config_error(node, "settings must be a table");
  for (const auto& [key, value] : *node.as_table()) {
    const Status status = assign_setting(settings, key.str(), value.value_exact<int64_t>().value_or(0));
    if (!status) return make_config_error(value, status.get_error().message);
  }
  return Ok{};
}

// Returns false if key is unknown or value is invalid for it.
bool parse_node_field(std::string_view key, const toml::node& value, const std::filesystem::path& base_directory,
                      NodeConfig& config) {
  const std::string text = value.value_exact<std::string>().value_or("");
  if (key == "name" && !text.empty()) {
    config.name = text;
  } else if (key == "host" && !text.empty()) {
    config.host = text;
  } else if (key == "role" && std::ranges::count(kRoleNames, text) > 0) {
    config.role = static_cast<Role>(std::ranges::find(kRoleNames, text) - kRoleNames.begin());
  } else if (key == "port" && value.value_or(0) > 0 && value.value_or(0) <= 65536 - NodeConfig::kPortsPerNode) {
    config.port = value.value_or(0);
  } else if (key == "data_directory" && !text.empty()) {
    config.data_directory = (base_directory / text).lexically_normal();
  } else if (key == "import_directories" && value.is_array()) {
    for (const toml::node& directory : *value.as_array()) {
      if (!directory.is_string()) return false;
      config.import_directories.push_back((base_directory / directory.ref<std::string>()).lexically_normal());
    }
  } else {
    return false;
  }
  return true;
}

Result<NodeConfig> parse_node(const toml::table& table, const std::filesystem::path& base_directory,
                              const Settings& defaults) {
  for (const char* key : {"name", "role", "port", "data_directory"}) {
    if (!table.contains(key)) return make_config_error(table, fmt::format("the node has no {}", key));
  }
  NodeConfig config{.settings = defaults};
  for (const auto& [key, value] : table) {
    if (key == "settings") {
      SIDEDB_TRY(parse_settings(value, config.settings));
    } else if (!parse_node_field(key.str(), value, base_directory, config)) {
      return make_config_error(value, fmt::format("node key \"{}\" is unknown or has an invalid value", key.str()));
    }
  }
  return config;
}

Result<ClusterConfig> parse_cluster(const toml::table& document, const std::filesystem::path& base_directory) {
  Settings defaults;
  for (const auto& [key, value] : document) {
    if (key == "settings") {
      SIDEDB_TRY(parse_settings(value, defaults));
    } else if (key != "node" || !value.is_array_of_tables()) {
      return make_config_error(value, fmt::format("expected [settings] or [[node]], found \"{}\"", key.str()));
    }
  }
  if (!document.contains("node")) return make_config_error(document, "the file has no [[node]]");

  ClusterConfig cluster;
  std::set<std::pair<std::string, std::string>> directories;
  for (const toml::node& node : *document["node"].as_array()) {
    SIDEDB_ASSIGN(NodeConfig config, parse_node(*node.as_table(), base_directory, defaults));
    if (cluster.find_node(config.name) || !directories.emplace(config.host, config.data_directory).second) {
      return make_config_error(node, fmt::format("{} repeats another node's name or data_directory", config.name));
    }
    cluster.nodes.push_back(std::move(config));
  }
  for (const Role role : {Role::kPrimary, Role::kLogNode, Role::kPageServer}) {
    if (cluster.list_nodes(role).empty()) {
      return make_config_error(document, fmt::format("the cluster has no node with role \"{}\"", format_role(role)));
    }
  }
  return cluster;
}

std::string format_url(const std::vector<const NodeConfig*>& nodes, std::string_view query) {
  std::vector<Address> addresses;
  addresses.reserve(nodes.size());
  for (const NodeConfig* node : nodes) addresses.push_back(node->get_sql_address());
  return fmt::format("postgresql://sidedb@{}/sidedb{}", fmt::join(addresses, ","), query);
}

}  // namespace

std::string_view format_role(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Status assign_setting(Settings& settings, std::string_view name, int64_t value) {
  const size_t setting_index = std::ranges::find(kSettingNames, name) - kSettingNames.begin();
  if (setting_index == kSettingNames.size()) {
    return make_error(ErrorCode::kConfigFileError, "unknown setting \"{}\"; the settings are {}", name,
                      fmt::join(kSettingNames, ", "));
  }
  bool is_valid = false;
  const Settings defaults;
  boost::pfr::for_each_field(defaults, [&](uint64_t default_value, size_t index) {
    if (index == setting_index) is_valid = value > 0 || (value == 0 && default_value == 0);
  });
  if (!is_valid) return make_error(ErrorCode::kConfigFileError, "setting {} must be a positive integer", name);
  boost::pfr::for_each_field(settings, [&](uint64_t& field, size_t index) {
    if (index == setting_index) field = value;
  });
  return Ok{};
}

const NodeConfig* ClusterConfig::find_node(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &NodeConfig::name);
  return node == nodes.end() ? nullptr : &*node;
}

Result<const NodeConfig*> ClusterConfig::get_node(std::string_view name) const {
  if (const NodeConfig* node = find_node(name)) return node;
  return make_error(ErrorCode::kUndefinedObject, "the cluster file has no node \"{}\"", name);
}

std::vector<const NodeConfig*> ClusterConfig::list_nodes(Role role) const {
  std::vector<const NodeConfig*> matches;
  for (const NodeConfig& node : nodes) {
    if (node.role == role) matches.push_back(&node);
  }
  return matches;
}

std::vector<const NodeConfig*> ClusterConfig::list_primary_candidates() const {
  std::vector<const NodeConfig*> candidates = list_nodes(Role::kPrimary);
  std::ranges::copy(list_nodes(Role::kStandby), std::back_inserter(candidates));
  return candidates;
}

std::string ClusterConfig::format_primary_url() const {
  return format_url(list_primary_candidates(), "?target_session_attrs=read-write");
}

std::string ClusterConfig::format_stable_primary_url() const {
  const std::vector<const NodeConfig*> gateways = list_nodes(Role::kGateway);
  return gateways.empty() ? "" : fmt::format("postgresql://sidedb@{}/sidedb", gateways.front()->get_bulk_address());
}

std::string ClusterConfig::format_scan_url() const {
  const std::vector<const NodeConfig*> gateways = list_nodes(Role::kGateway);
  return format_url(gateways.empty() ? list_nodes(Role::kScanWorker) : gateways, "");
}

Result<ClusterConfig> read_cluster_config(const std::string& path) {
  try {
    return parse_cluster(toml::parse_file(path), std::filesystem::absolute(path).parent_path());
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kConfigFileError, "{}:{}: {}", path, error.source().begin.line, error.description());
  }
}

std::string format_cluster_config(const ClusterConfig& config) {
  const auto default_values = boost::pfr::structure_to_tuple(Settings());
  const auto defaults = std::apply([](auto... values) { return std::array{values...}; }, default_values);
  toml::array nodes;
  for (const NodeConfig& node : config.nodes) {
    toml::table table{{"name", node.name},
                      {"role", format_role(node.role)},
                      {"host", node.host},
                      {"port", node.port},
                      {"data_directory", node.data_directory}};
    toml::array import_directories;
    for (const std::string& directory : node.import_directories) import_directories.push_back(directory);
    if (!import_directories.empty()) table.insert("import_directories", std::move(import_directories));
    toml::table settings;
    boost::pfr::for_each_field(node.settings, [&](uint64_t value, size_t index) {
      if (value != defaults[index]) settings.insert(kSettingNames[index], static_cast<int64_t>(value));
    });
    settings.is_inline(true);
    if (!settings.empty()) table.insert("settings", std::move(settings));
    nodes.push_back(std::move(table));
  }
  std::ostringstream output;
  output << toml::table{{"node", std::move(nodes)}} << '\n';
  return output.str();
}

}  // namespace sidedb
