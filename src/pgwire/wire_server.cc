#include "pgwire/wire_server.h"

#include "pgwire/connection_registry.h"

namespace sidedb {

WireServer::WireServer(WireServerOptions options)
    : options_(std::move(options)),
      registry_(std::make_unique<ConnectionRegistry>(options_.first_process_id, options_.process_id_count)) {}

WireServer::~WireServer() = default;

Task<> WireServer::serve_connection(std::unique_ptr<Stream> stream) {
  Result<StartupPacket> packet = co_await read_startup_packet(*stream);
  if (!packet) {
    if (!packet.has_error(ErrorCode::kUnavailable)) co_await send_fatal_error(*stream, packet.get_error());
  } else if (const auto* cancel_key = std::get_if<CancelKey>(&packet->request)) {
    co_await registry_->cancel_statement(*cancel_key);
  } else {
    const auto connection = std::make_shared<Connection>(
        std::move(stream), std::get<StartupRequest>(std::move(packet->request)), options_, memory_);
    const Result<CancelKey> key = registry_->add_connection(connection);
    co_await connection->serve_client(key);
    if (key) registry_->remove_connection(key->process_id);
  }
}

size_t WireServer::get_connection_count() const { return registry_->get_connection_count(); }

void WireServer::terminate_connections(const Error& error) { registry_->terminate_connections(error); }

}  // namespace sidedb
