// Authenticates connections between nodes with the cluster secret, and ends them when their secret is retired.
//
// A connection outlives a rotation only if both ends have the new secret. Its client proves that with a renewal: a
// second handshake, under the new secret, that names the connection. So the connection's own traffic is not affected.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/reloaded_files.h"
#include "runtime/tls_stream.h"

namespace sidedb {

// Thread-safe.
class NodeAuthenticator : public std::enable_shared_from_this<NodeAuthenticator> {
 public:
  explicit NodeAuthenticator(std::unique_ptr<ReloadedValue<TlsContext>> context) : context_(std::move(context)) {}

  // As Network::authenticate_node(). A server fails with kUnavailable after it has accepted a renewal.
  Task<Result<std::unique_ptr<Stream>>> authenticate_stream(std::unique_ptr<Stream> transport, ConnectionSide side,
                                                            Executor* handshake_pool, StreamFactory reconnect);
  std::vector<std::string> list_key_identities() const { return context_->get_value()->list_key_identities(); }

 private:
  class AuthenticatedStream;

  Task<Result<std::unique_ptr<Stream>>> perform_handshake(std::unique_ptr<Stream> transport, TlsOptions options);
  static Task<Status> renew_connection(std::shared_ptr<NodeAuthenticator> self, std::string connection_id,
                                       StreamFactory reconnect);
  // Returns once stream has been destroyed, or after closing it. reconnect is null for a server.
  Task<> watch_connection(std::weak_ptr<Stream> stream, std::string connection_id, StreamFactory reconnect);
  // These ignore a connection that has ended. Its identity is empty.
  std::string get_key_identity(const std::string& connection_id);
  void set_key_identity(const std::string& connection_id, std::string key_identity);

  const std::unique_ptr<ReloadedValue<TlsContext>> context_;
  std::mutex mutex_;
  // By connection id, the key of the connection's last handshake. Both ends may be in this process.
  absl::flat_hash_map<std::string, std::string> key_identities_;
};

}  // namespace sidedb
