#include "scan/scan_worker.h"

#include "log_client/cluster_identity.h"
#include "pgwire/endpoint_credentials.h"
#include "pgwire/error_counts.h"
#include "pgwire/wire_server.h"
#include "runtime/bulk_gate.h"
#include "runtime/crash_reporting.h"
#include "runtime/file_system.h"
#include "runtime/loop_threads.h"
#include "runtime/rpc.h"
#include "scan/export/export_service.h"
#include "scan/first_row_query.h"
#include "scan/offload/offload_handlers.h"
#include "scan/page_releasing_pool.h"
#include "scan/scan_session.h"

namespace sidedb {
namespace {

// Statements beyond this number wait for a thread. One that waits for its client holds none.
constexpr size_t kMaximumRunningQueries = 16;
// Distributed statements mostly wait for their fragments, so this many do not count toward that number.
constexpr size_t kMaximumCoordinatingQueries = 32;
// They read and write the spill files of fragments' outputs.
constexpr size_t kExchangeThreadCount = 2;
constexpr uint32_t kMaximumConnections = 1000;
constexpr Duration kMemoryCheckInterval = 100ms;
constexpr Duration kLogStateTimeout = 500ms;

// Sessions, scans and DuckDB run on bulk threads. The creating loop keeps status and lease renewal.
class ScanWorker final : public Node {
 public:
  ScanWorker(const ClusterConfig& cluster, const NodeConfig& config,
             std::shared_ptr<const EndpointCredentials> credentials)
      : cluster_(cluster),
        config_(config),
        gate_(BulkGate::start_gate(cluster, config)),
        session_loop_(get_environment().create_event_loop("scan-sessions", gate_->get_priority())),
        query_pool_(gate_->create_thread_pool("scan-query", kMaximumRunningQueries + kMaximumCoordinatingQueries,
                                              gate_->get_priority(), BulkClass::kScan)),
        fragment_pool_(gate_->create_thread_pool("scan-fragment", kMaximumRunningFragments, gate_->get_priority(),
                                                 BulkClass::kScan)),
        exchange_pool_(
            gate_->create_thread_pool("scan-exchange", kExchangeThreadCount, gate_->get_priority(), BulkClass::kScan)),
        lease_client_(PageClient::create(cluster, /*catalog_source=*/nullptr)),
        wire_server_(make_server_options(std::move(credentials))) {
    session_loop_.enable_time_slices();  // for the row executor
  }

  Task<Status> start_serving() {
    SIDEDB_CO_ASSIGN(std::unique_ptr<Listener> listener,
                     get_environment().get_network().listen(config_.get_sql_address()));
    wire_server_.add_handlers(rpc_server_);
    rpc_server_.add_handler<GetNodeStatus>([this](GetNodeStatus) -> Task<Result<NodeStatus>> {
      if (std::optional<NodeStatus> crash_status = get_crash_status()) co_return *std::move(crash_status);
      NodeStatus status{.is_recovering = !is_ready_, .metrics = metrics_.list_values()};
      status.metrics.merge(fragment_metrics_.list_values());
      add_error_counts(status.metrics);
      co_return status;
    });
    rpc_server_.add_handler<FindFirstRow>([this](FindFirstRow request) -> Task<Result<FindFirstRow::Response>> {
      if (!is_ready_) co_return make_error(ErrorCode::kUnavailable, "{} is starting", config_.name);
      co_return co_await run_on_loop(session_loop_, [&] { return find_first_row(get_services(), std::move(request)); });
    });
    SIDEDB_CO_TRY(rpc_server_.listen(config_.get_rpc_address()));
    SIDEDB_CO_ASSIGN(engine_, co_await run_blocking(query_pool_, [this] { return create_engine(); }));
    SIDEDB_CO_TRY(co_await run_on_loop(session_loop_, [this]() -> Task<Status> {
      snapshots_.emplace(cluster_, config_.settings, lease_, metrics_);
      load_driver_ = LoadDriver::create(cluster_, get_spill_directory(), &config_.settings);
      spawn(enforce_memory_limit_periodically());
      co_return serve_fragments();
    }));
    spawn(lease_.renew_periodically(*lease_client_, config_.settings));
    spawn(accept_connections(std::move(listener), {&session_loop_},
                             std::bind_front(&WireServer::serve_connection, &wire_server_)));
    is_ready_ = true;
    co_return Ok{};
  }

 private:
  std::string get_spill_directory() const { return config_.data_directory + "/spill"; }

  // On session_loop_. A worker that must restart does so before its first reply, so the gateway can connect again.
  Task<Result<AccessPointer>> read_login_access() {
    const Result<CatalogPointer> catalog = co_await load_driver_->read_latest_catalog();
    if (has_unchecked_term()) {
      LogNodeChannels channels = create_log_node_channels(cluster_, &NodeConfig::get_rpc_address);
      co_await restart_if_history_was_lost(channels, kLogStateTimeout);
    }
    SIDEDB_CO_TRY(catalog);
    co_return (*catalog)->access;
  }

