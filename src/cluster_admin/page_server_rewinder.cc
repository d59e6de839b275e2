#include "cluster_admin/page_server_rewinder.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster_admin/cluster_observer.h"
#include "cluster_admin/node_calls.h"
#include "common/log_configuration.h"
#include "protocol/log_messages.h"
#include "runtime/retry.h"

namespace sidedb {
namespace {

// A request may scan the whole log, or rewrite many segments.
constexpr Duration kRequestTimeout = 1h;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kRestartTimeout = 120s;
constexpr Duration kReplayTimeout = 30s;

Error add_refusal_hint(Error error) {
  if (error.code != ErrorCode::kObjectNotInPrerequisiteState) return error;
  error.hint =
      "Start all page servers, or a log node that has a longer log. With --force, each shard keeps the rows that it "
      "has, so the last transactions may be applied in part.";
  return error;
}

Task<Result<RewindTarget>> read_log_target(RpcChannel& log_channel, LogPosition position) {
  SIDEDB_CO_ASSIGN(const StoredLogSummary log, co_await log_channel.call(SummarizeStoredLog{}, kRequestTimeout));
  SIDEDB_CO_ASSIGN(CatalogPointer catalog, co_await log_channel.call(ReadStoredCatalog{position.lsn}, kRequestTimeout));
  RewindTarget target{position, std::move(catalog), log.start_lsn, {}, log.term_ends};
  for (const LogPosition end : log.term_ends) {
    if (end.term > position.term) target.later_terms.push_back(end.term);
  }
  co_return target;
}

// The last record that may have left a shard without a complete replica.
Lsn find_last_placement_lsn(const Catalog& catalog) {
  Lsn lsn;
  for (const auto& [map, shard_map] : catalog.maps) {
    lsn = std::max(lsn, shard_map->last_publish_lsn);
    for (const Shard& shard : shard_map->shards) lsn = std::max(lsn, shard.version);
  }
  return lsn;
}

Error make_recovery_error(const LostShard& lost, const Error& cause) {
  Error error = make_error(
      ErrorCode::kObjectNotInPrerequisiteState,
      "no page server has all rows of table \"{}\", and the cluster cannot return to a position at which one had: {}",
      lost.table_name, cause.message);
  error.hint =
      "Start all page servers. After a restore of volume snapshots, restore them again and start all page servers at "
      "once. Otherwise drop the table, or restore a backup.";
  return error;
}

}  // namespace

template <typename Request>
Task<Result<typename Request::Response>> PageServerRewinder::call_server(NodeName name, Request request) {
  RpcChannel& channel = channels_.get_channel(cluster_.find_node(name)->get_rpc_address());
  const auto is_retried = [](const Error& error) {
    return is_retryable(error.code) && error.code != ErrorCode::kDiskFull;
  };
  const RetryPolicy policy{kRetryInterval, kRetryInterval, kRestartTimeout, is_retried};
  co_return co_await retry_with_backoff(policy, [&] { return channel.call(request, kRequestTimeout); });
}

Task<Status> PageServerRewinder::read_summaries() {
  std::vector<NodeConfig> nodes;
  for (const NodeConfig* node : cluster_.list_nodes(Role::kPageServer)) {
    if (!servers_.contains(node->name)) nodes.push_back(*node);
  }
  const NodeStatuses statuses = co_await poll_node_statuses(nodes);
  for (const auto& [name, status] : statuses) {
    if (!status) continue;
    const FollowerState state = FollowerState::read_from_status(*status);
    // Logs in format 1 have no id yet, and neither have their page servers.
    const bool is_member = cluster_id_ ? state.may_belong_to_cluster(cluster_id_) : !state.cluster_id;
    if (!is_member) continue;
    SIDEDB_CO_ASSIGN(servers_[name], co_await call_server(name, SummarizeStoredData{}));
  }
  share_term_ends(servers_);
  co_return Ok{};
}

LogPosition PageServerRewinder::get_latest_position() const {
  LogPosition latest;
  for (const auto& [name, server] : servers_) latest = std::max(latest, server.term_ends.back());
  return latest;
}

Lsn PageServerRewinder::get_forced_lsn() const {
  if (forced_lsn_) return forced_lsn_;
  Lsn lsn;
  for (const auto& [name, server] : servers_) lsn = std::max(lsn, server.forced_lsn);
  return lsn;
}

bool PageServerRewinder::may_have_needed_force() const {
  return forced_lsn_ || has_lost_labels_ || servers_.size() < cluster_.list_nodes(Role::kPageServer).size();
}

Task<Status> PageServerRewinder::check_shards_are_available(RpcChannel& log_channel, LogPosition log_end) {
  if (is_forced_ || servers_.size() == cluster_.list_nodes(Role::kPageServer).size()) co_return Ok{};
  SIDEDB_CO_ASSIGN(const RewindTarget target, co_await read_log_target(log_channel, log_end));
  const Result<KeptShards> kept_shards = select_exact_replicas(target, servers_, /*ignores_absent_servers=*/false);
  if (!kept_shards) co_return add_refusal_hint(kept_shards.get_error());
  co_return Ok{};
}

Task<Result<LogPosition>> PageServerRewinder::find_common_position(RpcChannel& log_channel, LogPosition log_end) {
  // If the servers are in a later term, the log may end with records that were never committed.
  std::optional<LogPosition> position;
  for (const auto& [name, server] : servers_) {
    const LogPosition* term_end = find_term_end(server.term_ends, log_end.term);
    if (server.term_ends.back() > log_end && term_end != nullptr) position = compute_common_end(*term_end, log_end);
  }
  if (!position) {
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "the log ends at LSN {} in term {}, of which no page server has any history", log_end.lsn,
                         log_end.term);
  }
  SIDEDB_CO_ASSIGN(const RewindTarget target, co_await read_log_target(log_channel, *position));
  SIDEDB_CO_TRY(select_exact_replicas(target, servers_, is_forced_));
  co_return *position;
}

