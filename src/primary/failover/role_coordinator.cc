#include "primary/failover/role_coordinator.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "log_client/quorum.h"
#include "pgwire/transaction_gate.h"

namespace sidedb {
namespace {

constexpr Duration kHealthReportInterval = 250ms;
constexpr Duration kPeerRequestTimeout = 1s;
// A standby that has just restarted needs a few probes before it reports itself as healthy.
constexpr Duration kSuccessorTimeout = 3s;
constexpr Duration kTransferPollInterval = 10ms;
// An attempt to drain delays new transactions, so a failed one is not repeated at once.
constexpr Duration kDrainRetryInterval = 200ms;
// The timeout of a drain doubles with each attempt, until it outlasts the transactions that keep overlapping.
constexpr Duration kInitialDrainTimeout = 50ms;
constexpr Duration kMaximumDrainTimeout = 1s;
constexpr Duration kSessionCloseTimeout = 1s;

}  // namespace

void RoleCoordinator::add_handlers(RpcServer& server) {
  server.add_handler<GetServedTerm>([this](GetServedTerm) { return get_served_term(); });
  server.add_handler<GetCandidateHealth>(
      [this](GetCandidateHealth) -> Task<Result<CandidateHealth>> { co_return health_.get_health(); });
  server.add_handler<ReportStandbyHealth>(
      [this](ReportStandbyHealth report) { return accept_report(std::move(report)); });
  server.add_handler<TakeOver>([this](TakeOver request) { return take_over(request); });
  server.add_handler<SwitchOver>([this](SwitchOver request, DisconnectCheck is_disconnected) {
    return switch_over(std::move(request), std::move(is_disconnected));
  });
}

Task<std::unique_ptr<LogWriter>> RoleCoordinator::win_election() {
  spawn(report_to_new_candidates());
  spawn(report_to_log_nodes());
  return LogWriter::win_election(cluster_, config_, &election_request_);
}

void RoleCoordinator::start_serving(LogWriter& log, std::function<CatalogPointer()> get_catalog) {
  log_ = &log;
  get_catalog_ = std::move(get_catalog);
  policy_.emplace(health_.get_observation_period(), stall_transfer_count_, get_monotonic_time());
  spawn(read_relayed_reports());
}

bool RoleCoordinator::is_serving() const {
  return log_ != nullptr && log_->has_lease() && !wire_server_.get_gate().is_closed();
}

Task<> RoleCoordinator::report_to_new_candidates() {
  for (std::set<NodeName> known_names{config_.name}; log_ == nullptr; co_await sleep_for(kHealthReportInterval)) {
    for (const NodeConfig* candidate : cluster_.list_primary_candidates()) {
      if (known_names.insert(candidate->name).second) spawn(report_health(*candidate));
    }
  }
}

Task<> RoleCoordinator::report_health(const NodeConfig& candidate) {
  for (RpcChannel channel(candidate.get_rpc_address()); log_ == nullptr; co_await sleep_for(kHealthReportInterval)) {
    if (cluster_.get_state(candidate.name) == MemberState::kRemoved) co_return;
    if (cluster_.get_state(config_.name) != MemberState::kActive) continue;
    const ReportStandbyHealth report{config_.name, health_.get_health()};
    if (co_await channel.call(report, kPeerRequestTimeout)) accepted_report_time_ = get_monotonic_time();
  }
}

Task<> RoleCoordinator::report_to_log_nodes() {
  LogNodeChannels channels = create_log_node_channels(cluster_, &NodeConfig::get_rpc_address);
  for (; log_ == nullptr; co_await sleep_for(kHealthReportInterval)) {
    if (get_monotonic_time() < accepted_report_time_ + 2 * kHealthReportInterval) continue;
    if (cluster_.get_state(config_.name) != MemberState::kActive) continue;
    channels.refresh_configuration();
    // A silent log node must not delay the next report, so no response is awaited.
    const ConcurrentCalls<Ok> calls(channels, ReportStandbyHealth{config_.name, health_.get_health()},
                                    kPeerRequestTimeout);
  }
}

Task<> RoleCoordinator::read_relayed_reports() {
  LogNodeChannels channels = create_log_node_channels(cluster_, &NodeConfig::get_rpc_address);
  for (;; co_await sleep_for(kHealthReportInterval)) {
    if (health_.get_health().unreachable_page_servers.empty()) continue;
    channels.refresh_configuration();
    ConcurrentCalls<ListStandbyReports::Response> calls(channels, ListStandbyReports{}, kPeerRequestTimeout);
    std::set<NodeName> standbys;
    while (const auto response = co_await calls.wait_for_response(kHealthReportInterval)) {
      if (!response->result) continue;
      for (ReportStandbyHealth& report : *response->result) {
        if (report.standby == config_.name || !standbys.insert(report.standby).second) continue;
        std::ignore = co_await accept_report(std::move(report));  // the next report repeats a failed transfer
      }
    }
  }
}

Task<Result<Term>> RoleCoordinator::get_served_term() const {
  if (!is_serving()) co_return make_error(ErrorCode::kNotPrimary, "{} is not the primary", config_.name);
  co_return log_->get_initial_catalog()->term;
}

Task<Status> RoleCoordinator::accept_report(ReportStandbyHealth report) {
  SIDEDB_CO_TRY(co_await get_served_term());
  std::optional<RoleTransfer> transfer =
      policy_->add_report(std::move(report), health_.get_health(), *get_catalog_(), get_monotonic_time());
  if (transfer) SIDEDB_CO_TRY(co_await transfer_role(*std::move(transfer), Duration::zero(), [] { return false; }));
  co_return Ok{};
}

Task<Status> RoleCoordinator::take_over(TakeOver request) {
  stall_transfer_count_ = request.stall_transfer_count;
  election_request_.notify();
  co_return Ok{};
}

Task<Result<SwitchoverResult>> RoleCoordinator::switch_over(SwitchOver request, DisconnectCheck is_disconnected) {
  for (const TimePoint deadline = get_monotonic_time() + kSuccessorTimeout;;
       co_await sleep_for(kHealthReportInterval)) {
    SIDEDB_CO_ASSIGN(const Term term, co_await get_served_term());
    if (term != request.term) co_return make_error(ErrorCode::kNotPrimary, "term {} has ended", request.term);
    for (const auto& [name, member] : cluster_.members.list_quorum_members()) {
      if (member->state != MemberState::kActive) policy_->remove_standby(name);
    }
    const Result<NodeName> successor =
        policy_->choose_successor(request.successor, health_.get_health(), *get_catalog_(), get_monotonic_time());
    if (!successor && get_monotonic_time() < deadline) continue;
    SIDEDB_CO_TRY(successor);
    RoleTransfer transfer{*successor, "an operator has requested a switchover"};
    co_return co_await transfer_role(std::move(transfer), request.grace_period_ms * 1ms, std::move(is_disconnected));
  }
}

Task<Result<SwitchoverResult>> RoleCoordinator::transfer_role(RoleTransfer transfer, Duration grace_period,
                                                              DisconnectCheck is_canceled) {
  SIDEDB_CO_ASSIGN(const NodeConfig* successor, cluster_.get_node(transfer.successor));
  if (std::exchange(is_transferring_, true)) {
    co_return make_error(ErrorCode::kLockNotAvailable, "another switchover is in progress");
  }
  const absl::Cleanup end_transfer = [this] { is_transferring_ = false; };
  RpcChannel& channel = channels_.get_channel(successor->get_rpc_address());
  const TakeOver request{transfer.stall_transfer_count};
  TransactionGate& gate = wire_server_.get_gate();
  Duration drain_timeout = kInitialDrainTimeout;
  for (const TimePoint deadline = get_monotonic_time() + grace_period;; co_await sleep_for(kDrainRetryInterval)) {
    gate.mark_open_transactions();
    while (gate.has_marked_transactions() && get_monotonic_time() < deadline && !is_canceled()) {
      co_await sleep_for(kTransferPollInterval);
    }
    if (is_canceled()) co_return make_error(ErrorCode::kQueryCanceled, "the switchover was canceled");
    if (cluster_.get_state(successor->name) != MemberState::kActive) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} is not an active standby", successor->name);
    }
    // The successor cannot win yet. This shows that it still runs.
    if (transfer.requires_contact) SIDEDB_CO_TRY(co_await channel.call(request, kPeerRequestTimeout));
    const bool is_forced = get_monotonic_time() >= deadline;
    if (co_await gate.drain_and_close(drain_timeout, is_forced)) break;
    drain_timeout = std::min(2 * drain_timeout, kMaximumDrainTimeout);
  }
  SwitchoverResult result{config_.name, transfer.successor, gate.count_open_transactions()};
  std::string reason = fmt::format("the primary's role passes to {}, because {}", transfer.successor, transfer.reason);
  wire_server_.hand_off_connections();
  co_await log_->release_lease(transfer.successor);
  std::ignore = co_await channel.call(request, kPeerRequestTimeout);
  spawn(restart_after_sessions_end(std::move(reason)));
  co_return result;
}

Task<> RoleCoordinator::restart_after_sessions_end(std::string reason) {
  const TimePoint deadline = get_monotonic_time() + kSessionCloseTimeout;
  co_await sleep_for(kHealthReportInterval);  // for the response to SwitchOver
  while (wire_server_.get_connection_count() > 0 && get_monotonic_time() < deadline)
    co_await sleep_for(kTransferPollInterval);
  log_->restart_as_standby(std::move(reason));
}

}  // namespace sidedb
