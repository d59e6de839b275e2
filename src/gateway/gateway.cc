#include "gateway/gateway.h"

#include <absl/cleanup/cleanup.h>

#include "gateway/backend_pool.h"
#include "pgwire/client_startup.h"
#include "pgwire/connection_registry.h"
#include "pgwire/endpoint_credentials.h"
#include "pgwire/peer_monitor.h"

namespace sidedb {
namespace {

constexpr size_t kProxyBufferBytes = size_t{64} << 10;
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kCancelTimeout = 1s;
// Longer than a failover of the primary.
constexpr Duration kBackendTimeout = 5s;
constexpr Duration kReplacementCheckInterval = 500ms;

// Copies until either stream fails, then closes both, which ends the copy in the other direction.
Task<Ok> copy_stream(Stream& source, Stream& destination) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(kProxyBufferBytes);
  while (true) {
    const Result<size_t> size = co_await source.read_some({buffer.get(), kProxyBufferBytes});
    if (!size) break;
    if (const Status status = co_await destination.write({buffer.get(), *size}); !status) break;
  }
  source.close();
  destination.close();
  co_return Ok{};
}

// Returns a connection on which startup_packet has been sent.
Task<Result<std::unique_ptr<Stream>>> open_connection(Address address, std::string startup_packet,
                                                      std::string certificate_hash) {
  SIDEDB_CO_ASSIGN(std::unique_ptr<Stream> stream,
                   co_await connect_as_gateway(address, std::move(certificate_hash), kConnectTimeout));
  SIDEDB_CO_TRY(co_await stream->write(startup_packet));
  co_return stream;
}

// Returns when the server has closed the connection, or is too slow to.
Task<Status> deliver_cancel_request(Address address, std::string packet) {
  SIDEDB_CO_ASSIGN(const std::unique_ptr<Stream> stream, co_await open_connection(address, packet, ""));
  const EventLoop::TimerId timer =
      get_current_loop().start_timer(get_monotonic_time() + kCancelTimeout, [&stream] { stream->close(); });
  char byte = 0;
  std::ignore = co_await stream->read_some({&byte, 1});
  get_current_loop().cancel_timer(timer);
  co_return Ok{};
}

using CredentialsPointer = std::shared_ptr<const EndpointCredentials>;

// One listening address and the nodes behind it.
class Proxy {
 public:
  Proxy(const ClusterConfig& cluster, CredentialsPointer credentials, size_t& total_session_count, bool is_primary)
      : pool_(cluster, is_primary),
        credentials_(std::move(credentials)),
        total_session_count_(total_session_count),
        is_primary_(is_primary) {}

  void start_serving(std::unique_ptr<Listener> listener) {
    spawn(pool_.probe_members());
    spawn(accept_connections(std::move(listener), {&get_current_loop()},
                             [this](std::unique_ptr<Stream> client) { return serve_client(std::move(client)); }));
  }

  uint64_t count_connections() const {
    uint64_t count = 0;
    for (const Backend& backend : pool_.get_backends()) count += backend.connection_count;
    return count;
  }

 private:
  Task<> serve_client(std::unique_ptr<Stream> stream) {
    ClientStartup client(std::move(stream), credentials_.get());
    const Result<StartupPacket> packet = co_await client.read_packet();
    if (!packet) co_return co_await client.refuse_connection(packet.get_error());
    if (std::holds_alternative<CancelKey>(packet->request)) co_return co_await broadcast_cancel_request(packet->bytes);
    const Status status = co_await forward_connection(client, packet->bytes);
    if (!status) co_await client.refuse_connection(status.get_error());
  }

  // A client takes the end of its cancel connection to mean that the request has been processed.
  Task<> broadcast_cancel_request(std::string packet) const {
    std::vector<Future<Status>> deliveries;
    for (const Backend& backend : pool_.get_backends()) {
      // Behind a load balancer, the session may belong to another gateway.
      if (backend.connection_count == 0 && !backend.is_serving) continue;
      deliveries.push_back(start_task(deliver_cancel_request(backend.config.get_sql_address(), packet)));
    }
    // A stopped node does not complete the handshake.
    const TimePoint deadline = get_monotonic_time() + kCancelTimeout;
    for (const Future<Status>& delivery : deliveries) co_await delivery.wait_for(deadline - get_monotonic_time());
  }

