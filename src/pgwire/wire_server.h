// The server side of PostgreSQL protocol 3.0.
#pragma once

#include <functional>

#include "pgwire/session_handler.h"
#include "pgwire/transaction_gate.h"

namespace sidedb {

class ClientStartup;
class ConnectionRegistry;
class RpcServer;
struct SessionActivity;
struct EndpointCredentials;

struct WireServerOptions {
  // Called on the connection's loop, after the startup parameters are applied. An error refuses the connection.
  std::function<Task<Result<std::unique_ptr<SessionHandler>>>(SessionContext&)> create_handler;
  // The endpoint's own parameters. They replace the common ones of the same name.
  std::vector<SettingDefinition> setting_definitions;
  // Process ids are taken from this range, so a proxy can route cancel requests by them. Its size limits the number of
  // connections.
  uint32_t first_process_id = 1;
  uint32_t process_id_count = 10'000;
  size_t maximum_message_bytes = size_t{128} << 20;
  // For the buffers, prepared statements, portals and computations of all connections.
  uint64_t memory_bytes = uint64_t{256} << 20;
  // The newest roles, for a login. Called on the connection's loop. If it is empty, only the built-in roles exist.
  std::function<Task<Result<AccessPointer>>()> read_access;
  // Null: there is no TLS, and no password is asked for.
  std::shared_ptr<const EndpointCredentials> credentials;
  const ClusterConfig* cluster = nullptr;  // whose sessions pg_stat_activity shows
  // Completes the server's sessions. It may be empty.
  std::function<void(std::vector<SessionActivity>&)> add_lock_activity;
};

// Thread-safe. It must outlive its connections.
class WireServer {
 public:
  explicit WireServer(WireServerOptions options);
  ~WireServer();

  // Serves stream on the current loop until the connection ends. Pass it to accept_connections().
  Task<> serve_connection(std::unique_ptr<Stream> stream);
  size_t get_connection_count() const;
  uint64_t get_memory_bytes() const { return memory_.get_size_bytes(); }
  MemoryPool& get_memory_pool() { return memory_; }
  // Ends every open connection with a FATAL error, interrupting its handler. New connections are still accepted.
  void terminate_connections(const Error& error);
  // For the requests of protocol/session_messages.h.
  void add_handlers(RpcServer& server);
  TransactionGate& get_gate() { return gate_; }
  // After the gate has closed: ends every connection such that a gateway can continue its session elsewhere.
  void hand_off_connections();

 private:
  // Fails only before it has taken the stream from client.
  Task<Status> serve_session(ClientStartup& client, StartupRequest request);

  WireServerOptions options_;
  TransactionGate gate_;
  MemoryPool memory_{options_.memory_bytes};
  std::unique_ptr<ConnectionRegistry> registry_;
};

}  // namespace sidedb
