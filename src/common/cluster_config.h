// The cluster file: every node's role, address, directory and settings. Immutable once parsed.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "common/settings.h"

namespace sidedb {

// Primaries and standbys run the same code; a kStandby only lets a kPrimary try first when the cluster starts.
enum class Role : uint8_t { kPrimary, kStandby, kLogNode, kPageServer, kController, kGateway, kLoader, kScanWorker };

std::string_view format_role(Role role);

struct Address {
  std::string host;
  uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  friend std::string format_as(const Address& address) { return fmt::format("{}:{}", address.host, address.port); }
};

struct NodeConfig {
  NodeName name;
  Role role = Role::kPrimary;
  std::string host = "127.0.0.1";
  uint16_t port = 0;  // the first of kPortsPerNode consecutive ports
  std::string data_directory;
  std::vector<std::string> import_directories;  // loaders: where --on-workers loads may read
  Settings settings;

  static constexpr uint16_t kPortsPerNode = 3;
  // RPCs of transactions, leases and status.
  Address get_rpc_address() const { return {host, port}; }
  // RPCs of loads and scans. On the gateway: the SQL address that follows the primary.
  Address get_bulk_address() const { return {host, static_cast<uint16_t>(port + 1)}; }
  // The PostgreSQL protocol, on primaries, scan workers and the gateway.
  Address get_sql_address() const { return {host, static_cast<uint16_t>(port + 2)}; }
  // File copies between page servers, which have no SQL address.
  Address get_repair_address() const { return get_sql_address(); }
};

struct ClusterConfig {
  std::vector<NodeConfig> nodes;

  const NodeConfig* find_node(std::string_view name) const;
  // Like find_node(), for names that a user typed.
  Result<const NodeConfig*> get_node(std::string_view name) const;
  // In file order.
  std::vector<const NodeConfig*> list_nodes(Role role) const;
  // The nodes that can be the primary: kPrimary, then kStandby.
  std::vector<const NodeConfig*> list_primary_candidates() const;
  std::string format_primary_url() const;
  // The gateway's single address that follows the primary; empty without a gateway.
  std::string format_stable_primary_url() const;
  std::string format_scan_url() const;
};

// Sets the field of settings called name. value must be positive.
Status assign_setting(Settings& settings, std::string_view name, int64_t value);

// Relative directories are resolved against the directory of path. Unknown keys are errors.
Result<ClusterConfig> read_cluster_config(const std::string& path);
std::string format_cluster_config(const ClusterConfig& config);

}  // namespace sidedb
