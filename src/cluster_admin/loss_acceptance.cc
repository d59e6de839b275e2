#include "cluster_admin/loss_acceptance.h"

#include "cluster_admin/cluster_observer.h"
#include "log_client/cluster_identity.h"
#include "log_client/follower_state.h"
#include "log_client/quorum.h"
#include "protocol/recovery_messages.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kTotalTimeout = 60s;

// The log nodes that respond, apart from those of another cluster.
struct AvailableLog {
  ClusterId cluster_id;
  LogPosition end;
  size_t active_count = 0;
  std::vector<size_t> recovering_indexes;
};

Task<Result<AvailableLog>> find_available_log(LogNodeChannels& channels) {
  ConcurrentCalls<LogNodeState> calls(channels, GetLogNodeState{}, kRequestTimeout);
  LogNodeStates states(channels.size());
  while (auto response = co_await calls.wait_for_response()) {
    if (response->result) states[response->node_index] = *std::move(response->result);
  }
  AvailableLog log{.cluster_id = remove_foreign_states(states, StoredIdentity())};
  for (size_t index = 0; index < states.size(); ++index) {
    if (!states[index]) continue;
    log.end = std::max(log.end, states[index]->flushed);
    if (states[index]->is_recovering) {
      log.recovering_indexes.push_back(index);
    } else {
      ++log.active_count;
    }
  }
  if (const size_t count = log.active_count + log.recovering_indexes.size(); count < get_majority(states.size())) {
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "only {} of {} log nodes respond, and a majority is required; start the others, with empty "
                         "directories if their disks are lost",
                         count, states.size());
  }
  co_return log;
}

// Returns true if the server was ahead of the log. It restarts in between, so the request is repeated.
Task<Result<bool>> rewind_page_server(const NodeConfig& server, const NodeStatus& status, const AvailableLog& log,
                                      TimePoint deadline) {
  const FollowerState state = FollowerState::read_from_status(status);
  // Logs in format 1 have no id yet, and neither have their page servers.
  const bool is_member = log.cluster_id ? state.may_belong_to_cluster(log.cluster_id) : !state.cluster_id;
  if (state.position <= log.end || !is_member) co_return false;
  RpcChannel channel(server.get_rpc_address());
  const auto is_retried = [](const Error& error) { return error.code != ErrorCode::kObjectNotInPrerequisiteState; };
  const RetryPolicy policy{kRetryInterval, kRetryInterval, deadline - get_monotonic_time(), is_retried};
  const Status discarded =
      co_await retry_with_backoff(policy, [&] { return channel.call(DiscardLostCommits{log.end}, kRequestTimeout); });
  if (discarded) co_return true;
  Error error = discarded.get_error();
  if (!is_retried(error))
    error.message += "; start a log node that has a longer log, or empty that page server's directory";
  co_return error;
}

}  // namespace

Task<Result<std::optional<Lsn>>> accept_data_loss(const ClusterConfig& cluster) {
  const TimePoint deadline = get_monotonic_time() + kTotalTimeout;
  LogNodeChannels channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  std::vector<NodeConfig> servers;
  for (const NodeConfig* server : cluster.list_nodes(Role::kPageServer)) servers.push_back(*server);
  // In this order, a page server is ahead of the log only if the log has lost commits.
  const NodeStatuses statuses = co_await poll_node_statuses(servers);
  SIDEDB_CO_ASSIGN(AvailableLog log, co_await find_available_log(channels));
  const Lsn end_lsn = log.end.lsn;
  const size_t majority = get_majority(channels.size());
  bool has_changes = log.active_count < majority;
  for (const NodeConfig& server : servers) {
    if (!statuses.at(server.name)) continue;
    SIDEDB_CO_ASSIGN(const bool is_rewound,
                     co_await rewind_page_server(server, *statuses.at(server.name), log, deadline));
    has_changes = has_changes || is_rewound;
  }
  while (log.active_count < majority) {
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "the log nodes are still recovering after {} s", kTotalTimeout / 1s);
    }
    for (const size_t index : log.recovering_indexes) {
      SIDEDB_CO_TRY(co_await channels[index].call(AcceptDataLoss{}, kRequestTimeout));
    }
    co_await sleep_for(kRetryInterval);
    SIDEDB_CO_ASSIGN(log, co_await find_available_log(channels));
  }
  co_return has_changes ? std::optional(end_lsn) : std::nullopt;
}

}  // namespace sidedb
