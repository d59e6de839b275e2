#include "controller/page_server_monitor.h"

namespace sidedb {
namespace {

constexpr Duration kReportTimeout = 2s;
constexpr Duration kPollWait = 300ms;

}  // namespace

PageServerMonitor::PageServerMonitor(const ClusterConfig& cluster, Duration death_timeout)
    : death_timeout_(death_timeout) {
  for (const NodeConfig* node : cluster.list_nodes(Role::kPageServer)) {
    servers_.try_emplace(node->name, node->get_rpc_address());
  }
  reset_timeouts();
}

void PageServerMonitor::reset_timeouts() {
  for (auto& [name, server] : servers_) server.last_response = get_monotonic_time();
}

Task<Ok> PageServerMonitor::poll_server(Server& server, Lsn minimum_lsn) {
  server.is_polling = true;
  Result<ServerReport> report = co_await server.channel.call(GetServerReport{minimum_lsn}, kReportTimeout);
  server.is_polling = false;
  server.view = {};
  // A server that is catching up is alive, although its replicas are unknown.
  if (report || report.has_error(ErrorCode::kReplicaBehind)) server.last_response = get_monotonic_time();
  if (!report) co_return Ok{};
  server.view = {Liveness::kResponsive, report->progress.applied_lsn};
  server.view.unflushed_log_bytes =
      std::max(report->progress.applied_lsn, report->progress.flushed_lsn).value - report->progress.flushed_lsn.value;
  for (ReplicaReport& replica : report->replicas) server.view.replicas.emplace(replica.shard, std::move(replica));
  co_return Ok{};
}

Task<PageServerViews> PageServerMonitor::poll_servers(Lsn minimum_lsn) {
  std::vector<Future<>> expected_responses;
  for (auto& [name, server] : servers_) {
    if (server.is_polling) continue;
    const bool was_responsive = server.view.liveness == Liveness::kResponsive;
    const Future<> response = start_task(poll_server(server, minimum_lsn));
    if (was_responsive) expected_responses.push_back(response);
  }
  const TimePoint deadline = get_monotonic_time() + kPollWait;
  for (const Future<>& response : expected_responses) co_await response.wait_for(deadline - get_monotonic_time());

  PageServerViews views;
  for (const auto& [name, server] : servers_) {
    // The previous report of a server that has not answered yet may be out of date.
    PageServerView& view = views[name] = server.is_polling ? PageServerView() : server.view;
    if (get_monotonic_time() - server.last_response > death_timeout_) view.liveness = Liveness::kDead;
  }
  co_return views;
}

}  // namespace sidedb