  // Fails only before the first byte of a reply.
  Task<Status> forward_connection(ClientStartup& startup, std::string startup_packet) {
    // A session takes two descriptors. Analysts leave half of them to the application.
    const size_t session_limit = get_client_descriptor_limit() / 2;
    if (total_session_count_ >= session_limit) co_return make_descriptor_limit_error(session_limit);
    if (!is_primary_ && count_connections() >= session_limit / 2)
      co_return make_descriptor_limit_error(session_limit / 2);
    ++total_session_count_;
    const absl::Cleanup end_session = [this] { --total_session_count_; };
    const BackendPool::Reservation backend = co_await pool_.reserve_backend(kBackendTimeout);
    if (!backend) co_return make_unavailable_error({});
    const Result<std::unique_ptr<Stream>> server =
        co_await open_connection(backend->config.get_sql_address(), startup_packet, startup.get_certificate_hash());
    if (!server) co_return make_unavailable_error(server.get_error().message);
    // From here on, the server limits the time of the authentication.
    const std::unique_ptr<Stream> client = startup.release_stream();
    PeerMonitor client_monitor(*client);
    PeerMonitor server_monitor(**server);
    const Future<> replies = start_task(copy_stream(**server, *client));
    const Future<> requests = start_task(copy_stream(*client, **server));
    while (!co_await requests.wait_for(kReplacementCheckInterval)) {
      // A stopped primary never closes its connections.
      if (!is_primary_ || !pool_.is_replaced(*backend)) continue;
      client->close();
      (*server)->close();
    }
    co_await replies;
    co_return Ok{};
  }

  Error make_unavailable_error(std::string detail) const {
    return {ErrorCode::kCannotConnectNow, is_primary_ ? "no primary is available" : "no scan worker is available",
            std::move(detail), "Retry the connection; \"sidedb status\" shows which nodes are down."};
  }

  BackendPool pool_;
  CredentialsPointer credentials_;
  size_t& total_session_count_;  // of both proxies
  bool is_primary_;
};

class Gateway final : public Node {
 public:
  Gateway(const ClusterConfig& cluster, const CredentialsPointer& credentials)
      : scan_proxy_(cluster, credentials, session_count_, /*is_primary=*/false),
        primary_proxy_(cluster, credentials, session_count_, /*is_primary=*/true) {}

  Status start_serving(const NodeConfig& config) {
    Network& network = get_environment().get_network();
    SIDEDB_ASSIGN(std::unique_ptr<Listener> scan_listener, network.listen(config.get_sql_address()));
    SIDEDB_ASSIGN(std::unique_ptr<Listener> primary_listener, network.listen(config.get_bulk_address()));
    rpc_server_.add_handler<GetNodeStatus>([this](GetNodeStatus) -> Task<Result<NodeStatus>> {
      co_return NodeStatus{.metrics = {{"scan_connections", scan_proxy_.count_connections()},
                                       {"primary_connections", primary_proxy_.count_connections()}}};
    });
    SIDEDB_TRY(rpc_server_.listen(config.get_rpc_address()));
    scan_proxy_.start_serving(std::move(scan_listener));
    primary_proxy_.start_serving(std::move(primary_listener));
    return Ok{};
  }

 private:
  size_t session_count_ = 0;
  Proxy scan_proxy_;
  Proxy primary_proxy_;
  RpcServer rpc_server_;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_gateway(const ClusterConfig& cluster, const NodeConfig& config) {
  SIDEDB_CO_ASSIGN(const CredentialsPointer credentials, read_endpoint_credentials(cluster));
  auto gateway = std::make_unique<Gateway>(cluster, credentials);
  SIDEDB_CO_TRY(gateway->start_serving(config));
  co_return gateway;
}

}  // namespace sidedb
