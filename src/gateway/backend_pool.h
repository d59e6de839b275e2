// The gateway's view of the scan workers.
#pragma once

#include <deque>
#include <vector>

#include "runtime/node.h"
#include "runtime/rpc.h"

namespace sidedb {

struct Backend {
  explicit Backend(const NodeConfig& node) : config(node), channel(node.get_rpc_address()) {}

  const NodeConfig& config;
  RpcChannel channel;
  bool is_serving = false;  // at the last probe, it answered and was ready for connections
  uint64_t active_query_count = 0;
  uint64_t connection_count = 0;  // through this gateway
};

// Belongs to the event loop that created it and lives as long as its node.
class BackendPool {
 public:
  // A draining worker is used only if no other is serving.
  explicit BackendPool(const ClusterConfig& cluster) : cluster_(cluster) {}

  // Probes the current and future members, forever.
  Task<> probe_members();

  // Decrements the backend's connection_count when it is destroyed.
  struct Releaser {
    void operator()(Backend* backend) const { --backend->connection_count; }
  };
  using Reservation = std::unique_ptr<Backend, Releaser>;

  // The least busy backend that answers a probe now, or null if none does within timeout. The probe is needed because
  // the kernel accepts connections for a stopped process.
  Task<Reservation> reserve_backend(Duration timeout);

  const std::deque<Backend>& get_backends() const { return backends_; }

 private:
  Task<> probe_backend(Backend& backend) const;
  Task<> probe_periodically(Backend& backend) const;
  Backend* find_least_busy_backend();

  const ClusterConfig& cluster_;
  std::deque<Backend> backends_;  // with the removed ones, to which connections may still refer
};

}  // namespace sidedb