Task<Result<CatalogPointer>> PageServerRewinder::read_server_catalog(Lsn lsn, LogPosition log_end) {
  Result<CatalogPointer> catalog = make_error(ErrorCode::kUnavailable, "no page server has applied LSN {}", lsn);
  for (auto server = servers_.begin(); server != servers_.end() && !catalog; ++server) {
    const LogPosition position = server->second.term_ends.back();
    if (position > log_end && position.lsn >= lsn)
      catalog = co_await call_server(server->first, ReadStoredCatalog{lsn});
  }
  co_return catalog;
}

Task<Result<StoredLabels>> PageServerRewinder::read_server_labels(RpcChannel& log_channel, const RewindTarget& target,
                                                                  LogPosition log_end) {
  SIDEDB_CO_ASSIGN(const StoredLogSummary log, co_await log_channel.call(SummarizeStoredLog{}, kRequestTimeout));
  const ReadStoredLabels request{{Lsn(log.start_lsn.value + 1), Lsn(target.position.lsn.value + 1)}};
  StoredLabels labels;
  for (const auto& [name, server] : servers_) {
    if (server.term_ends.back() <= log_end) continue;
    Result<StoredLabels> server_labels = co_await call_server(name, request);
    if (!server_labels) {
      spdlog::warn("cannot read the labels of {}: {}", name, server_labels.get_error());
      continue;
    }
    labels.loads.merge(server_labels->loads);
    labels.positions.add_set(server_labels->positions);
  }
  const std::vector<RecentPublish>& publishes = target.catalog->recent_publishes;
  if (publishes.empty() || publishes.back().publish_lsn <= log.start_lsn ||
      labels.positions.contains_range({request.positions.begin, Lsn(publishes.back().publish_lsn.value + 1)})) {
    co_return labels;
  }
  Error error = make_error(
      ErrorCode::kObjectNotInPrerequisiteState,
      "no page server has all labels of the loads after LSN {}, so such a load could be applied again", log.start_lsn);
  error.hint = "Start all page servers, or a log node that has a longer log. With --force, those labels are lost.";
  if (!is_forced_) co_return error;
  spdlog::warn("{}", error.message);
  has_lost_labels_ = true;
  co_return labels;
}

Task<std::optional<RewindTarget>> PageServerRewinder::find_later_target(LogPosition log_end) {
  std::set<Lsn, std::greater<>> flushed_lsns;
  for (const auto& [name, server] : servers_) {
    flushed_lsns.insert(server.term_ends.back().lsn);
    for (const ReplicaSummary& replica : server.replicas) flushed_lsns.insert(replica.flushed_lsn);
  }
  CatalogPointer catalog;
  for (const Lsn lsn : flushed_lsns) {
    if (!catalog || catalog->lsn > lsn) {
      const Result<CatalogPointer> earlier_catalog = co_await read_server_catalog(lsn, log_end);
      if (!earlier_catalog) break;
      catalog = *earlier_catalog;
    }
    const RewindTarget target{{catalog->term, lsn}, catalog, lsn};
    if (target.position <= log_end) break;
    if (select_exact_replicas(target, servers_, /*ignores_absent_servers=*/false)) co_return target;
  }
  co_return std::nullopt;
}

