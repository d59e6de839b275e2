#include "cluster_admin/loss_acceptance.h"

#include <spdlog/spdlog.h>

#include "catalog/skipped_positions.h"
#include "cluster_admin/node_calls.h"
#include "cluster_admin/switchover.h"
#include "log_client/cluster_identity.h"
#include "log_client/log_reader.h"
#include "log_client/quorum.h"
#include "protocol/primary_messages.h"
#include "protocol/recovery_messages.h"
#include "runtime/failover_channel.h"
#include "runtime/log_locations.h"

namespace sidedb {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kTotalTimeout = 60s;
constexpr Duration kElectionTimeout = 15s;
constexpr Duration kLogScanTimeout = 600s;
// Nodes that have cached discarded commits notice that within this time, and restart. See membership_follower.cc.
constexpr Duration kCacheRestartDelay = 3s;

// The log nodes that respond, apart from those of another cluster.
struct AvailableLog {
  ClusterId cluster_id;
  LogPosition end;
  size_t latest_node_index = 0;  // of a node whose log reaches end
  LogPosition committed;
  size_t active_count = 0;
  size_t latest_term_count = 0;  // of the nodes whose log ends in the term of end
  std::vector<size_t> recovering_indexes;
};

Task<Result<AvailableLog>> find_available_log(LogNodeChannels& channels) {
  LogNodeStates states = co_await discover_log_nodes(channels, StoredIdentity(), kRequestTimeout);
  const LogConfiguration& configuration = channels.get_configuration();
  AvailableLog log{.cluster_id = remove_foreign_states(states, StoredIdentity())};
  for (size_t index = 0; index < states.size(); ++index) {
    if (!states[index]) continue;
    record_log_location(states[index]->node_index, states[index]->location_hash);
    log.end = std::max(log.end, states[index]->flushed);
    if (log.end == states[index]->flushed) log.latest_node_index = index;
    log.committed = std::max(log.committed, states[index]->committed);
    if (!configuration.is_voter(index)) {
      states[index].reset();
    } else if (states[index]->is_recovering) {
      log.recovering_indexes.push_back(index);
    } else {
      ++log.active_count;
    }
  }
  log.latest_term_count =
      std::ranges::count_if(states, [&](const auto& state) { return state && state->flushed.term == log.end.term; });
  if (const size_t count = log.active_count + log.recovering_indexes.size(); count < configuration.get_majority()) {
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "only {} of {} log nodes respond, and a majority is required; start the others, with empty "
                         "directories if their disks are lost",
                         count, configuration.count_voters());
  }
  co_return log;
}

// Log nodes without a cluster id create one when they become active. That suits only data in format 1.
Task<Status> check_cluster_id_is_kept(const ClusterConfig& cluster, AvailableLog log) {
  if (log.cluster_id) co_return Ok{};
  Error error{ErrorCode::kObjectNotInPrerequisiteState, "every log node that responds has an empty directory", "",
              "Start a log node that has the log, and list the current log nodes in every cluster file. If all their "
              "disks are lost, restore a backup into a new cluster."};
  if (!log.end.term) co_return error;
  for (const NodeConfig* node : cluster.list_nodes(Role::kPageServer)) {
    const Result<NodeStatus> status = co_await call_node(*node, GetNodeStatus{});
    const ClusterId server_cluster_id = status ? FollowerState::read_from_status(*status).cluster_id : ClusterId();
    if (!server_cluster_id) continue;
    error.message = fmt::format("{} has the data of cluster {}, but no log node that responds has a cluster id",
                                node->name, server_cluster_id);
    co_return error;
  }
  co_return Ok{};
}

