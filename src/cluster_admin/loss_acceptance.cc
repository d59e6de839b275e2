#include "cluster_admin/loss_acceptance.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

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
constexpr Duration kElectionTimeout = 15s;
constexpr Duration kLogScanTimeout = 600s;

// The log nodes that respond, apart from those of another cluster.
struct AvailableLog {
  ClusterId cluster_id;
  LogPosition end;
  size_t latest_node_index = 0;  // of a node whose log reaches end
  Term committed_term;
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
    if (log.end == states[index]->flushed) log.latest_node_index = index;
    log.committed_term = std::max(log.committed_term, states[index]->committed.term);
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
                                      TimePoint deadline, bool is_dry_run) {
  const FollowerState state = FollowerState::read_from_status(status);
  // Logs in format 1 have no id yet, and neither have their page servers.
  const bool is_member = log.cluster_id ? state.may_belong_to_cluster(log.cluster_id) : !state.cluster_id;
  if (state.position <= log.end || !is_member) co_return false;
  RpcChannel channel(server.get_rpc_address());
  const auto is_retried = [](const Error& error) { return error.code != ErrorCode::kObjectNotInPrerequisiteState; };
  const RetryPolicy policy{kRetryInterval, kRetryInterval, deadline - get_monotonic_time(), is_retried};
  const Status discarded = co_await retry_with_backoff(
      policy, [&] { return channel.call(DiscardLostCommits{log.end, is_dry_run}, kRequestTimeout); });
  SIDEDB_CO_TRY(discarded);
  co_return true;
}

// Returns true if one of servers was ahead of the log. A refusal names all that cannot be rewound, because emptying
// them in turn would destroy the shards that no other server has.
Task<Result<bool>> rewind_page_servers(const std::vector<NodeConfig>& servers, const NodeStatuses& statuses,
                                       const AvailableLog& log, TimePoint deadline, bool is_dry_run) {
  bool has_changes = false;
  std::optional<Error> refusal;
  std::vector<NodeName> refusing_servers;
  for (const NodeConfig& server : servers) {
    if (!statuses.at(server.name)) continue;
    const Result<bool> is_rewound =
        co_await rewind_page_server(server, *statuses.at(server.name), log, deadline, is_dry_run);
    if (is_rewound.has_error(ErrorCode::kObjectNotInPrerequisiteState)) {
      refusal = is_rewound.get_error();
      refusing_servers.push_back(server.name);
      continue;
    }
    SIDEDB_CO_TRY(is_rewound);
    has_changes = has_changes || *is_rewound;
  }
  if (!refusal) co_return has_changes;
  refusal->detail = fmt::format("These page servers cannot be rewound: {}.", fmt::join(refusing_servers, ", "));
  refusal->hint =
      "Start a log node that has a longer log, or restore all directories from a copy. Emptying the "
      "directories of these page servers destroys every row of the shards that no other server has.";
  co_return *refusal;
}

// Until a later term has committed, an absent node that returns has the most recent log, and the others copy it.
Task<Status> wait_for_later_term(LogNodeChannels& channels, Term term) {
  for (const TimePoint deadline = get_monotonic_time() + kElectionTimeout; get_monotonic_time() < deadline;) {
    SIDEDB_CO_ASSIGN(const AvailableLog log, co_await find_available_log(channels));
    if (log.committed_term > term) co_return Ok{};
    co_await sleep_for(kRetryInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "no primary has started within {} s", kElectionTimeout / 1s);
}

// Only the log names the page servers that were added after the cluster file was copied.
Task<Status> read_added_members(const ClusterConfig& cluster, LogNodeChannels& channels) {
  SIDEDB_CO_ASSIGN(const AvailableLog log, co_await find_available_log(channels));
  RpcChannel channel(cluster.list_nodes(Role::kLogNode)[log.latest_node_index]->get_bulk_address());
  SIDEDB_CO_ASSIGN(const Members members, co_await channel.call(ReadStoredMembers{}, kLogScanTimeout));
  cluster.members.update_members(members);
  co_return Ok{};
}

}  // namespace

Task<Result<std::optional<Lsn>>> accept_data_loss(const ClusterConfig& cluster) {
  LogNodeChannels channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  SIDEDB_CO_TRY(co_await read_added_members(cluster, channels));
  const TimePoint deadline = get_monotonic_time() + kTotalTimeout;
  std::vector<NodeConfig> servers;
  for (const NodeConfig* server : cluster.list_nodes(Role::kPageServer)) servers.push_back(*server);
  // In this order, a page server is ahead of the log only if the log has lost commits.
  const NodeStatuses statuses = co_await poll_node_statuses(servers);
  SIDEDB_CO_ASSIGN(AvailableLog log, co_await find_available_log(channels));
  const AvailableLog initial_log = log;
  const size_t majority = get_majority(channels.size());
  SIDEDB_CO_TRY(co_await rewind_page_servers(servers, statuses, log, deadline, /*is_dry_run=*/true));
  SIDEDB_CO_ASSIGN(const bool is_rewound,
                   co_await rewind_page_servers(servers, statuses, log, deadline, /*is_dry_run=*/false));
  const bool has_changes = is_rewound || log.active_count < majority;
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
  if (initial_log.active_count < majority) {
    if (const Status status = co_await wait_for_later_term(channels, initial_log.end.term); !status) {
      spdlog::warn("{}; until one does, a log node that returns brings its commits back", status.get_error().message);
    }
  }
  co_return has_changes ? std::optional(initial_log.end.lsn) : std::nullopt;
}

}  // namespace sidedb
