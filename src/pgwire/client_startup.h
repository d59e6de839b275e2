// A client's connection until its session starts, on a SQL endpoint or on a gateway.
#pragma once

#include "pgwire/scoped_timer.h"
#include "pgwire/startup.h"

namespace sidedb {

struct EndpointCredentials;

// It belongs to the stream's loop. It closes the stream unless release_stream() is called within timeout, and it reads
// only messages of a bounded size, and no byte beyond them.
class ClientStartup {
 public:
  static constexpr Duration kDefaultTimeout = 30s;

  // credentials outlives this object. If it is null, TLS is declined.
  ClientStartup(std::unique_ptr<Stream> stream, const EndpointCredentials* credentials,
                Duration timeout = kDefaultTimeout);

  // Starts TLS if the client asks for it, and returns the first packet after that. A session from another machine
  // without TLS is kInvalidAuthorization.
  Task<Result<StartupPacket>> read_packet();
  // The body of the next message, which must have the given type.
  Task<Result<std::string>> read_message(char type);
  Task<Status> write(std::string_view bytes) { return stream_->write(bytes); }
  // Sends error with severity FATAL, unless the connection is lost.
  Task<> refuse_connection(Error error);

  // Of the certificate that the client was shown, here or by a gateway. Empty if the client does not use TLS.
  const std::string& get_certificate_hash() const { return certificate_hash_; }
  std::unique_ptr<Stream> release_stream();

 private:
  Task<Result<std::string>> read_sized_bytes(size_t minimum_size);
  Task<Status> answer_ssl_request();
  Task<Status> accept_gateway();

  std::unique_ptr<Stream> stream_;  // null during a handshake, and after a failed one
  const EndpointCredentials* credentials_;
  ScopedTimer timer_;
  bool is_encrypted_ = false;  // or forwarded by a gateway, which has applied the same rule to its client
  std::string certificate_hash_;
};

// For a gateway: opens a connection, authenticated as a node, on which it then sends a client's first packet.
// certificate_hash is that of the client's ClientStartup.
Task<Result<std::unique_ptr<Stream>>> connect_as_gateway(Address endpoint, std::string certificate_hash,
                                                         Duration connect_timeout);

}  // namespace sidedb