// Until a later term has committed, an absent node that returns has the most recent log, and the others copy it.
Task<Status> wait_for_later_term(LogNodeChannels& channels, Term term) {
  for (const TimePoint deadline = get_monotonic_time() + kElectionTimeout; get_monotonic_time() < deadline;) {
    SIDEDB_CO_ASSIGN(const AvailableLog log, co_await find_available_log(channels));
    if (log.committed.term > term) co_return Ok{};
    co_await sleep_for(kRetryInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "no primary has started within {} s", kElectionTimeout / 1s);
}

Address get_bulk_address(const ClusterConfig& cluster, const AvailableLog& log) {
  return get_log_configuration(cluster).nodes[log.latest_node_index]->get_bulk_address();
}

// Returns once a majority of the log nodes is active, and has the last term of the best log.
Task<Status> activate_log_nodes(LogNodeChannels& channels) {
  for (const TimePoint deadline = get_monotonic_time() + kTotalTimeout; get_monotonic_time() < deadline;) {
    SIDEDB_CO_ASSIGN(const AvailableLog log, co_await find_available_log(channels));
    if (std::min(log.active_count, log.latest_term_count) >= channels.get_configuration().get_majority())
      co_return Ok{};
    for (const size_t index : log.recovering_indexes) {
      SIDEDB_CO_TRY(co_await channels[index].call(AcceptDataLoss{}, kRequestTimeout));
    }
    co_await sleep_for(kRetryInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "the log nodes are still recovering after {} s", kTotalTimeout / 1s);
}

// Makes an active log start anew at target. The first node restarts with a checkpoint there, and the others restart to
// copy it. An election among those would restore the discarded commits, so they do not vote until then.
Task<Status> discard_log_after(LogNodeChannels& channels, const RewindTarget& target) {
  ContinueLog request{.position = target.position, .catalog = target.catalog, .discards_commits = true};
  ConcurrentCalls<Term> calls(channels, SuspendVoting{kTotalTimeout / 1ms}, kRequestTimeout);
  while (const auto response = co_await calls.wait_for_response()) {
    if (response->result) request.latest_term = std::max(request.latest_term, *response->result);
  }
  SIDEDB_CO_ASSIGN(const AvailableLog log, co_await find_available_log(channels));
  request.expected_end = log.end;
  const Status status = co_await channels[log.latest_node_index].call(request, kLogScanTimeout);
  if (!status && (!is_retryable(status.get_error().code) || status.has_error(ErrorCode::kDiskFull))) co_return status;
  for (const TimePoint deadline = get_monotonic_time() + kTotalTimeout; get_monotonic_time() < deadline;) {
    // Each of the restarts may briefly leave no majority.
    const Result<AvailableLog> next_log = co_await find_available_log(channels);
    if (next_log && next_log->end.term > request.latest_term) {
      if (co_await activate_log_nodes(channels)) co_return Ok{};
    }
    co_await sleep_for(kRetryInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "the log nodes have not restarted at LSN {}; run the command again",
                       target.position.lsn);
}

// Until a primary starts, restarted log nodes may not know that the records up to applied_lsn, which page servers have
// applied, are committed. An earlier catalog would have maps that those servers have dropped.
Task<Result<CatalogPointer>> read_applied_catalog(const ClusterConfig& cluster, AvailableLog log, Lsn applied_lsn) {
  if (const Lsn lsn = std::min(applied_lsn, log.end.lsn); lsn > log.committed.lsn) {
    RpcChannelPool channels;
    co_return co_await channels.get_channel(get_bulk_address(cluster, log))
        .call(ReadStoredCatalog{lsn}, kLogScanTimeout);
  }
  const std::unique_ptr<LogReader> reader = LogReader::create(cluster);
  co_return co_await reader->read_catalog(log.committed.lsn, kTotalTimeout);
}

// Requires an active log. Adds its findings and changes to loss.
Task<Status> recover_lost_shards(const ClusterConfig& cluster, LogNodeChannels& channels, PageServerRewinder& rewinder,
                                 bool may_discard, AcceptedLoss& loss) {
  RpcChannelPool bulk_channels;
  SIDEDB_CO_ASSIGN(AvailableLog log, co_await find_available_log(channels));
  SIDEDB_CO_ASSIGN(
      StoredLogSummary summary,
      co_await bulk_channels.get_channel(get_bulk_address(cluster, log)).call(SummarizeStoredLog{}, kRequestTimeout));
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog,
                   co_await read_applied_catalog(cluster, log, rewinder.get_latest_position().lsn));
  SIDEDB_CO_ASSIGN(loss.recovery, co_await rewinder.plan_shard_recovery(catalog, summary));
  if (!loss.recovery.target) co_return Ok{};
  const LogPosition position = loss.recovery.target->position;
  SIDEDB_CO_ASSIGN(log, co_await find_available_log(channels));
  loss.discarded_end_lsn = log.end.lsn;
  if (!may_discard) {
    Error error = make_error(ErrorCode::kObjectNotInPrerequisiteState, "the commits after LSN {} were not discarded",
                             position.lsn);
    error.hint =
        "Run the command again with --force to discard them. To keep them, drop the unreadable tables instead.";
    co_return error;
  }
  SIDEDB_CO_TRY(co_await discard_log_after(channels, *loss.recovery.target));
  SIDEDB_CO_ASSIGN(log, co_await find_available_log(channels));
  RpcChannel& log_channel = bulk_channels.get_channel(get_bulk_address(cluster, log));
  SIDEDB_CO_ASSIGN(summary, co_await log_channel.call(SummarizeStoredLog{}, kRequestTimeout));
  if (std::ranges::count(summary.term_ends, position) == 0) {
    co_return make_error(ErrorCode::kUnavailable,
                         "an election has kept the commits after LSN {}; run the command again", position.lsn);
  }
  loss.end_lsn = position.lsn;
  SIDEDB_CO_ASSIGN(loss.rewound_servers, co_await rewinder.rewind_diverged_servers(log_channel));
  co_await sleep_for(kCacheRestartDelay);
  if (const Result<ServingPrimary> primary = co_await wait_for_primary(cluster, catalog->term); !primary) {
    spdlog::warn("{}", primary.get_error().message);
  }
  co_return Ok{};
}

// No node can tell that all directories were restored from earlier copies. After any other loss, the primary skips
// positions by itself.
Task<Ok> skip_lost_positions(const ClusterConfig& cluster) {
  FailoverChannel primary(cluster.list_primary_candidates());
  ProposeChange request{SkipPositions{choose_skipped_count(get_environment().draw_random())}};
  if (const auto result = co_await primary.call(std::move(request), kRequestTimeout, kElectionTimeout); !result)
    spdlog::warn("{}; after a restore of directories, run the command again once a primary serves",
                 result.get_error().message);
  co_return Ok{};
}

}  // namespace

Task<Result<AcceptedLoss>> accept_data_loss(const ClusterConfig& cluster, bool is_forced) {
  LogNodeChannels channels = create_log_node_channels(cluster, &NodeConfig::get_rpc_address);
  RpcChannelPool bulk_channels;
  SIDEDB_CO_ASSIGN(AvailableLog log, co_await find_available_log(channels));
  // Only the log names the page servers that were added after the cluster file was copied.
  SIDEDB_CO_ASSIGN(
      const Members members,
      co_await bulk_channels.get_channel(get_bulk_address(cluster, log)).call(ReadStoredMembers{}, kLogScanTimeout));
  cluster.members.update_members(members);
  SIDEDB_CO_TRY(co_await check_cluster_id_is_kept(cluster, log));

  PageServerRewinder rewinder(cluster, log.cluster_id, is_forced);
  SIDEDB_CO_TRY(co_await rewinder.read_summaries());
  // In this order, a page server is ahead of the log only if the log has lost commits.
  SIDEDB_CO_ASSIGN(log, co_await find_available_log(channels));
  RpcChannel& log_channel = bulk_channels.get_channel(get_bulk_address(cluster, log));
  AcceptedLoss loss;
  if (rewinder.get_latest_position() > log.end) {
    // The log changes first. Otherwise a longer one could return, which may be truncated beyond the rewound servers.
    SIDEDB_CO_ASSIGN(const ContinueLog request, co_await rewinder.prepare_continuation(log_channel, log.end));
    SIDEDB_CO_TRY(co_await channels[log.latest_node_index].call(request, kLogScanTimeout));
    SIDEDB_CO_TRY(co_await activate_log_nodes(channels));
    loss.end_lsn = request.position.lsn;
    if (request.catalog) loss.previous_end_lsn = log.end.lsn;
  } else if (log.active_count < channels.get_configuration().get_majority()) {
    SIDEDB_CO_TRY(co_await rewinder.check_shards_are_available(log_channel, log.end));
    SIDEDB_CO_TRY(co_await activate_log_nodes(channels));
    if (const Status status = co_await wait_for_later_term(channels, log.end.term); !status) {
      spdlog::warn("{}; until one does, a log node that returns brings its commits back", status.get_error().message);
    }
    loss.end_lsn = log.end.lsn;
  }
  SIDEDB_CO_ASSIGN(loss.rewound_servers, co_await rewinder.rewind_diverged_servers(log_channel));
  // A command that was refused before this point has not shown what a return to an earlier position discards.
  const bool is_force_used = (loss.end_lsn || !loss.rewound_servers.empty()) && rewinder.may_have_needed_force();
  const bool may_discard = is_forced && !is_force_used;
  if (const Status status = co_await recover_lost_shards(cluster, channels, rewinder, may_discard, loss); !status)
    loss.recovery_error = status.get_error();
  if (!loss.end_lsn && !loss.recovery_error) co_await skip_lost_positions(cluster);
  if (!loss.recovery_error && !loss.recovery.target && !loss.recovery.lost_shards.empty()) {
    loss.recovery_error = make_error(ErrorCode::kObjectNotInPrerequisiteState, "table \"{}\" stays unreadable",
                                     loss.recovery.lost_shards.front().table_name);
  }
  loss.forced_lsn = rewinder.get_forced_lsn();
  co_return loss;
}

}  // namespace sidedb
