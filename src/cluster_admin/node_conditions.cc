#include "cluster_admin/node_conditions.h"

#include "cluster_admin/node_calls.h"
#include "protocol/failover_messages.h"
#include "protocol/log_messages.h"
#include "protocol/placement_messages.h"
#include "runtime/disk_reserve.h"
#include "runtime/log_contact.h"
#include "runtime/version_marker.h"

namespace sidedb {
namespace {

constexpr uint32_t kSlowStalledPercent = 50;
constexpr Duration kSlowRoundTrip = 50ms;
constexpr int kSampleCount = 5;
constexpr Duration kSampleInterval = 250ms;

void add_peer_conditions(const std::vector<NodeConfig>& peers, const std::map<NodeName, uint64_t>& round_trips_us,
                         NodeConditions& conditions) {
  for (const NodeConfig& peer : peers) {
    const auto entry = round_trips_us.find(peer.name);
    if (entry == round_trips_us.end()) {
      conditions[peer.name] = {"disconnected", "the primary does not reach it"};
    } else if (entry->second * 1us >= kSlowRoundTrip) {
      conditions[peer.name] = {"slow", fmt::format("it answers the primary after {} ms", entry->second / 1000)};
    }
  }
}

Task<NodeConditions> sample_conditions(const ClusterSummary& summary) {
  std::map<Role, std::vector<NodeConfig>> nodes;
  for (const NodeConfig& node : summary.nodes) {
    const Result<NodeStatus>& status = summary.statuses.at(node.name);
    if (status && !status->is_recovering)
      nodes[node.role == Role::kStandby ? Role::kPrimary : node.role].push_back(node);
  }
  NodeConditions conditions;
  for (const NodeName& name : summary.joining_nodes) {
    conditions[name] = {
        "joining", fmt::format(R"(it can neither vote nor take over until "sidedb node add {}" has finished)", name)};
  }
  for (const auto& [role, role_nodes] : nodes) {
    const auto versions = co_await collect_answers(role_nodes, GetSupportedVersion{});
    for (const auto& [name, version] : versions) {
      if (version < kOldestWrittenClusterVersion)
        conditions[name] = {"outdated", "it runs a release that cannot read what this one writes"};
    }
  }
  const auto healths = co_await collect_answers(nodes[Role::kPrimary], GetCandidateHealth{});
  for (const auto& [name, health] : healths) {
    if (health.stalled_percent < kSlowStalledPercent || health.stall_count < 2) continue;
    conditions[name] = {"slow", fmt::format("its process is stalled {}% of the time", health.stalled_percent)};
  }
  // Only the primary answers this.
  const auto lagging_servers = co_await collect_answers(nodes[Role::kPrimary], ListLaggingServers{});
  if (!healths.contains(summary.primary) || !lagging_servers.contains(summary.primary)) co_return conditions;
  for (const NodeName& name : lagging_servers.at(summary.primary)) {
    conditions[name] = {"lagging", "it is more than log_retention_limit_bytes behind the log"};
  }
  for (const auto& [role, role_nodes] : nodes) {
    const auto contacts = co_await collect_answers(role_nodes, CheckLogContact{});
    for (const auto& [name, is_log_reachable] : contacts) {
      if (!is_log_reachable) conditions[name] = {"disconnected", "it reaches no majority of the log nodes"};
    }
  }
  add_peer_conditions(nodes[Role::kPageServer], healths.at(summary.primary).page_server_round_trips_us, conditions);
  add_peer_conditions(nodes[Role::kLogNode], healths.at(summary.primary).log_node_round_trips_us, conditions);
  const auto log_states = co_await collect_answers(nodes[Role::kLogNode], GetLogNodeState{});
  for (const auto& [name, state] : log_states) {
    if (!state.has_lease_holder) conditions[name] = {"disconnected", "it does not acknowledge the primary"};
  }
  co_return conditions;
}

}  // namespace

Task<NodeConditions> find_node_conditions(const ClusterSummary& summary) {
  NodeConditions conditions = co_await sample_conditions(summary);
  for (int sample = 1; sample < kSampleCount && !conditions.empty(); ++sample) {
    co_await sleep_for(kSampleInterval);
    const NodeConditions later_conditions = co_await sample_conditions(summary);
    std::erase_if(conditions, [&](const auto& entry) { return !later_conditions.contains(entry.first); });
  }
  co_return conditions;
}

Task<std::vector<std::string>> describe_full_disks(const ClusterSummary& summary) {
  std::vector<NodeConfig> nodes = summary.nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) {
    const bool has_reserve =
        node.role == Role::kPageServer || node.role == Role::kLoader || node.role == Role::kScanWorker;
    return !has_reserve || !summary.statuses.at(node.name);
  });
  std::vector<std::string> descriptions;
  const auto disks = co_await collect_answers(nodes, GetDiskReserve{});
  for (const auto& [name, disk] : disks) {
    if (disk.free_bytes >= disk.reserved_bytes) continue;
    descriptions.push_back(fmt::format("{} has {} bytes free on its disk; reserved_disk_bytes is {}", name,
                                       disk.free_bytes, disk.reserved_bytes));
  }
  co_return descriptions;
}

}  // namespace sidedb
