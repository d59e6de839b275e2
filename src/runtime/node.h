// What every role has in common. Each role declares, in src/ROLE/ROLE.h,
//   Task<Result<std::unique_ptr<Node>>> start_ROLE(const ClusterConfig& cluster, const NodeConfig& config);
// which is awaited on a foreground loop and returns once the node listens; it never waits for another node. Both
// arguments outlive the node.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace sidedb {

// Owns a running role's state.
class Node {
 public:
  virtual ~Node() = default;
};

// Why a node cannot finish its recovery by itself.
struct RecoveryWait {
  std::string reason;
  std::vector<std::string> awaited_nodes;  // empty if only an operator can help
};

struct NodeStatus {
  bool is_recovering = false;
  bool is_active = false;                   // primaries and controllers: this node currently holds the role
  std::map<std::string, uint64_t> metrics;  // counters and gauges, named with their unit
  std::optional<RecoveryWait> wait;

  // Zero if the node has no such metric.
  uint64_t get_metric(const std::string& name) const { return metrics.contains(name) ? metrics.at(name) : 0; }
};

// Every node answers this on its RPC address, at once and in any state.
struct GetNodeStatus {
  static constexpr std::string_view kMethod = "node.get_status";
  static constexpr bool kIsForAnyCluster = true;
  using Response = NodeStatus;
};

// Totals since the process started, except for peak_memory_bytes.
struct ProcessUsage {
  uint64_t cpu_microseconds = 0;
  uint64_t peak_memory_bytes = 0;
  uint64_t disk_read_bytes = 0;
  uint64_t disk_written_bytes = 0;
  uint64_t network_sent_bytes = 0;
  uint64_t cpu_wait_microseconds = 0;  // that the threads of Priority::kInteractive were ready to run without a CPU
  uint64_t stolen_microseconds = 0;    // of the whole machine: CPU time that its hypervisor withheld
};

// Every RpcServer answers this.
struct GetProcessUsage {
  static constexpr std::string_view kMethod = "node.get_process_usage";
  static constexpr bool kIsForAnyCluster = true;
  using Response = ProcessUsage;
};

constexpr uint64_t kMaximumEchoBytes = uint64_t{1} << 20;

struct EchoResponse {
  std::string filler;
  static constexpr auto kBulkField = &EchoResponse::filler;
};

// Every RpcServer answers this without any work, so it measures the network.
struct Echo {
  static constexpr std::string_view kMethod = "node.echo";
  static constexpr bool kIsForAnyCluster = true;
  using Response = EchoResponse;

  std::string filler;
  uint64_t response_bytes = 0;  // limited to kMaximumEchoBytes
};

}  // namespace sidedb
