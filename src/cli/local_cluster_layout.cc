#include "cli/local_cluster_layout.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <fstream>

#include "cli/command.h"
#include "cli/node_process.h"
#include "common/switch_settings.h"
#include "runtime/core_affinity.h"
#include "runtime/file_descriptor.h"

namespace sidedb {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;
// Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped node.
constexpr size_t kSparePortCount = 30;
constexpr size_t kFirstAutomaticPort = 10'000;
constexpr size_t kLastAutomaticPort = 32'767;

Settings choose_settings(Role role, size_t node_count) {
  const uint64_t core_count = count_allowed_cores();
  const uint64_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  // One node's share of memory_bytes / divisor.
  const auto share_memory = [&](uint64_t divisor, uint64_t minimum_mebibytes, uint64_t maximum_mebibytes) {
    return std::clamp(memory_bytes / divisor / node_count / kMebibyte, minimum_mebibytes, maximum_mebibytes) *
           kMebibyte;
  };

  Settings settings;
  if (role == Role::kPrimary || role == Role::kStandby) {
    settings.thread_count = std::clamp<uint64_t>(core_count / 4, 1, 8);
    settings.cache_bytes = share_memory(32, 64, 4096);
    settings.memory_bytes = share_memory(64, 256, 1024);
  } else if (role == Role::kGateway) {
    // Relaying an interactive transaction takes about as much CPU time as executing it.
    settings.thread_count = std::clamp<uint64_t>(core_count / 4, 1, 8);
  } else if (role == Role::kPageServer) {
    settings.thread_count = std::clamp<uint64_t>(core_count / node_count, 2, 8);
    settings.cache_bytes = share_memory(32, 32, 1024);
    settings.memory_bytes = share_memory(16, 128, 512);
  } else if (role == Role::kLoader || role == Role::kScanWorker) {
    settings.thread_count = std::clamp<uint64_t>(core_count / node_count, 1, 16);
    settings.memory_bytes = share_memory(5, 64, 4096);
  }
  return settings;
}

NodeName format_node_name(Role role, size_t number) {
  const std::string_view role_name = format_role(role);
  return fmt::format("{}-{}", role_name.substr(0, role_name.find('_')), number);
}

NodeConfig make_node(const NodeName& name, Role role, size_t node_count) {
  NodeConfig node{.name = name, .role = role, .data_directory = "data/" + name};
  node.settings = choose_settings(role, node_count);
  if (role == Role::kLoader) node.import_directories = {"import"};
  return node;
}

Status apply_override(ClusterConfig& cluster, const std::string& setting_override) {
  const std::pair<std::string_view, std::string_view> assignment = absl::StrSplit(setting_override, '=');
  const std::vector<std::string_view> path = absl::StrSplit(assignment.first, '.');
  bool has_match = false;
  if (path.size() <= 2) {
    for (NodeConfig& node : cluster.nodes) {
      // A standby needs the primary's settings when it takes over.
      const Role role = node.role == Role::kStandby ? Role::kPrimary : node.role;
      if (path.size() == 2 && path.front() != format_role(role)) continue;
      SIDEDB_TRY(assign_setting_from_text(node.settings, path.back(), assignment.second));
      has_match = true;
    }
  }
  if (has_match) return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue,
                    "--set {}: expected [ROLE.]NAME=INTEGER with a role of the cluster", setting_override);
}

// A free port stays free until its node listens, so a concurrent command could choose it too. Commands therefore also
// bind an abstract Unix socket for each block of their ports, until they exit. Returns false if another one has a
// block.
bool try_reserve_ports(size_t base_port, size_t port_count) {
  constexpr size_t kBlockPortCount = 64;
  static std::vector<FileDescriptor> reservations;
  std::vector<FileDescriptor> sockets;
  for (size_t block = base_port / kBlockPortCount; block * kBlockPortCount < base_port + port_count; ++block) {
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to(&address.sun_path[1], "sidedb-port-block-{}", block);
    const int descriptor = sockets.emplace_back(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)).get_number();
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return false;
  }
  std::ranges::move(sockets, std::back_inserter(reservations));
  return true;
}

Task<Result<size_t>> choose_base_port(size_t requested_port, size_t port_count) {
  if (requested_port != 0) {
    SIDEDB_CO_TRY(check_ports_free(NodeConfig().host, requested_port, port_count));
    co_return requested_port;
  }
  size_t first_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port;
  const bool has_room = first_ephemeral_port > kFirstAutomaticPort + port_count;
  const size_t last_port = has_room ? std::min(first_ephemeral_port - 1, kLastAutomaticPort) : kLastAutomaticPort;
  const size_t range_count = (last_port - kFirstAutomaticPort) / port_count;
  const size_t first_range = get_environment().draw_random();
  for (size_t i = 0; i < range_count; ++i) {
    const size_t base_port = kFirstAutomaticPort + (first_range % range_count + i) % range_count * port_count;
    if (check_ports_free(NodeConfig().host, base_port, port_count) && try_reserve_ports(base_port, port_count))
      co_return base_port;
  }
  co_return make_error(ErrorCode::kInsufficientResources, "found no {} consecutive free ports; pass --base-port",
                       port_count);
}

