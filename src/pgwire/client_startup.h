// A client's connection until its session starts, on a SQL endpoint or on a gateway.
#pragma once

#include "pgwire/resumption/resumption_messages.h"
#include "pgwire/scoped_timer.h"
#include "pgwire/startup.h"

namespace sidedb {

struct EndpointCredentials;

struct GatewayRequest {
  std::optional<SessionResumption> resumption;  // of a session that another server has authenticated
};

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
  // The total size of the messages that read_message() has read.
  uint64_t get_message_bytes() const { return message_bytes_; }
  // Set if the peer is a gateway.
  std::optional<GatewayRequest> take_gateway_request() { return std::move(gateway_request_); }
  std::unique_ptr<Stream> release_stream();

 private:
  Task<Result<std::string>> read_sized_bytes(size_t minimum_size, size_t maximum_size);
  Task<Status> answer_ssl_request();
  Task<Result<StartupPacket>> accept_gateway();

  std::unique_ptr<Stream> stream_;  // null during a handshake, and after a failed one
  const EndpointCredentials* credentials_;
  ScopedTimer timer_;
  uint64_t message_bytes_ = 0;
  bool is_encrypted_ = false;
  std::string certificate_hash_;
  std::optional<GatewayRequest> gateway_request_;
};

// What a gateway sends first.
struct GatewayStartup {
  std::string packet;            // the client's first one
  std::string certificate_hash;  // of the client's ClientStartup
  std::optional<SessionResumption> resumption;
};

// For a gateway: opens a connection, authenticated as a node, and sends startup.
Task<Result<std::unique_ptr<Stream>>> connect_as_gateway(Address endpoint, GatewayStartup startup,
                                                         Duration connect_timeout);

}  // namespace sidedb
