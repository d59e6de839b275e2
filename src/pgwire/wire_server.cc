#include "pgwire/wire_server.h"

#include "catalog/databases.h"
#include "pgwire/authentication.h"
#include "pgwire/connection_limits.h"
#include "pgwire/peer_monitor.h"
#include "runtime/rpc.h"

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
  const Status status = co_await serve_session(client, std::get<StartupRequest>(std::move(packet->request)));
  if (!status) co_await client.refuse_connection(status.get_error());
}

Task<Status> WireServer::serve_session(ClientStartup& client, StartupRequest request) {
  request.cluster = options_.cluster;
  SessionStart start{.gateway_request = client.take_gateway_request()};
  start.permit = co_await gate_.acquire_permit();
  if (!start.permit) co_return make_hand_off_error();
  std::optional<RoleId> resumed_role;
  std::optional<CancelKey> resumed_key;
  if (start.gateway_request && start.gateway_request->resumption) {
    SIDEDB_CO_ASSIGN(SessionIdentity identity, read_session_identity(start.gateway_request->resumption->state));
    resumed_role = identity.login_role;
    resumed_key = identity.cancel_key;
    start.database = identity.database;
    start.default_settings = std::move(identity.default_settings);
  }
  SIDEDB_CO_ASSIGN(Login login, co_await authenticate_client(client, request, options_, resumed_role));
  // An endpoint without a catalog has one database.
  SIDEDB_CO_ASSIGN(const ObjectId database_id,
                   options_.read_access ? resolve_database(*login.access, request.database) : ObjectId());
  if (resumed_role && database_id != start.database) {
    co_return make_error(ErrorCode::kAdminShutdown, "terminating connection because database \"{}\" was dropped",
                         request.database);
  }
  start.database = database_id;
  start.input_offset = client.get_message_bytes();
  if (!resumed_role) start.default_settings = list_session_defaults(*login.access, login.role, database_id);
  std::unique_ptr<Stream> owned_stream = client.release_stream();
  Stream& stream = *owned_stream;
  const auto connection =
      std::make_shared<Connection>(std::move(owned_stream), std::move(request), options_, memory_, gate_);
  PeerMonitor monitor(stream);
  connection->get_settings().set_login(login);
  Result<CancelKey> key = registry_->add_connection(connection, login.role, database_id, resumed_key);
  if (key && !resumed_role) {
    const std::string& database = connection->get_startup_request().database;
    const Status status = co_await check_connection_limits(options_.cluster, *registry_, login, database);
    if (!status) registry_->remove_connection(std::exchange(key, status.get_error())->process_id);
  }
  login.access = nullptr;  // it would keep this version of the catalog's grants until the session ends
  // hand_off_connections() may have run during the login.
  Result<CancelKey> admission = gate_.is_closed() ? make_hand_off_error() : key;
  co_await connection->serve_client(std::move(admission), std::move(start));
  if (key) registry_->remove_connection(key->process_id);
  co_return Ok{};
}

void WireServer::add_handlers(RpcServer& server) {
  server.add_handler<ListSessions>([this](ListSessions) -> Task<Result<ListSessions::Response>> {
    std::vector<SessionActivity> sessions = co_await registry_->list_sessions();
    if (options_.add_lock_activity && !sessions.empty()) options_.add_lock_activity(sessions);
    co_return sessions;
  });
  server.add_handler<CountSessions>(
      [this](CountSessions request) -> Task<Result<SessionCounts>> { co_return registry_->count_sessions(request); });
  server.add_handler<SignalSession>([this](SignalSession request) { return registry_->signal_session(request); });
}

size_t WireServer::get_connection_count() const { return registry_->get_connection_count(); }

void WireServer::terminate_connections(const Error& error) {
  registry_->post_to_connections([error](Connection& connection) { connection.terminate(error); });
}

void WireServer::hand_off_connections() { registry_->post_to_connections(&Connection::hand_off_session); }

}  // namespace sidedb