Task<Result<RewindTarget>> PageServerRewinder::force_latest_target(LogPosition log_end) {
  const LogPosition position = get_latest_position();
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await read_server_catalog(position.lsn, log_end));
  const RewindTarget target{position, catalog, position.lsn};
  SIDEDB_CO_TRY(check_no_shard_is_absent(target, servers_));
  forced_lsn_ = position.lsn;
  spdlog::warn("the shards have no position in common; from now on, the last transactions may be applied in part");
  // This precedes the change of the log, because a server gives up each replica that is behind the log's start.
  for (const KeptShards kept_shards = select_closest_replicas(target, servers_);
       const auto& [name, shards] : kept_shards) {
    SIDEDB_CO_TRY(co_await rewind_server(name, target, shards, /*is_inexact=*/true));
  }
  co_return target;
}

Task<Status> PageServerRewinder::check_unknown_log_nodes(Members members, LogPosition log_end) {
  const LogConfiguration configuration = get_log_configuration(cluster_);
  for (const auto& [name, member] : members) {
    if (member->role != Role::kLogNode || configuration.find_index(name)) continue;
    const NodeConfig node{name, member->role, member->host, member->port};
    const Result<LogNodeState> state = co_await call_node(node, GetLogNodeState{});
    if (!state || state->cluster_id != cluster_id_ || state->flushed <= log_end) continue;
    Error error = make_error(ErrorCode::kObjectNotInPrerequisiteState,
                             "log node {} at {} has a longer log than those of the cluster file, which is outdated",
                             name, node.get_rpc_address());
    error.hint =
        "List the current log nodes in every cluster file, restart the log nodes that are recovering, and run the "
        "command again.";
    co_return error;
  }
  co_return Ok{};
}

Task<Result<ContinueLog>> PageServerRewinder::prepare_continuation(RpcChannel& log_channel, LogPosition log_end) {
  std::vector<NodeName> absent_names;
  for (const NodeConfig* node : cluster_.list_nodes(Role::kPageServer)) {
    if (!is_forced_ && !servers_.contains(node->name)) absent_names.push_back(node->name);
  }
  SIDEDB_CO_TRY(check_single_history(servers_, log_end, std::move(absent_names)));
  // Page servers that were added by lost commits may have the only replicas of a shard.
  SIDEDB_CO_ASSIGN(const CatalogPointer latest_catalog,
                   co_await read_server_catalog(get_latest_position().lsn, log_end));
  SIDEDB_CO_TRY(co_await check_unknown_log_nodes(*latest_catalog->members, log_end));
  cluster_.members.update_members(*latest_catalog->members);
  SIDEDB_CO_TRY(co_await read_summaries());

  // A flush collects history, so it is requested only if the log must move forward.
  const StopApplyingLog stop_request{.flushes_memtables = !co_await find_common_position(log_channel, log_end)};
  for (auto& [name, server] : servers_) {
    if (server.term_ends.back() <= log_end) continue;
    SIDEDB_CO_TRY(co_await call_server(name, stop_request));
    SIDEDB_CO_ASSIGN(server, co_await call_server(name, SummarizeStoredData{}));
  }
  share_term_ends(servers_);
  ContinueLog request{.expected_end = log_end, .position = log_end, .latest_term = latest_catalog->term};
  if (get_latest_position() <= log_end) co_return request;  // no checkpoint had a lost commit

  const Result<LogPosition> common_position = co_await find_common_position(log_channel, log_end);
  if (!common_position.has_error(ErrorCode::kObjectNotInPrerequisiteState)) {
    SIDEDB_CO_ASSIGN(request.position, common_position);
    co_return request;
  }
  std::optional<RewindTarget> target = co_await find_later_target(log_end);
  if (!target) {
    if (!is_forced_) co_return add_refusal_hint(common_position.get_error());
    SIDEDB_CO_ASSIGN(target, co_await force_latest_target(log_end));
  }
  request.position = target->position;
  request.catalog = target->catalog;
  SIDEDB_CO_ASSIGN(request.labels, co_await read_server_labels(log_channel, *target, log_end));
  co_return request;
}

Task<Result<std::vector<NodeName>>> PageServerRewinder::rewind_diverged_servers(RpcChannel& log_channel) {
  SIDEDB_CO_ASSIGN(const StoredLogSummary log, co_await log_channel.call(SummarizeStoredLog{}, kRequestTimeout));
  std::map<LogPosition, std::vector<NodeName>> names_by_divergence;
  for (const auto& [name, server] : servers_) {
    const std::optional<LogPosition> divergence = find_divergence(log, server);
    if (!divergence) continue;
    if (divergence->lsn >= log.start_lsn) {
      names_by_divergence[*divergence].push_back(name);
    } else {
      spdlog::warn("{} has lost commits, and its replicas have been replaced; start it with an empty directory", name);
    }
  }
  std::vector<NodeName> rewound_names;
  for (const auto& [divergence, names] : names_by_divergence) {
    SIDEDB_CO_ASSIGN(const RewindTarget target, co_await read_log_target(log_channel, divergence));
    Result<KeptShards> kept_shards = select_exact_replicas(target, servers_, is_forced_);
    const bool is_inexact = !kept_shards;
    if (is_inexact) {
      if (!is_forced_) co_return add_refusal_hint(kept_shards.get_error());
      kept_shards = select_closest_replicas(target, servers_);
      forced_lsn_ = divergence.lsn;
    }
    for (const NodeName& name : names) {
      SIDEDB_CO_TRY(co_await rewind_server(name, target, (*kept_shards)[name], is_inexact));
      rewound_names.push_back(name);
    }
  }
  co_return rewound_names;
}

