#include "primary/primary.h"

#include <spdlog/spdlog.h>

#include "log_client/settings_follower.h"
#include "page_client/read_coalescer.h"
#include "pgwire/endpoint_credentials.h"
#include "pgwire/error_counts.h"
#include "pgwire/wire_server.h"
#include "primary/bulk_governor.h"
#include "primary/ddl/bulk_ddl_client.h"
#include "primary/failover/role_coordinator.h"
#include "primary/locks/lock_activity.h"
#include "primary/session.h"
#include "primary/transaction_engine.h"
#include "protocol/controller_heartbeat.h"
#include "runtime/rpc.h"
#include "sql/sql_session.h"

namespace sidedb {
namespace {

// A session keeps its process id at a failover, so each process takes new ones from another range.
uint32_t draw_first_process_id() {
  constexpr uint32_t kRangeCount = 200'000;
  constexpr uint32_t kLastScanProcessId = 10'000'000;
  return kLastScanProcessId + 1 + get_environment().draw_random() % kRangeCount * WireServerOptions().process_id_count;
}

// The loop that starts it serves the RPCs and is the engine's maintenance loop. SQL runs on loops of its own.
class Primary final : public PrimaryNode {
 public:
  Primary(const ClusterConfig& cluster, const NodeConfig& config,
          std::shared_ptr<const EndpointCredentials> credentials)
      : cluster_(cluster),
        config_(config),
        governor_(cluster, config.settings),
        wire_server_({.create_handler = [this](SessionContext& connection) { return create_handler(connection); },
                      .first_process_id = draw_first_process_id(),
                      .memory_bytes = config.settings.memory_bytes,
                      .read_access = [this] { return engine_->read_access(); },
                      .credentials = std::move(credentials),
                      .cluster = &cluster,
                      .add_lock_activity =
                          [this](auto& sessions) { add_lock_activity(engine_->get_shared_state(), sessions); }}) {}

  Status start() {
    rpc_server_.add_handler<GetNodeStatus>([this](GetNodeStatus) { return get_status(); });
    rpc_server_.add_handler<ProposeChange>([this](ProposeChange request, DisconnectCheck is_disconnected) {
      return propose_change(std::move(request), std::move(is_disconnected));
    });
    rpc_server_.add_handler<ProposePlacement>(
        [this](ProposePlacement request) { return propose_change(std::move(request)); });
    rpc_server_.add_handler<ProposeRestoreStep>([this](auto request) { return propose_change(std::move(request)); });
    rpc_server_.add_handler<ListLaggingServers>([this](ListLaggingServers) { return list_lagging_servers(); });
    rpc_server_.add_handler<ReportBulkUsage>(
        [this](ReportBulkUsage report) { return accept_bulk_report(std::move(report)); });
    rpc_server_.add_handler<SendControllerHeartbeat>([this](auto request) { return accept_heartbeat(request); });
    wire_server_.add_handlers(rpc_server_);
    role_coordinator_.add_handlers(rpc_server_);
    SIDEDB_TRY(rpc_server_.listen(config_.get_rpc_address()));
    spawn(become_primary());
    return Ok{};
  }

  std::unique_ptr<EngineSession> create_engine_session() override {
    return is_active_ ? engine_->create_session() : nullptr;
  }

 private:
  Task<> become_primary() {
    std::vector<EventLoop*> sql_loops;
    for (uint64_t i = 0; i < std::max<uint64_t>(config_.settings.thread_count, 1); ++i) {
      sql_loops.push_back(&get_environment().create_event_loop(fmt::format("sql-{}", i), Priority::kInteractive));
      sql_loops.back()->enable_time_slices();
      statement_caches_.try_emplace(sql_loops.back(), config_.settings.thread_count, config_.settings.memory_bytes);
    }
    get_environment().dedicate_cores(sql_loops);

    log_ = co_await role_coordinator_.win_election();
    // The next poll may be a second away, and values such as replica_count have lasting effects.
    adopt_setting_overrides(cluster_, log_->get_initial_catalog()->settings);
    engine_.emplace(config_.settings, *log_, cluster_, [this](RoutingCatalogSource source) {
      return PageClient::create(cluster_, std::move(source), &read_coalescer_);
    });
    engine_->set_bulk_ddl_client(bulk_ddl_client_);
    Result<std::unique_ptr<Listener>> listener = get_environment().get_network().listen(config_.get_sql_address());
    if (!listener) co_return get_environment().terminate_node(listener.get_error().message);
    controller_heartbeat_time_ = get_monotonic_time();
    is_active_ = true;
    role_coordinator_.start_serving(*log_, [this] { return engine_->get_catalog(); });
    spawn(govern_bulk_work());
    spdlog::info("serving SQL on {} as the primary of term {}", config_.get_sql_address(),
                 log_->get_initial_catalog()->term);
    co_await accept_connections(*std::move(listener), std::move(sql_loops), [this](std::unique_ptr<Stream> stream) {
      return wire_server_.serve_connection(std::move(stream));
    });
  }