// The first free ports of one node, with its metrics port, after those of all nodes that the cluster has had.
Task<Result<size_t>> choose_next_port(const ClusterConfig& cluster) {
  constexpr size_t kPortCount = NodeConfig::kPortsPerNode + 1;
  uint16_t last_port = 0;
  for (const NodeConfig& node : cluster.nodes) last_port = std::max(last_port, node.port);
  for (const auto entries = cluster.members.get_entries(); const auto& [name, entry] : *entries) {
    last_port = std::max(last_port, entry.config->port);
  }
  for (size_t port = last_port + kPortCount; port + kPortCount - 1 <= UINT16_MAX; port += kPortCount) {
    const auto has_metrics_port_in_range = [&](const NodeConfig& node) {
      return node.settings.metrics_port - port < kPortCount;
    };
    if (std::ranges::any_of(cluster.nodes, has_metrics_port_in_range)) continue;
    if (check_ports_free(NodeConfig().host, port, kPortCount) && try_reserve_ports(port, kPortCount)) co_return port;
  }
  co_return make_error(ErrorCode::kInsufficientResources, "found no free ports after port {}; pass --port", last_port);
}

}  // namespace

Status assign_setting_from_text(Settings& settings, std::string_view name, std::string_view text) {
  if (is_switch_setting(name) && (text == "true" || text == "false"))
    return assign_setting(settings, name, text == "true" ? 1 : 0);
  int64_t value = 0;
  return assign_setting(settings, name, absl::SimpleAtoi(text, &value) ? value : -1);
}

Result<ClusterConfig> plan_local_cluster(const LocalClusterOptions& options) {
  ClusterConfig cluster;
  const auto add_nodes = [&](Role role, size_t count) {
    for (size_t number = 1; number <= count; ++number) {
      cluster.nodes.push_back(make_node(format_node_name(role, number), role, role == Role::kStandby ? 1 : count));
    }
  };
  add_nodes(Role::kLogNode, options.log_node_count);
  add_nodes(Role::kPageServer, options.page_server_count);
  add_nodes(Role::kPrimary, 1);
  add_nodes(Role::kStandby, options.standby_count);
  add_nodes(Role::kController, 1);
  add_nodes(Role::kGateway, 1);
  add_nodes(Role::kLoader, options.loader_count);
  add_nodes(Role::kScanWorker, options.scan_worker_count);
  for (NodeConfig& node : cluster.nodes)
    node.settings.metrics_port = 1;  // assigned below, unless an override clears it
  for (const std::string& setting_override : options.setting_overrides) {
    SIDEDB_TRY(apply_override(cluster, setting_override));
  }

  // The metrics ports follow after a gap for added nodes. A node also runs while its metrics port is in use.
  const size_t node_port_count = cluster.nodes.size() * NodeConfig::kPortsPerNode;
  const size_t metrics_offset = node_port_count + kSparePortCount;
  SIDEDB_ASSIGN(size_t port, run_synchronously(get_main_loop(), [&] {
                  return choose_base_port(options.base_port, options.base_port == 0
                                                                 ? metrics_offset + cluster.nodes.size()
                                                                 : node_port_count);
                }));
  size_t metrics_port = port + metrics_offset;
  for (NodeConfig& node : cluster.nodes) {
    node.port = std::exchange(port, port + NodeConfig::kPortsPerNode);
    if (node.settings.metrics_port != 0) node.settings.metrics_port = metrics_port <= UINT16_MAX ? metrics_port++ : 0;
  }
  return cluster;
}

Result<NodeConfig> plan_local_node(const ClusterConfig& cluster, Role role, NodeName name, uint16_t port) {
  for (size_t number = 1; name.empty(); ++number) {
    if (!cluster.find_node(format_node_name(role, number))) name = format_node_name(role, number);
  }
  NodeConfig node = make_node(name, role, cluster.list_nodes(role).size() + 1);
  // A repeated command finds the node that it has added before.
  if (const NodeConfig* existing = cluster.find_node(name)) {
    node.port = port == 0 ? existing->port : port;
    return node;
  }
  SIDEDB_ASSIGN(node.port, run_synchronously(get_main_loop(), [&] {
                  return port == 0 ? choose_next_port(cluster) : choose_base_port(port, NodeConfig::kPortsPerNode);
                }));
  if (port == 0 && cluster.nodes.front().settings.metrics_port != 0)
    node.settings.metrics_port = node.port + NodeConfig::kPortsPerNode;
  return node;
}

}  // namespace sidedb