Task<Status> PageServerRewinder::refresh_summaries(Lsn lsn) {
  const TimePoint deadline = get_monotonic_time() + kReplayTimeout;
  for (auto& [name, server] : servers_) {
    for (;; co_await sleep_for(kRetryInterval)) {
      SIDEDB_CO_ASSIGN(server, co_await call_server(name, SummarizeStoredData{}));
      if (server.term_ends.back().lsn >= lsn) break;
      SIDEDB_CO_ASSIGN(const NodeStatus status, co_await call_server(name, GetNodeStatus{}));
      if (status.wait) break;
      if (get_monotonic_time() < deadline) continue;
      spdlog::warn("{} has not applied LSN {} yet; run the command again if it stays recovering", name, lsn);
      break;
    }
  }
  share_term_ends(servers_);
  co_return Ok{};
}

Task<Result<std::optional<RewindTarget>>> PageServerRewinder::find_earlier_target(std::vector<LostShard> lost_shards) {
  std::optional<RewindTarget> target;
  for (;;) {
    Lsn lsn = Lsn::get_maximum();
    for (const LostShard& lost : lost_shards) {
      if (lost.last_complete_lsn) lsn = std::min(lsn, lost.last_complete_lsn);
    }
    if (lsn == Lsn::get_maximum()) break;
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await read_server_catalog(lsn, LogPosition()));
    target = {{catalog->term, lsn}, catalog, lsn};
    lost_shards = list_lost_shards(*target, servers_);
  }
  for (const LostShard& lost : lost_shards) {
    if (!target || !lost.has_later_replica) continue;
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "no page server has all rows of table \"{}\" as of LSN {}", lost.table_name,
                         target->position.lsn);
  }
  co_return target;
}

Task<Result<ShardRecovery>> PageServerRewinder::plan_shard_recovery(CatalogPointer latest_catalog,
                                                                    StoredLogSummary log) {
  SIDEDB_CO_TRY(co_await read_summaries());
  SIDEDB_CO_TRY(co_await refresh_summaries(std::max(log.start_lsn, find_last_placement_lsn(*latest_catalog))));
  const RewindTarget present{
      {latest_catalog->term, latest_catalog->lsn}, latest_catalog, log.start_lsn, {}, log.term_ends};
  if (const Status status = check_no_shard_is_absent(present, servers_); !status)
    spdlog::warn("{}", status.get_error().message);
  ShardRecovery recovery{list_lost_shards(present, servers_)};
  // The others copy a joining replica that is complete.
  std::erase_if(recovery.lost_shards, [](const LostShard& lost) { return lost.has_later_replica; });
  const auto recoverable =
      std::ranges::find_if(recovery.lost_shards, [](const LostShard& lost) { return lost.last_complete_lsn != Lsn(); });
  if (recoverable == recovery.lost_shards.end()) co_return recovery;

  // The log will start anew at the target, so no replica may need it for earlier mutations.
  for (const auto& [name, server] : servers_)
    SIDEDB_CO_TRY(co_await call_server(name, FlushStoredData{latest_catalog->lsn}));
  SIDEDB_CO_TRY(co_await refresh_summaries(Lsn()));
  const Result<std::optional<RewindTarget>> target = co_await find_earlier_target(recovery.lost_shards);
  if (!target) co_return make_recovery_error(*recoverable, target.get_error());
  recovery.target = *target;
  const Result<KeptShards> kept_shards =
      select_exact_replicas(*recovery.target, servers_, /*ignores_absent_servers=*/false);
  if (!kept_shards) co_return make_recovery_error(*recoverable, kept_shards.get_error());
  const ReadStoredLabels request{{Lsn(recovery.target->position.lsn.value + 1), Lsn::get_maximum()}};
  for (const auto& [name, server] : servers_) {
    if (Result<StoredLabels> labels = co_await call_server(name, request)) recovery.later_loads.merge(labels->loads);
  }
  co_return recovery;
}

Task<Status> PageServerRewinder::rewind_server(NodeName name, const RewindTarget& target,
                                               std::vector<ShardId> kept_shards, bool is_inexact) {
  return call_server(std::move(name), DiscardLostCommits{target.position, target.catalog, std::move(kept_shards),
                                                         target.log_start_lsn, is_inexact});
}

}  // namespace sidedb
