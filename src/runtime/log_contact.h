// Lets any node be told where the log nodes are, and be asked whether it reaches them. See journal/log-discovery.md.
#pragma once

#include <set>

#include "common/cluster_config.h"
#include "runtime/environment.h"

namespace sidedb {

// Every RpcServer answers these two.

// Only a hint, which may come from another cluster: the receiver takes a configuration from the responses of addresses.
struct AnnounceLogNodes {
  static constexpr std::string_view kMethod = "node.announce_log_nodes";
  static constexpr bool kIsForAnyCluster = true;
  using Response = uint64_t;  // the receiver's configuration number
  uint64_t configuration_number = 0;
  std::vector<Address> addresses;
};

// The response is false if the node has not reached a majority of the log nodes for a few seconds.
struct CheckLogContact {
  static constexpr std::string_view kMethod = "node.check_log_contact";
  static constexpr bool kIsForAnyCluster = true;
  using Response = bool;
};

// Receives those requests for the node that has constructed it. A node may have several. Thread-safe.
class LogContact {
 public:
  explicit LogContact(const ClusterConfig& cluster);
  LogContact(const LogContact&) = delete;
  ~LogContact();

  // Those of later configurations than the process knew, since the last call.
  std::vector<Address> take_announced_addresses();
  void set_log_reachable(bool is_reachable) { is_log_reachable_ = is_reachable; }

  // The handlers, for the calling node.
  static uint64_t receive_announcement(const AnnounceLogNodes& request);
  static bool is_log_reachable();

 private:
  const ClusterConfig& cluster_;
  const Environment* environment_;
  std::set<Address> announced_addresses_;
  std::atomic<bool> is_log_reachable_ = true;
};

}  // namespace sidedb
