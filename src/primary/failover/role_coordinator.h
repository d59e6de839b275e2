// Moves the primary's role between running nodes: for a switchover, and away from a degraded primary.
#pragma once

#include "log_client/log_writer.h"
#include "pgwire/wire_server.h"
#include "primary/failover/health_monitor.h"
#include "primary/failover/succession_policy.h"

namespace sidedb {

// Belongs to the loop that serves the node's RPCs, and lives as long as the node.
class RoleCoordinator {
 public:
  RoleCoordinator(const ClusterConfig& cluster, const NodeConfig& config, WireServer& wire_server)
      : cluster_(cluster), config_(config), wire_server_(wire_server), health_(cluster, config.settings) {}

  // For the requests of protocol/failover_messages.h.
  void add_handlers(RpcServer& server);
  // Reports this standby's health to the primary until it has won an election.
  Task<std::unique_ptr<LogWriter>> win_election();
  // Call it once the node accepts SQL connections.
  void start_serving(LogWriter& log, std::function<CatalogPointer()> get_catalog);
  bool is_serving() const;

 private:
  Task<> report_to_new_candidates();
  Task<> report_health(const NodeConfig& candidate);
  Task<> report_to_log_nodes();
  Task<> read_relayed_reports();
  Task<Result<Term>> get_served_term() const;
  Task<Status> accept_report(ReportStandbyHealth report);
  Task<Status> take_over(TakeOver request);
  Task<Result<SwitchoverResult>> switch_over(SwitchOver request, DisconnectCheck is_disconnected);
  Task<Result<SwitchoverResult>> transfer_role(RoleTransfer transfer, Duration grace_period,
                                               DisconnectCheck is_canceled);
  Task<> restart_after_sessions_end(std::string reason);

  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  WireServer& wire_server_;
  HealthMonitor health_;
  RpcChannelPool channels_;
  Notifier election_request_;
  TimePoint accepted_report_time_ = get_monotonic_time();  // when a primary last accepted a report of this standby
  uint32_t stall_transfer_count_ = 0;                      // of the last TakeOver
  LogWriter* log_ = nullptr;                               // this and the next two are set by start_serving()
  std::function<CatalogPointer()> get_catalog_;
  std::optional<SuccessionPolicy> policy_;
  bool is_transferring_ = false;
};

}  // namespace sidedb
