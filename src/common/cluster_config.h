// Every node's role, address, directory and settings: the cluster file, and the membership changes in the log.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/member.h"
#include "common/result.h"
#include "common/settings.h"

namespace sidedb {

std::string_view format_role(Role role);
std::optional<Role> parse_role(std::string_view name);

struct Address {
  std::string host;
  uint16_t port = 0;
  NodeName node_name;  // if set, any other node refuses the RPCs that are sent to this address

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
  std::string zone;  // page servers: the replicas of a shard are in different zones; empty if unknown

  static constexpr uint16_t kPortsPerNode = 3;
  // RPCs of transactions, leases and status.
  Address get_rpc_address() const { return {host, port, name}; }
  // RPCs of loads and scans. On the gateway: the SQL address that follows the primary.
  Address get_bulk_address() const { return {host, static_cast<uint16_t>(port + 1), name}; }
  // The PostgreSQL protocol, on primaries, scan workers and the gateway.
  Address get_sql_address() const { return {host, static_cast<uint16_t>(port + 2), name}; }
  // File copies between page servers, which have no SQL address.
  Address get_repair_address() const { return get_sql_address(); }
};

// The members that a process has learned from the log. Thread-safe. A copy is independent of its source.
class MemberRegistry {
 public:
  struct Entry {
    std::shared_ptr<const Member> member;
    std::shared_ptr<const NodeConfig> config;  // never replaced, so pointers to it stay valid
  };
  using Entries = std::map<NodeName, Entry, std::less<>>;

  MemberRegistry() = default;
  MemberRegistry(const MemberRegistry& other) { *this = other; }
  MemberRegistry& operator=(const MemberRegistry& other);

  // members is committed, and has every member that changed between get_version() and its own greatest version.
  // Members of the quorum roles are ignored.
  void update_members(const Members& members);
  // Takes the members of the quorum roles if their configuration is newer. It must be committed and complete.
  void update_quorum_members(const Members& members);
  Members list_quorum_members() const;
  // LogConfiguration::number. It takes no lock.
  uint64_t get_configuration_number() const { return configuration_number_; }
  // The greatest Member::version. It takes no lock.
  Lsn get_version() const { return version_; }
  std::shared_ptr<const Entries> get_entries() const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Entries> entries_ = std::make_shared<Entries>();
  std::atomic<Lsn> version_;
  std::atomic<uint64_t> configuration_number_ = 0;
};

// The files of the credentials directory that libpq reads: the administrator's password, and the trusted certificates.
constexpr std::string_view kPasswordFile = "pgpass";
constexpr std::string_view kRootCertificateFile = "root.crt";

// The log decides whether a node is a member. Its address and settings come from the file if that has the node, and
// otherwise from the log. The const functions are thread-safe, and their pointers live as long as the ClusterConfig.
struct ClusterConfig {
  std::vector<NodeConfig> nodes;  // those of the file; immutable once parsed
  mutable MemberRegistry members;
  std::string credentials_directory;  // empty: nothing is authenticated, and nodes listen only on loopback addresses

  MemberState get_state(std::string_view name) const;
  // Also finds a removed node.
  const NodeConfig* find_node(std::string_view name) const;
  // Like find_node(), for names that a user typed.
  Result<const NodeConfig*> get_node(std::string_view name) const;
  // The nodes that are not removed: those of the file in its order, then the added ones by name.
  // With Role::kLogNode, the result is sorted by name.
  std::vector<const NodeConfig*> list_nodes(std::optional<Role> role = std::nullopt) const;
  // Like list_nodes(), without the draining ones.
  std::vector<const NodeConfig*> list_active_nodes(Role role) const;
  // The nodes that can be the primary: kPrimary, then kStandby.
  std::vector<const NodeConfig*> list_primary_candidates() const;
  // The administrator's URLs; see common/connection_url.h.
  std::string format_primary_url() const;
  // The gateways' addresses that follow the primary; empty without a gateway.
  std::string format_stable_primary_url() const;
  std::string format_scan_url() const;
};

// Sets the field of settings called name. value must be positive, or zero where that has a meaning.
Status assign_setting(Settings& settings, std::string_view name, int64_t value);

Member make_member(const NodeConfig& node);

// Relative directories are resolved against the directory of path. Unknown keys are errors.
Result<ClusterConfig> read_cluster_config(const std::string& path);
std::string format_cluster_config(const ClusterConfig& config);
// The text of the cluster file at path without the node called name. Comments are lost.
Result<std::string> format_cluster_file_without_node(const std::string& path, std::string_view name);

}  // namespace sidedb
