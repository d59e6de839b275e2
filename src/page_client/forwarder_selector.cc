#include "page_client/forwarder_selector.h"

#include <algorithm>

namespace sidedb {

const NodeConfig* ForwarderSelector::choose_forwarder(const NodeConfig& server, TimePoint now) {
  update_groups();
  const auto index = group_indexes_.find(&server);
  if (index == group_indexes_.end()) return nullptr;
  Group& group = groups_[index->second];
  if (std::exchange(group.choice_time, now) != now || group.forwarder == nullptr) {
    group.forwarder = cluster_.find_node(selector_.choose_server(group.members, /*affinity=*/0, now));
  }
  return group.forwarder;
}

void ForwarderSelector::update_groups() {
  const Lsn version = cluster_.members.get_version();
  if (std::exchange(membership_version_, version) == version) return;
  std::vector<const NodeConfig*> servers = cluster_.list_nodes(Role::kPageServer);
  // So few forwarded reads leave their zone.
  std::ranges::stable_sort(servers, {}, &NodeConfig::zone);
  groups_.assign(kGroupCount, {});
  group_indexes_.clear();
  for (size_t i = 0; i < servers.size(); ++i) {
    const size_t group_index = i * kGroupCount / servers.size();
    groups_[group_index].members.push_back(servers[i]->name);
    group_indexes_[servers[i]] = group_index;
  }
}

}  // namespace sidedb
