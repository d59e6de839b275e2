#include "gateway/gateway.h"

#include <absl/cleanup/cleanup.h>

#include <list>

#include "gateway/backend_connection.h"
#include "gateway/backend_pool.h"
#include "gateway/primary_session.h"
#include "gateway/proxy_buffer.h"
#include "pgwire/connection_registry.h"
#include "pgwire/endpoint_credentials.h"
#include "pgwire/peer_monitor.h"

namespace sidedb {
namespace {

// After a switchover, the last messages of the previous primary may still be on their way.
constexpr Duration kHandOffTimeout = 50ms;
constexpr Duration kSessionResumptionTimeout = 1s;
constexpr Duration kResumptionPollInterval = 5ms;
constexpr Duration kScanRetryInterval = 50ms;
// Of the cancel requests that are on their way to servers, each with its own TLS handshakes. Beyond it, only those with
// the key of one of this gateway's sessions with the primary are delivered.
constexpr size_t kMaximumBroadcastCancelCount = 256;
// Of the cancel requests whose connections stay open until the other gateways have answered. Further ones are forwarded
// without that wait, so a silent gateway cannot exhaust the descriptors of the others.
constexpr size_t kMaximumWaitingCancelCount = 128;

// Copies until either stream fails, then closes both, which ends the copy in the other direction.
Task<Ok> copy_stream(Stream& source, Stream& destination) {
  ProxyBuffer buffer;
  while (const Result<std::string_view> bytes = co_await buffer.read_bytes(source)) {
    if (const Status status = co_await destination.write(*bytes); !status) break;
  }
  source.close();
  destination.close();
  co_return Ok{};
}

// The sessions with the primary that one event loop relays.
class PrimaryProxy {
 public:
  PrimaryProxy(const ClusterConfig& cluster, int64_t state_bytes)
      : available_state_bytes_(state_bytes), locator_(cluster, [this](Term) { spawn(leave_replaced_primary()); }) {}

  const NodeConfig* find_primary() const { return locator_.get_primary().node; }

  Task<> relay_session(std::unique_ptr<Stream> client, GatewayStartup startup) {
    const auto session =
        std::make_shared<PrimarySession>(std::move(client), std::move(startup), locator_, available_state_bytes_);
    const auto entry = sessions_.insert(sessions_.end(), session.get());
    co_await session->relay_session();
    sessions_.erase(entry);
  }

  // Returns false if no session has key.
  Task<bool> record_cancel_request(CancelKey key) {
    co_return std::ranges::any_of(sessions_,
                                  [key](PrimarySession* session) { return session->record_cancel_request(key); });
  }

  // As ResumeSessions.
  Task<Status> resume_sessions(TimePoint request_time) {
    const TimePoint deadline = request_time + kSessionResumptionTimeout;
    if (sessions_.empty()) co_return Ok{};
    const std::optional<PrimaryLocation> primary =
        co_await locator_.wait_for_primary(request_time, deadline - get_monotonic_time());
    for (; primary && get_monotonic_time() < deadline; co_await sleep_for(kResumptionPollInterval)) {
      if (std::ranges::count_if(sessions_, &PrimarySession::request_resumption) == 0) co_return Ok{};
    }
    co_return make_error(ErrorCode::kTimeout, "not all sessions were resumed within {} s",
                         kSessionResumptionTimeout / 1s);
  }

 private:
  Task<> leave_replaced_primary() {
    co_await sleep_for(kHandOffTimeout);
    for (PrimarySession* session : sessions_) session->leave_replaced_primary();
  }

  int64_t available_state_bytes_;
  std::list<PrimarySession*> sessions_;
  PrimaryLocator locator_;
};

// The loop that starts it relays the scans, so that their results never delay a transaction.
class Gateway final : public Node {
 public:
  Gateway(const ClusterConfig& cluster, NodeName name, std::shared_ptr<const EndpointCredentials> credentials)
      : cluster_(cluster), name_(std::move(name)), credentials_(std::move(credentials)), scan_workers_(cluster) {}

