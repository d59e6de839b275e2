#pragma once

#include "protocol/log_entry.h"
#include "runtime/log_identity.h"
#include "runtime/node.h"

namespace sidedb {

// Which log a page server has applied, and how far. It is part of the server's metrics.
struct FollowerState {
  ClusterId cluster_id;
  LogPosition position;

  static FollowerState read_from_status(const NodeStatus& status);
  void add_to_status(NodeStatus& status) const;
  bool may_belong_to_cluster(ClusterId log_cluster_id) const;
};

}  // namespace sidedb
