#include "log_client/follower_state.h"

#include "log_client/cluster_identity.h"

namespace sidedb {

FollowerState FollowerState::read_from_status(const NodeStatus& status) {
  return {ClusterId(status.get_metric("cluster_id")),
          {Term(status.get_metric("position_term")), Lsn(status.get_metric("position_lsn"))}};
}

void FollowerState::add_to_status(NodeStatus& status) const {
  status.metrics["cluster_id"] = cluster_id.value;
  status.metrics["position_term"] = position.term.value;
  status.metrics["position_lsn"] = position.lsn.value;
}

bool FollowerState::may_belong_to_cluster(ClusterId log_cluster_id) const {
  return sidedb::may_belong_to_cluster({cluster_id, position.lsn > Lsn()}, log_cluster_id);
}

}  // namespace sidedb