  Task<Status> start_serving(const NodeConfig& config) {
    Network& network = get_environment().get_network();
    SIDEDB_CO_ASSIGN(std::unique_ptr<Listener> scan_listener, network.listen(config.get_sql_address()));
    SIDEDB_CO_ASSIGN(std::unique_ptr<Listener> primary_listener, network.listen(config.get_bulk_address()));
    rpc_server_.add_handler<GetNodeStatus>([this](GetNodeStatus) -> Task<Result<NodeStatus>> {
      co_return NodeStatus{
          .metrics = {{"scan_connections", scan_session_count_}, {"primary_connections", primary_session_count_}}};
    });
    rpc_server_.add_handler<ResumeSessions>([this](ResumeSessions) { return resume_sessions(); });
    rpc_server_.add_handler<RecordCancelRequest>([this](RecordCancelRequest request) -> Task<Status> {
      co_await record_cancel_request(request.key);
      co_return Ok{};
    });
    std::vector<EventLoop*> loops(config.settings.thread_count);
    const int64_t state_bytes = config.settings.memory_bytes / loops.size();
    for (EventLoop*& loop : loops) {
      loop = &get_environment().create_event_loop("relay", Priority::kInteractive);
      auto proxy = co_await run_on_loop(*loop, [&]() -> Task<std::unique_ptr<PrimaryProxy>> {
        co_return std::make_unique<PrimaryProxy>(cluster_, state_bytes);
      });
      primary_proxies_[loop] = std::move(proxy);
    }
    SIDEDB_CO_TRY(rpc_server_.listen(config.get_rpc_address()));
    spawn(scan_workers_.probe_members());
    spawn(accept_connections(std::move(scan_listener), {&get_current_loop()}, [this](std::unique_ptr<Stream> client) {
      return serve_client(std::move(client), Role::kScanWorker);
    }));
    spawn(accept_connections(std::move(primary_listener), std::move(loops), [this](std::unique_ptr<Stream> client) {
      return serve_client(std::move(client), Role::kPrimary);
    }));
    co_return Ok{};
  }

 private:
  PrimaryProxy& get_primary_proxy() const { return *primary_proxies_.at(&get_current_loop()); }

  Task<Status> resume_sessions() const {
    const TimePoint request_time = get_monotonic_time();
    for (const auto& entry : primary_proxies_)
      SIDEDB_CO_TRY(co_await run_on_loop(*entry.first, [&] { return entry.second->resume_sessions(request_time); }));
    co_return Ok{};
  }

  // The session may be waiting for a primary, which then does not know it. Returns false if no session has key.
  Task<bool> record_cancel_request(CancelKey key) const {
    for (const auto& entry : primary_proxies_) {
      const bool has_session =
          co_await run_on_loop(*entry.first, [&] { return entry.second->record_cancel_request(key); });
      if (has_session) co_return true;
    }
    co_return false;
  }

  Task<> process_cancel_request(Role role, CancelKey key, std::string packet) {
    bool has_session = false;
    if (role == Role::kPrimary) has_session = co_await record_cancel_request(key);
    std::vector<Future<Status>> deliveries;
    if (role == Role::kPrimary && !has_session) {
      for (const NodeConfig* gateway : cluster_.list_nodes(Role::kGateway)) {
        if (gateway->name != name_) deliveries.push_back(start_task(forward_cancel_request(*gateway, key)));
      }
    }
    if (++broadcast_cancel_count_ <= kMaximumBroadcastCancelCount || has_session)
      co_await broadcast_cancel_request(list_cancel_targets(role), std::move(packet));
    --broadcast_cancel_count_;
    const absl::Cleanup end_wait = [this] { --waiting_cancel_count_; };
    if (++waiting_cancel_count_ > kMaximumWaitingCancelCount) co_return;
    for (const Future<Status>& delivery : deliveries) std::ignore = co_await delivery;
  }

  Task<> serve_client(std::unique_ptr<Stream> stream, Role role) {
    ClientStartup client(std::move(stream), credentials_.get());
    const Result<StartupPacket> packet = co_await client.read_packet();
    if (!packet) co_return co_await client.refuse_connection(packet.get_error());
    // A client takes the end of its cancel connection to mean that the request has been processed.
    if (const auto* key = std::get_if<CancelKey>(&packet->request))
      co_return co_await process_cancel_request(role, *key, packet->bytes);
    std::atomic<uint64_t>& session_count = role == Role::kPrimary ? primary_session_count_ : scan_session_count_;
    ++session_count;
    const absl::Cleanup end_session = [&] { --session_count; };
    GatewayStartup startup{packet->bytes, client.get_certificate_hash()};
    Status status = check_session_limits(role);
    // From release_stream() on, the server limits the time of the authentication.
    if (status && role == Role::kPrimary) {
      co_return co_await get_primary_proxy().relay_session(client.release_stream(), std::move(startup));
    }
    if (status) status = co_await relay_scan_session(client, std::move(startup));
    if (!status) co_await client.refuse_connection(status.get_error());
  }

