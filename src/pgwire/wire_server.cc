#include "pgwire/wire_server.h"

#include "pgwire/authentication.h"
#include "pgwire/connection_registry.h"
#include "pgwire/peer_monitor.h"

namespace sidedb {

WireServer::WireServer(WireServerOptions options)
    : options_(std::move(options)),
      registry_(std::make_unique<ConnectionRegistry>(options_.first_process_id, options_.process_id_count)) {}

WireServer::~WireServer() = default;

Task<> WireServer::serve_connection(std::unique_ptr<Stream> stream) {
  ClientStartup client(std::move(stream), options_.credentials.get());
  Result<StartupPacket> packet = co_await client.read_packet();
  if (!packet) co_return co_await client.refuse_connection(packet.get_error());
  if (const auto* cancel_key = std::get_if<CancelKey>(&packet->request)) {
    co_return co_await registry_->cancel_statement(*cancel_key);
  }
  auto& request = std::get<StartupRequest>(packet->request);
  Result<Login> login = co_await authenticate_client(client, request, options_);
  if (!login) co_return co_await client.refuse_connection(login.get_error());
  co_await serve_session(client.release_stream(), std::move(request), *std::move(login));
}

Task<> WireServer::serve_session(std::unique_ptr<Stream> stream, StartupRequest request, Login login) {
  Stream& client = *stream;
  const auto connection = std::make_shared<Connection>(std::move(stream), std::move(request), options_, memory_);
  PeerMonitor monitor(client);
  connection->get_settings().set_login(std::move(login));
  const Result<CancelKey> key = registry_->add_connection(connection);
  co_await connection->serve_client(key);
  if (key) registry_->remove_connection(key->process_id);
}

size_t WireServer::get_connection_count() const { return registry_->get_connection_count(); }

void WireServer::terminate_connections(const Error& error) { registry_->terminate_connections(error); }

}  // namespace sidedb
