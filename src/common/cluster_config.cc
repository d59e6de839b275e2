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

#include "common/connection_url.h"
#include "common/setting_overrides.h"
#include "common/switch_settings.h"

namespace sidedb {
namespace {

// Indexed by Role.
constexpr std::array<std::string_view, 8> kRoleNames{"primary",    "standby", "log_node", "page_server",
                                                     "controller", "gateway", "loader",   "scan_worker"};
constexpr auto kSettingNames = boost::pfr::names_as_array<Settings>();
// A longer duration, as for "never", is reduced to these 31 years, so that its multiples fit 64 bits of nanoseconds.
constexpr int64_t kMaximumMilliseconds = 1'000'000'000'000;
constexpr int64_t kMaximumThreadCount = 4096;

Error make_config_error(const toml::node& node, std::string_view message) {
  return make_error(ErrorCode::kConfigFileError, "{}:{}: {}", *node.source().path, node.source().begin.line, message);
}

Status parse_settings(const toml::node& node, Settings& settings) {
  if (!node.is_table()) return make_config_error(node, "settings must be a table");
  for (const auto& [key, value] : *node.as_table()) {
    std::optional<int64_t> number = value.value_exact<int64_t>();
    if (value.is_boolean() && is_switch_setting(key.str())) number = value.ref<bool>() ? 1 : 0;
    const Status status = assign_setting(settings, key.str(), number.value_or(-1));
    if (!status) return make_config_error(value, status.get_error().message);
  }
  return Ok{};
}

// Returns false if key is unknown or value is invalid for it.
bool parse_node_field(std::string_view key, const toml::node& value, const std::filesystem::path& base_directory,
                      NodeConfig& config) {
  const std::string text = value.value_exact<std::string>().value_or("");
  const int64_t number = value.value_exact<int64_t>().value_or(0);
  if (key == "name" && !text.empty()) {
    config.name = text;
  } else if (key == "host" && !text.empty()) {
    config.host = text;
  } else if (key == "zone" && !text.empty()) {
    config.zone = text;
  } else if (const std::optional<Role> role = parse_role(text); key == "role" && role) {
    config.role = *role;
  } else if (key == "port" && number > 0 && number <= 65536 - NodeConfig::kPortsPerNode) {
    config.port = number;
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

Result<std::string> parse_credentials_directory(const toml::node& security,
                                                const std::filesystem::path& base_directory) {
  const std::string directory = security.at_path("credentials_directory").value_exact<std::string>().value_or("");
  if (directory.empty() || security.as_table()->size() != 1) {
    return make_config_error(security, "[security] must have credentials_directory, and no other key");
  }
  return (base_directory / directory / "").lexically_normal().parent_path().string();
}

Result<ClusterConfig> parse_cluster(const toml::table& document, const std::filesystem::path& base_directory) {
  ClusterConfig cluster;
  Settings defaults;
  for (const auto& [key, value] : document) {
    if (key == "settings") {
      SIDEDB_TRY(parse_settings(value, defaults));
    } else if (key == "security") {
      SIDEDB_ASSIGN(cluster.credentials_directory, parse_credentials_directory(value, base_directory));
    } else if (key != "node" || !value.is_array_of_tables()) {
      return make_config_error(value,
                               fmt::format("expected [settings], [security] or [[node]], found \"{}\"", key.str()));
    }
  }
  if (!document.contains("node")) return make_config_error(document, "the file has no [[node]]");

  std::set<std::pair<std::string, std::string>> directories;
  for (const toml::node& node : *document["node"].as_array()) {
    SIDEDB_ASSIGN(NodeConfig config, parse_node(*node.as_table(), base_directory, defaults));
    if (cluster.find_node(config.name) || !directories.emplace(config.host, config.data_directory).second) {
      return make_config_error(node, fmt::format("{} repeats another node's name or data_directory", config.name));
    }
    cluster.nodes.push_back(std::move(config));
  }
  for (const Role role : {Role::kPrimary, Role::kLogNode, Role::kPageServer}) {
    if ((role == Role::kPrimary ? cluster.list_primary_candidates() : cluster.list_nodes(role)).empty()) {
      return make_config_error(document, fmt::format("the cluster has no node with role \"{}\"", format_role(role)));
    }
  }
  return cluster;
}

Result<toml::table> parse_cluster_file(const std::string& path) {
  try {
    return toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kConfigFileError, "{}:{}: {}", path, error.source().begin.line, error.description());
  }
}

std::map<std::string, uint64_t> list_changed_settings(const Settings& settings) {
  const SettingNumbers defaults = list_setting_values({});
  std::map<std::string, uint64_t> changed_settings;
  boost::pfr::for_each_field(settings, [&](uint64_t value, size_t index) {
    if (value != defaults.find(kSettingNames[index])->second) changed_settings.emplace(kSettingNames[index], value);
  });
  return changed_settings;
}

NodeConfig make_node_config(const Member& member) {
  NodeConfig node{member.name, member.role, member.host, member.port, member.data_directory, member.import_directories};
  node.zone = member.zone;
  // A setting that this release does not have is ignored.
  for (const auto& [name, value] : member.settings) {
    std::ignore = assign_setting(node.settings, name, static_cast<int64_t>(value));
  }
  return node;
}

void assign_member(MemberRegistry::Entry& entry, const std::shared_ptr<const Member>& member) {
  entry.member = member;
  const std::shared_ptr<const NodeConfig> previous = entry.config;
  if (previous &&
      std::tie(previous->role, previous->host, previous->port) == std::tie(member->role, member->host, member->port))
    return;
  // After an accepted loss of commits, a name can denote another node. Pointers to the previous one stay valid.
  const auto configs =
      std::make_shared<std::pair<NodeConfig, std::shared_ptr<const NodeConfig>>>(make_node_config(*member), previous);
  entry.config = {configs, &configs->first};
}

// For a member whose addition was in commits that an operator has given up. It belongs to no configuration.
void mark_member_as_lost(MemberRegistry::Entry& entry) {
  const auto member = std::make_shared<Member>(*entry.member);
  member->state = MemberState::kRemoved;
  member->configuration_number = 0;
  entry.member = member;
}

MemberState get_member_state(const MemberRegistry::Entries& entries, std::string_view name) {
  const auto entry = entries.find(name);
  return entry == entries.end() ? MemberState::kActive : entry->second.member->state;
}

}  // namespace

std::string_view format_role(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

std::optional<Role> parse_role(std::string_view name) {
  const size_t index = std::ranges::find(kRoleNames, name) - kRoleNames.begin();
  return index == kRoleNames.size() ? std::nullopt : std::optional(static_cast<Role>(index));
}

Member make_member(const NodeConfig& node) {
  return {node.name,
          MemberState::kActive,
          node.role,
          node.host,
          node.port,
          node.zone,
          node.data_directory,
          node.import_directories,
          list_changed_settings(node.settings)};
}

Status assign_setting(Settings& settings, std::string_view name, int64_t value) {
  // In release 0.1.0, a grace period above the default was the way to wait for all peers.
  if (name == "log_recovery_grace_ms" && value >= 0) {
    if (value > 3000) settings.log_disks_can_roll_back = 1;
    return Ok{};
  }
  const size_t setting_index = std::ranges::find(kSettingNames, name) - kSettingNames.begin();
  if (setting_index == kSettingNames.size()) {
    return make_error(ErrorCode::kConfigFileError, "unknown setting \"{}\"; the settings are {}", name,
                      fmt::join(kSettingNames, ", "));
  }
  bool accepts_zero = name == "slow_transaction_ms" || name == "chunk_cache_bytes" || name == "load_revert_seconds";
  const Settings defaults;
  boost::pfr::for_each_field(defaults, [&](uint64_t default_value, size_t index) {
    if (index == setting_index && default_value == 0) accepts_zero = true;
  });
  if (value < (accepts_zero ? 0 : 1)) {
    return make_error(ErrorCode::kConfigFileError, "setting {} must be {}a positive integer", name,
                      accepts_zero ? "0 or " : "");
  }
  if (name == "metrics_port" && value > UINT16_MAX) {
    return make_error(ErrorCode::kConfigFileError, "setting metrics_port must be at most {}, not {}", UINT16_MAX,
                      value);
  }
  if (name == "thread_count" && value > kMaximumThreadCount) {
    return make_error(ErrorCode::kConfigFileError, "setting thread_count must be at most {}, not {}",
                      kMaximumThreadCount, value);
  }
  if (name.ends_with("_ms")) value = std::min(value, kMaximumMilliseconds);
  boost::pfr::for_each_field(settings, [&](auto& field, size_t index) {
    if (index == setting_index) field = static_cast<uint64_t>(value);
  });
  return Ok{};
}

MemberRegistry& MemberRegistry::operator=(const MemberRegistry& other) {
  if (this == &other) return *this;
  const std::scoped_lock lock(mutex_, other.mutex_);
  entries_ = other.entries_;
  version_ = other.get_version();
  configuration_number_ = other.get_configuration_number();
  return *this;
}

void MemberRegistry::update_members(const Members& members) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Entries> entries;
  Lsn version = get_version();
  for (const auto& [name, member] : members) {
    if (member->version <= get_version()) continue;
    if (!entries) entries = std::make_shared<Entries>(*entries_);
    if (!is_quorum_role(member->role)) assign_member((*entries)[name], member);
    version = std::max(version, member->version);
  }
  if (entries) entries_ = std::move(entries);
  version_ = version;
}

void MemberRegistry::update_quorum_members(const Members& members) {
  const uint64_t number = sidedb::get_configuration_number(members);
  if (number <= configuration_number_) return;
  const std::scoped_lock lock(mutex_);
  if (number <= configuration_number_) return;
  const auto entries = std::make_shared<Entries>(*entries_);
  for (auto& [name, entry] : *entries) {
    if (is_quorum_role(entry.member->role) && !members.contains(name)) mark_member_as_lost(entry);
  }
  for (const auto& [name, member] : members) {
    if (is_quorum_role(member->role)) assign_member((*entries)[member->name], member);
  }
  entries_ = entries;
  configuration_number_ = number;
}

Members MemberRegistry::list_quorum_members() const {
  Members members;
  for (const auto entries = get_entries(); const auto& [name, entry] : *entries) {
    if (entry.member->configuration_number > 0) members.emplace(name, entry.member);
  }
  return members;
}

std::shared_ptr<const MemberRegistry::Entries> MemberRegistry::get_entries() const {
  const std::scoped_lock lock(mutex_);
  return entries_;
}

MemberState ClusterConfig::get_state(std::string_view name) const {
  const bool has_logged_configuration = members.get_configuration_number() > 0;
  const auto entries = members.get_entries();
  if (has_logged_configuration && !entries->contains(name)) {
    if (const NodeConfig* node = find_node(name); node && is_quorum_role(node->role)) return MemberState::kJoining;
  }
  return get_member_state(*entries, name);
}

const NodeConfig* ClusterConfig::find_node(std::string_view name) const {
  if (const auto node = std::ranges::find(nodes, name, &NodeConfig::name); node != nodes.end()) return &*node;
  const auto entries = members.get_entries();
  const auto entry = entries->find(name);
  return entry == entries->end() ? nullptr : entry->second.config.get();
}

Result<const NodeConfig*> ClusterConfig::get_node(std::string_view name) const {
  if (const NodeConfig* node = find_node(name)) return node;
  return make_error(ErrorCode::kUndefinedObject, "the cluster has no node \"{}\"", name);
}

std::vector<const NodeConfig*> ClusterConfig::list_nodes(std::optional<Role> role) const {
  const auto entries = members.get_entries();
  std::vector<const NodeConfig*> matches;
  const auto add_if_matching = [&](const NodeConfig& node) {
    if (role.value_or(node.role) != node.role || get_member_state(*entries, node.name) == MemberState::kRemoved) return;
    matches.push_back(&node);
  };
  std::set<std::string_view> members_in_file;
  for (const NodeConfig& node : nodes) {
    add_if_matching(node);
    if (entries->contains(node.name)) members_in_file.insert(node.name);
  }
  for (const auto& [name, entry] : *entries) {
    if (!members_in_file.contains(name)) add_if_matching(*entry.config);
  }
  if (role == Role::kLogNode) std::ranges::sort(matches, {}, &NodeConfig::name);
  return matches;
}

std::vector<const NodeConfig*> ClusterConfig::list_active_nodes(Role role) const {
  std::vector<const NodeConfig*> matches = list_nodes(role);
  std::erase_if(matches, [&](const NodeConfig* node) { return get_state(node->name) != MemberState::kActive; });
  return matches;
}

std::vector<const NodeConfig*> ClusterConfig::list_primary_candidates() const {
  std::vector<const NodeConfig*> candidates = list_nodes(Role::kPrimary);
  std::ranges::copy(list_nodes(Role::kStandby), std::back_inserter(candidates));
  return candidates;
}

std::string ClusterConfig::format_primary_url() const { return format_connection_url(*this, SqlEndpoint::kPrimary); }

std::string ClusterConfig::format_stable_primary_url() const {
  return format_connection_url(*this, SqlEndpoint::kStablePrimary);
}

std::string ClusterConfig::format_scan_url() const { return format_connection_url(*this, SqlEndpoint::kScan); }

Result<ClusterConfig> read_cluster_config(const std::string& path) {
  SIDEDB_ASSIGN(const toml::table document, parse_cluster_file(path));
  return parse_cluster(document, std::filesystem::absolute(path).parent_path());
}

Result<std::string> format_cluster_file_without_node(const std::string& path, std::string_view name) {
  SIDEDB_ASSIGN(toml::table document, parse_cluster_file(path));
  if (toml::array* nodes = document["node"].as_array()) {
    const auto has_name = [&](const toml::node& node) {
      return node.at_path("name").value<std::string_view>() == name;
    };
    if (const auto node = std::ranges::find_if(*nodes, has_name); node != nodes->end()) nodes->erase(node);
  }
  return (std::ostringstream() << document << '\n').str();
}

std::string format_cluster_config(const ClusterConfig& config) {
  toml::array nodes;
  for (const NodeConfig& node : config.nodes) {
    toml::table table{{"name", node.name},
                      {"role", format_role(node.role)},
                      {"host", node.host},
                      {"port", node.port},
                      {"data_directory", node.data_directory}};
    if (!node.zone.empty()) table.insert("zone", node.zone);
    toml::array import_directories;
    for (const std::string& directory : node.import_directories) import_directories.push_back(directory);
    if (!import_directories.empty()) table.insert("import_directories", std::move(import_directories));
    toml::table settings;
    for (const auto& [name, value] : list_changed_settings(node.settings)) {
      settings.insert(name, static_cast<int64_t>(value));
    }
    settings.is_inline(true);
    if (!settings.empty()) table.insert("settings", std::move(settings));
    nodes.push_back(std::move(table));
  }
  toml::table document;
  if (!nodes.empty()) document.insert("node", std::move(nodes));
  if (!config.credentials_directory.empty()) {
    document.insert("security", toml::table{{"credentials_directory", config.credentials_directory}});
  }
  return (std::ostringstream() << document << '\n').str();
}

}  // namespace sidedb
