#include "common/log_configuration.h"

namespace sidedb {

std::vector<size_t> LogConfiguration::list_member_indexes() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < states.size(); ++index) {
    if (!is_removed(index)) indexes.push_back(index);
  }
  return indexes;
}

std::optional<size_t> LogConfiguration::find_index(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &NodeConfig::name);
  return node == nodes.end() ? std::nullopt : std::optional<size_t>(node - nodes.begin());
}

bool LogConfiguration::has_indexes_of(const LogConfiguration& earlier) const {
  return std::ranges::mismatch(earlier.nodes, nodes).in1 == earlier.nodes.end();
}

LogConfiguration get_log_configuration(const ClusterConfig& cluster) {
  const Members members = cluster.members.list_quorum_members();
  LogConfiguration configuration{get_configuration_number(members)};
  if (configuration.number == 0) {
    for (const NodeConfig& node : cluster.nodes) {
      if (node.role == Role::kLogNode) configuration.nodes.push_back(&node);
    }
    std::ranges::sort(configuration.nodes, {}, &NodeConfig::name);
    configuration.states.resize(configuration.nodes.size(), MemberState::kActive);
    return configuration;
  }
  std::map<uint32_t, const Member*> log_nodes;
  for (const auto& [name, member] : members) {
    if (member->role == Role::kLogNode) log_nodes.emplace(member->log_index, member.get());
  }
  for (const auto& [index, member] : log_nodes) {
    configuration.nodes.push_back(cluster.find_node(member->name));
    configuration.states.push_back(member->state);
  }
  return configuration;
}

}  // namespace sidedb
