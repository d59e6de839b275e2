// Divides the page servers into a fixed number of groups, and chooses the member that forwards each group's reads.
#pragma once

#include "common/cluster_config.h"
#include "page_client/replica_selector.h"

namespace sidedb {

// Not thread-safe.
class ForwarderSelector {
 public:
  static constexpr size_t kGroupCount = 12;

  explicit ForwarderSelector(const ClusterConfig& cluster) : cluster_(cluster) {}

  // A group keeps its forwarder until that fails, is silent or is slow. Calls with the same now return one forwarder
  // for each group. Null if server is not a member of the cluster.
  const NodeConfig* choose_forwarder(const NodeConfig& server, TimePoint now);

  // For the calls to the forwarders.
  ReplicaSelector& get_statistics() { return selector_; }

 private:
  struct Group {
    std::vector<NodeName> members;
    const NodeConfig* forwarder = nullptr;
    TimePoint choice_time;
  };

  void update_groups();

  const ClusterConfig& cluster_;
  Lsn membership_version_ = Lsn::get_maximum();
  std::vector<Group> groups_;
  std::map<const NodeConfig*, size_t> group_indexes_;
  ReplicaSelector selector_{2ms, 50ms, /*latency_margin=*/1ms};
};

}  // namespace sidedb