  // On session_loop_. Sessions can grow while no query allocates memory.
  Task<> enforce_memory_limit_periodically() {
    while (true) {
      co_await sleep_for(kMemoryCheckInterval);
      if (!engine_->set_other_memory(snapshots_->get_copied_bytes())) continue;
      co_await run_blocking(exchange_pool_, [this] {
        engine_->enforce_memory_limit();
        return Ok{};
      });
    }
  }

  // On session_loop_.
  Status serve_fragments() {
    outputs_.emplace(cluster_, config_.name, *engine_, exchange_pool_, fragment_metrics_);
    fragment_runner_.emplace(*outputs_, *snapshots_, *engine_, fragment_pool_, fragment_metrics_,
                             config_.settings.thread_count);
    fragment_runner_->add_handlers(fragment_server_);
    add_offload_handlers(fragment_server_, get_services());
    add_export_handlers(
        fragment_server_, get_services(),
        gate_->create_thread_pool("scan-export", kMaximumRunningExportParts, gate_->get_priority(), BulkClass::kScan));
    spawn(fragment_runner_->drop_expired_fragments());
    fragment_server_.set_stream_wrapper(gate_->make_stream_pacer(/*is_repair=*/false));
    return fragment_server_.listen(config_.get_bulk_address());
  }

  Result<std::unique_ptr<QueryEngine>> create_engine() {
    const std::string spill_directory = get_spill_directory();
    FileSystem& file_system = get_environment().get_file_system();
    SIDEDB_TRY(file_system.remove_path(spill_directory));
    SIDEDB_TRY(file_system.create_directories(spill_directory));
    return QueryEngine::create({config_.settings.thread_count, config_.settings.memory_bytes, spill_directory,
                                config_.settings.reserved_disk_bytes, &wire_server_.get_memory_pool(),
                                config_.settings.chunk_cache_bytes});
  }

  ScanServices get_services() {
    return {*snapshots_,
            *engine_,
            query_pool_,
            query_threads_,
            coordinator_threads_,
            memory_retry_,
            config_.settings.scan_queue_timeout_ms * 1ms,
            wire_server_.get_memory_pool(),
            metrics_,
            *load_driver_,
            config_.settings,
            gate_->get_class_state(BulkClass::kScan),
            {cluster_, session_loop_, *snapshots_, *outputs_, *fragment_runner_, fragment_metrics_}};
  }

  WireServerOptions make_server_options(std::shared_ptr<const EndpointCredentials> credentials) {
    const std::vector<const NodeConfig*> workers = cluster_.list_nodes(Role::kScanWorker);
    const auto worker_index = std::ranges::find(workers, config_.name, &NodeConfig::name) - workers.begin();
    return {.create_handler = [this](SessionContext& context) -> Task<Result<std::unique_ptr<SessionHandler>>> {
              co_return create_scan_session(get_services(), context);
            },
            .setting_definitions = list_scan_settings(config_.settings),
            .first_process_id = static_cast<uint32_t>(1 + worker_index * kMaximumConnections),
            .process_id_count = kMaximumConnections,
            .memory_bytes = config_.settings.memory_bytes,
            .read_access = [this] { return read_login_access(); },
            .credentials = std::move(credentials),
            .cluster = &cluster_};
  }

  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  std::shared_ptr<BulkGate> gate_;
  EventLoop& session_loop_;
  PageReleasingPool query_pool_;
  PageReleasingPool fragment_pool_;
  Executor& exchange_pool_;
  Semaphore query_threads_{kMaximumRunningQueries};
  Semaphore coordinator_threads_{kMaximumCoordinatingQueries};
  Semaphore memory_retry_{1};
  ScanMetrics metrics_;
  FragmentMetrics fragment_metrics_;
  ReadLease lease_;
  std::unique_ptr<PageClient> lease_client_;
  std::optional<SnapshotSource> snapshots_;  // belongs to session_loop_
  std::unique_ptr<LoadDriver> load_driver_;  // too
  std::unique_ptr<QueryEngine> engine_;
  std::optional<OutputStore> outputs_;             // belongs to session_loop_
  std::optional<FragmentRunner> fragment_runner_;  // too
  RpcServer fragment_server_;
  WireServer wire_server_;
  RpcServer rpc_server_;
  bool is_ready_ = false;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_scan_worker(const ClusterConfig& cluster, const NodeConfig& config) {
  SIDEDB_CO_ASSIGN(auto credentials, read_endpoint_credentials(cluster));
  enable_crash_reporting();
  auto worker = std::make_unique<ScanWorker>(cluster, config, std::move(credentials));
  SIDEDB_CO_TRY(co_await worker->start_serving());
  co_return worker;
}

}  // namespace sidedb
