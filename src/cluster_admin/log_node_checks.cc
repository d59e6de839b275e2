#include "cluster_admin/log_node_checks.h"

#include "cluster_admin/node_calls.h"
#include "log_client/quorum.h"

namespace sidedb {

Task<std::string> describe_log_node_delay(const ClusterConfig& cluster, NodeName name, Lsn lsn) {
  const Result<LogNodeState> state = co_await call_node(*cluster.find_node(name), GetLogNodeState{});
  if (!state) co_return "does not respond";
  if (state->cluster_id && state->cluster_id != get_environment().log_identity.get_identity().cluster_id) {
    co_return "has the directory of another cluster";
  }
  if (state->is_recovering || state->flushed.lsn < lsn) co_return "is copying the log";
  co_return state->has_lease_holder ? "" : "does not acknowledge the primary";
}

Task<Status> check_majority_without_node(const ClusterConfig& cluster, NodeName name) {
  size_t voter_count = 0;
  size_t ready_count = 0;
  std::string delays;
  for (const NodeConfig* voter : cluster.list_active_nodes(Role::kLogNode)) {
    if (voter->name == name) continue;
    ++voter_count;
    if (const std::string delay = co_await describe_log_node_delay(cluster, voter->name, Lsn()); delay.empty()) {
      ++ready_count;
    } else {
      delays += fmt::format("; {} {}", voter->name, delay);
    }
  }
  if (ready_count >= get_majority(voter_count)) co_return Ok{};
  co_return Error{ErrorCode::kObjectNotInPrerequisiteState,
                  fmt::format("without {}, the log would have no majority{}", name, delays), "",
                  "Start or remove the failed log nodes first."};
}

}  // namespace sidedb