  Task<Result<std::unique_ptr<SessionHandler>>> create_handler(SessionContext& connection) {
    std::unique_ptr<EngineSession> session = engine_->create_session();
    static_cast<Session&>(*session).get_lock_owner().set_process_id(connection.get_process_id());
    co_return create_sql_session(std::move(session), config_.settings, statement_caches_.at(&get_current_loop()),
                                 connection);
  }

  Task<> govern_bulk_work() {
    for (;; co_await sleep_for(LatencyTarget::kTickInterval)) {
      governor_.run_tick(engine_->get_latencies(), get_monotonic_time());
    }
  }

  Task<Result<ReportBulkUsage::Response>> accept_bulk_report(ReportBulkUsage report) {
    if (!is_active_) co_return make_standby_error();
    if (const Lsn version = cluster_.members.get_version(); std::exchange(governed_membership_, version) != version) {
      governor_.add_nodes(cluster_);
    }
    co_return governor_.accept_report(report, get_monotonic_time());
  }

  Task<Result<std::set<NodeName>>> list_lagging_servers() const {
    if (!is_active_ || !log_->has_lease()) co_return make_standby_error();
    co_return engine_->list_lagging_servers();
  }

  Task<Result<uint64_t>> accept_heartbeat(SendControllerHeartbeat request) {
    if (!is_active_ || !log_->has_lease()) co_return make_standby_error();
    if (request.epoch && request.epoch >= controller_epoch_) {
      controller_epoch_ = request.epoch;
      controller_heartbeat_time_ = get_monotonic_time();
    }
    co_return static_cast<uint64_t>((get_monotonic_time() - controller_heartbeat_time_) / 1ms);
  }

  Error make_standby_error() const { return make_error(ErrorCode::kNotPrimary, "{} is a standby", config_.name); }

  Task<Result<NodeStatus>> get_status() const {
    if (!is_active_) co_return NodeStatus{};
    NodeStatus status{.is_active = role_coordinator_.is_serving(), .metrics = engine_->get_metrics()};
    add_error_counts(status.metrics);
    status.metrics["connections"] = wire_server_.get_connection_count();
    status.metrics["session_memory_bytes"] = wire_server_.get_memory_bytes();
    status.metrics["forwarded_read_messages"] = read_coalescer_.get_forwarded_message_count();
    governor_.add_to_metrics(status.metrics);
    co_return status;
  }

  template <typename... Arguments>
  Task<Result<ProposalResult>> propose_change(Arguments... arguments) {
    if (!is_active_) co_return make_standby_error();
    co_return co_await engine_->propose_change(std::move(arguments)...);
  }

  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  ReadCoalescer read_coalescer_{get_environment().create_event_loop("page-read", Priority::kInteractive), cluster_,
                                config_.host};
  BulkGovernor governor_;
  Lsn governed_membership_;  // the version of the members that governor_ knows
  Lsn controller_epoch_;     // the latest that has sent a heartbeat
  TimePoint controller_heartbeat_time_;
  BulkDdlClient bulk_ddl_client_{cluster_};
  std::unique_ptr<LogWriter> log_;
  std::optional<TransactionEngine> engine_;
  std::atomic<bool> is_active_ = false;  // log_ and engine_ are set
  std::map<const EventLoop*, StatementCache> statement_caches_;
  WireServer wire_server_;
  RoleCoordinator role_coordinator_{cluster_, config_, wire_server_};
  RpcServer rpc_server_;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_primary(const ClusterConfig& cluster, const NodeConfig& config) {
  SIDEDB_CO_ASSIGN(auto credentials, read_endpoint_credentials(cluster));
  auto primary = std::make_unique<Primary>(cluster, config, std::move(credentials));
  SIDEDB_CO_TRY(primary->start());
  co_return std::move(primary);
}

}  // namespace sidedb
