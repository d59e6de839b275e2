#include "pgwire/client_startup.h"

#include "common/serialization.h"
#include "pgwire/endpoint_credentials.h"
#include "pgwire/message_io.h"
#include "runtime/tls_stream.h"

namespace sidedb {
namespace {

constexpr uint32_t kSslRequestCode = 80'877'103;
constexpr uint32_t kGssRequestCode = 80'877'104;
// SideDB's own. The handshake between nodes follows it, and then a GatewayStartup with its length.
constexpr uint32_t kGatewayRequestCode = 80'877'200;
constexpr size_t kLengthBytes = sizeof(uint32_t);
constexpr size_t kMaximumPacketBytes = 10'000;
constexpr size_t kMaximumGatewayStartupBytes = size_t{256} << 20;

Error make_length_error(size_t size) {
  return make_error(ErrorCode::kProtocolViolation, "invalid length of startup packet: {}", size);
}

// The endpoint then expects the handshake between nodes.
Task<Result<std::unique_ptr<Stream>>> open_gateway_stream(Address endpoint, Duration connect_timeout) {
  Network& network = get_environment().get_network();
  SIDEDB_CO_ASSIGN(std::unique_ptr<Stream> stream, co_await network.connect(std::move(endpoint), connect_timeout));
  std::string packet;
  append_big_endian<uint32_t>(packet, kStartupHeaderBytes);
  append_big_endian(packet, kGatewayRequestCode);
  SIDEDB_CO_TRY(co_await stream->write(packet));
  co_return stream;
}

}  // namespace

ClientStartup::ClientStartup(std::unique_ptr<Stream> stream, const EndpointCredentials* credentials, Duration timeout)
    : stream_(std::move(stream)), credentials_(credentials) {
  // The stream that TLS wraps is this one. A failed handshake destroys it, and the caller then destroys the timer.
  timer_.start_timer(timeout, [transport = stream_.get()] { transport->close(); });
}

Task<Result<StartupPacket>> ClientStartup::read_packet() {
  while (true) {
    SIDEDB_CO_ASSIGN(const std::string bytes, co_await read_sized_bytes(kStartupHeaderBytes, kMaximumPacketBytes));
    const auto code = load_big_endian<uint32_t>(&bytes[kLengthBytes]);
    if (is_encrypted_) co_return parse_startup_packet(bytes);
    if (code == kGssRequestCode) {
      SIDEDB_CO_TRY(co_await write("N"));
    } else if (code == kSslRequestCode) {
      SIDEDB_CO_TRY(co_await answer_ssl_request());
    } else if (code == kGatewayRequestCode) {
      co_return co_await accept_gateway();  // which has required TLS of its client
    } else {
      // Most clients send cancel requests without TLS, whatever their session uses.
      Result<StartupPacket> packet = parse_startup_packet(bytes);
      if (!packet || credentials_ == nullptr || stream_->is_local() ||
          std::holds_alternative<CancelKey>(packet->request)) {
        co_return packet;
      }
      co_return Error{ErrorCode::kInvalidAuthorization, "a connection from another machine must use TLS", "",
                      "Connect with sslmode=require or stricter."};
    }
  }
}

Task<Result<std::string>> ClientStartup::read_message(char type) {
  char received_type = 0;
  SIDEDB_CO_TRY(co_await read_exactly(*stream_, {&received_type, 1}));
  if (received_type != type) {
    co_return make_error(ErrorCode::kProtocolViolation, "expected message type {:d} during startup, got {:d}", type,
                         received_type);
  }
  SIDEDB_CO_ASSIGN(const std::string bytes, co_await read_sized_bytes(kLengthBytes, kMaximumPacketBytes));
  message_bytes_ += sizeof received_type + bytes.size();
  co_return bytes.substr(kLengthBytes);
}

Task<> ClientStartup::refuse_connection(Error error) {
  if (stream_ && error.code != ErrorCode::kUnavailable) co_await send_fatal_error(*stream_, std::move(error));
}

std::unique_ptr<Stream> ClientStartup::release_stream() {
  timer_.cancel_timer();
  return std::move(stream_);
}

// The result starts with a length that counts itself.
Task<Result<std::string>> ClientStartup::read_sized_bytes(size_t minimum_size, size_t maximum_size) {
  std::string bytes(kLengthBytes, '\0');
  SIDEDB_CO_TRY(co_await read_exactly(*stream_, bytes));
  const auto size = load_big_endian<uint32_t>(bytes.data());
  if (size < minimum_size || size > maximum_size) co_return make_length_error(size);
  bytes.resize(size);
  SIDEDB_CO_TRY(co_await read_exactly(*stream_, std::span(bytes).subspan(kLengthBytes)));
  co_return bytes;
}

Task<Status> ClientStartup::answer_ssl_request() {
  if (credentials_ == nullptr) co_return co_await write("N");
  SIDEDB_CO_TRY(co_await write("S"));
  const TlsOptions options{.handshake_pool = &credentials_->handshake_pool};
  const std::shared_ptr<const EndpointSecrets> secrets = credentials_->secrets->get_value();
  SIDEDB_CO_ASSIGN(stream_, co_await start_tls(std::move(stream_), *secrets->tls_context, options));
  is_encrypted_ = true;
  certificate_hash_ = secrets->certificate_hash;
  co_return Ok{};
}

Task<Result<StartupPacket>> ClientStartup::accept_gateway() {
  Executor* const pool = credentials_ == nullptr ? nullptr : &credentials_->gateway_handshake_pool;
  Network& network = get_environment().get_network();
  SIDEDB_CO_ASSIGN(stream_, co_await network.authenticate_node(std::move(stream_), ConnectionSide::kServer, pool, {}));
  SIDEDB_CO_ASSIGN(const std::string bytes, co_await read_sized_bytes(kLengthBytes, kMaximumGatewayStartupBytes));
  SIDEDB_CO_ASSIGN(GatewayStartup startup, deserialize<GatewayStartup>(std::string_view(bytes).substr(kLengthBytes)));
  if (startup.packet.size() < kStartupHeaderBytes) co_return make_length_error(startup.packet.size());
  certificate_hash_ = std::move(startup.certificate_hash);
  gateway_request_ = GatewayRequest{std::move(startup.resumption)};
  co_return parse_startup_packet(startup.packet);
}

Task<Result<std::unique_ptr<Stream>>> connect_as_gateway(Address endpoint, GatewayStartup startup,
                                                         Duration connect_timeout) {
  const StreamFactory connect = [endpoint, connect_timeout] { return open_gateway_stream(endpoint, connect_timeout); };
  SIDEDB_CO_ASSIGN(std::unique_ptr<Stream> stream, co_await connect());
  Network& network = get_environment().get_network();
  SIDEDB_CO_ASSIGN(stream,
                   co_await network.authenticate_node(std::move(stream), ConnectionSide::kClient, nullptr, connect));
  std::string packet;
  const std::string body = serialize(startup);
  append_big_endian<uint32_t>(packet, kLengthBytes + body.size());
  SIDEDB_CO_TRY(co_await stream->write(packet.append(body)));
  co_return stream;
}

}  // namespace sidedb