  // Behind a load balancer, the session may belong to another gateway.
  std::vector<const NodeConfig*> list_cancel_targets(Role role) const {
    std::vector<const NodeConfig*> nodes;
    if (role == Role::kPrimary) {
      if (const NodeConfig* primary = get_primary_proxy().find_primary()) nodes.push_back(primary);
      return nodes;
    }
    for (const Backend& backend : scan_workers_.get_backends()) {
      if (backend.connection_count > 0 || backend.is_serving) nodes.push_back(&backend.config);
    }
    return nodes;
  }

  // A session takes two descriptors. Analysts leave half of them to the application.
  Status check_session_limits(Role role) const {
    const size_t session_limit = get_client_descriptor_limit() / 2;
    if (primary_session_count_ + scan_session_count_ > session_limit) return make_descriptor_limit_error(session_limit);
    if (lacks_spare_descriptors()) return make_descriptor_limit_error(primary_session_count_ + scan_session_count_ - 1);
    if (role == Role::kScanWorker && scan_session_count_ > session_limit / 2)
      return make_descriptor_limit_error(session_limit / 2);
    return Ok{};
  }

  // Fails only before the first byte of a reply.
  Task<Status> relay_scan_session(ClientStartup& client_startup, GatewayStartup startup) {
    const TimePoint deadline = get_monotonic_time() + kBackendTimeout;
    for (std::string failure;; co_await sleep_for(kScanRetryInterval)) {
      const Duration timeout = deadline - get_monotonic_time();
      if (timeout <= Duration::zero()) co_return make_no_backend_error("scan worker", failure);
      const BackendPool::Reservation backend = co_await scan_workers_.reserve_backend(timeout);
      if (!backend) co_return make_no_backend_error("scan worker", failure);
      const Status status = co_await relay_to_scan_worker(client_startup, backend->config, startup);
      if (status) co_return status;
      failure = status.get_error().message;
    }
  }

  // Fails, without having used client_startup, if worker ends the connection before its first reply.
  static Task<Status> relay_to_scan_worker(ClientStartup& client_startup, const NodeConfig& worker,
                                           GatewayStartup startup) {
    SIDEDB_CO_ASSIGN(const std::unique_ptr<Stream> server,
                     co_await open_backend_connection(worker, std::move(startup)));
    ProxyBuffer buffer;
    ScopedTimer timer;
    timer.start_timer(ClientStartup::kDefaultTimeout, [&server] { server->close(); });
    SIDEDB_CO_ASSIGN(const std::string_view first_reply, co_await buffer.read_bytes(*server));
    timer.cancel_timer();
    const std::unique_ptr<Stream> client = client_startup.release_stream();
    if (const Status status = co_await client->write(first_reply); !status) co_return Ok{};
    PeerMonitor client_monitor(*client);
    PeerMonitor server_monitor(*server);
    const Future<> replies = start_task(copy_stream(*server, *client));
    co_await copy_stream(*client, *server);
    co_await replies;
    co_return Ok{};
  }

  const ClusterConfig& cluster_;
  const NodeName name_;
  const std::shared_ptr<const EndpointCredentials> credentials_;
  std::atomic<uint64_t> primary_session_count_ = 0;
  std::atomic<uint64_t> scan_session_count_ = 0;
  std::atomic<size_t> broadcast_cancel_count_ = 0;
  std::atomic<size_t> waiting_cancel_count_ = 0;
  BackendPool scan_workers_;
  std::map<EventLoop*, std::unique_ptr<PrimaryProxy>> primary_proxies_;
  RpcServer rpc_server_;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_gateway(const ClusterConfig& cluster, const NodeConfig& config) {
  SIDEDB_CO_ASSIGN(auto credentials, read_endpoint_credentials(cluster));
  auto gateway = std::make_unique<Gateway>(cluster, config.name, std::move(credentials));
  SIDEDB_CO_TRY(co_await gateway->start_serving(config));
  co_return gateway;
}

}  // namespace sidedb
