#include "controller/page_server_monitor.h"

#include <cmath>

namespace sidedb {
namespace {

constexpr Duration kReportTimeout = 2s;
constexpr Duration kPollWait = 300ms;
constexpr double kNegligibleRate = 0.001;

}  // namespace

void PageServerMonitor::reset_timeouts() {
  for (auto& [name, connection] : connections_) connection.last_response = get_monotonic_time();
}

void PageServerMonitor::set_lagging_servers(const std::set<NodeName>& servers) {
  for (auto& [name, view] : views_) view.is_lagging = servers.contains(name);
}

Task<> PageServerMonitor::poll_servers(Lsn minimum_lsn) {
  update_membership();
  std::vector<Future<>> expected_responses;
  for (auto& [name, connection] : connections_) {
    if (connection.is_polling) continue;
    PageServerView& view = views_.at(name);
    const bool was_responsive = view.liveness == Liveness::kResponsive;
    const Future<> response = start_task(poll_server(connection, view, minimum_lsn));
    if (was_responsive) expected_responses.push_back(response);
  }
  const TimePoint deadline = get_monotonic_time() + kPollWait;
  for (const Future<>& response : expected_responses) co_await response.wait_for(deadline - get_monotonic_time());

  for (const auto& [name, connection] : connections_) {
    // The reports of a server that has not answered yet may be out of date.
    if (connection.is_polling) views_.at(name).liveness = judge_silent_server(connection);
  }
  update_shard_rates();
}

void PageServerMonitor::update_membership() {
  for (const NodeConfig* node : cluster_.list_nodes(Role::kPageServer)) {
    if (connections_.try_emplace(node->name, node->get_rpc_address()).second) {
      views_[node->name].location = {node->host, node->zone};
    }
  }
  std::erase_if(connections_, [&](const auto& entry) {
    const MemberState state = cluster_.get_state(entry.first);
    views_.at(entry.first).is_draining = state != MemberState::kActive;
    return state == MemberState::kRemoved && !entry.second.is_polling && views_.erase(entry.first) > 0;
  });
}

Task<Ok> PageServerMonitor::poll_server(Connection& connection, PageServerView& view, Lsn minimum_lsn) const {
  connection.is_polling = true;
  const Status status = co_await fetch_changes(connection, view, minimum_lsn);
  connection.is_polling = false;
  view.liveness = status ? Liveness::kResponsive : judge_silent_server(connection);
  co_return Ok{};
}

Task<Status> PageServerMonitor::fetch_changes(Connection& connection, PageServerView& view, Lsn minimum_lsn) {
  for (;;) {
    const PollReplicaChanges request{minimum_lsn, connection.report_token};
    SIDEDB_CO_ASSIGN(ReplicaChanges changes, co_await connection.channel.call(request, kReportTimeout));
    connection.last_response = get_monotonic_time();
    connection.report_token = changes.token;
    if (changes.is_reset) view.replicas.clear();
    for (const ShardId shard : changes.removed) view.replicas.erase(shard);
    for (ReplicaReport& replica : changes.changed) view.replicas[replica.shard] = std::move(replica);
    view.is_disk_full = changes.is_disk_full;
    view.spare_bytes = changes.spare_bytes;
    view.applied_lsn = changes.progress.applied_lsn;
    if (changes.has_more) continue;
    view.dropped_replicas = std::move(changes.dropped_replicas);
    co_return Ok{};
  }
}

Liveness PageServerMonitor::judge_silent_server(const Connection& connection) const {
  const bool has_timed_out = get_monotonic_time() - connection.last_response > settings_.page_server_timeout_ms * 1ms;
  return has_timed_out ? Liveness::kDead : Liveness::kSilent;
}

// The average is kept here and not on the servers, so that it survives a move of the shard.
void PageServerMonitor::update_shard_rates() {
  ShardRates current_rates;
  for (const auto& [name, view] : views_) {
    if (view.liveness != Liveness::kResponsive) continue;
    for (const auto& [shard, replica] : view.replicas) {
      if (replica.requests_per_second == 0) continue;
      double& rate = current_rates[shard];
      rate = std::max(rate, static_cast<double>(replica.requests_per_second));
    }
  }
  const Duration elapsed = get_monotonic_time() - std::exchange(rate_update_time_, get_monotonic_time());
  const double decay = std::exp(-elapsed / (static_cast<double>(settings_.hot_shard_window_ms) * 1ms));
  for (auto& [shard, rate] : shard_rates_) rate *= decay;
  for (const auto& [shard, rate] : current_rates) shard_rates_[shard] += rate * (1 - decay);
  std::erase_if(shard_rates_, [](const auto& entry) { return entry.second < kNegligibleRate; });
}

}  // namespace sidedb
