#include "runtime/rpc.h"

#include "runtime/credential_files.h"
#include "runtime/disk_reserve.h"
#include "runtime/frame_connection.h"
#include "runtime/log_contact.h"
#include "runtime/log_locations.h"
#include "runtime/node.h"
#include "runtime/running_settings.h"
#include "runtime/socket_network.h"
#include "runtime/version_marker.h"

namespace sidedb {
namespace {

constexpr Duration kConnectTimeout = 2s;
// A connection on which calls time out for this long with nothing received is replaced: after a partition heals, a new
// connection works sooner than TCP's retransmission back-off.
constexpr Duration kSilenceLimit = 1s;
// A large response fails if no byte of it arrives within this time, or within the call's timeout if that is longer.
constexpr Duration kTransferStallTimeout = 3s;
constexpr size_t kMaximumCallsPerConnection = 65'536;
// Of a connection's first frame, whose payload is Address::node_name. It has no response.
constexpr uint32_t kReceiverMethodId = compute_method_id("node.name_receiver");
// Of its next frame, whose payload is from encode_log_locations(). It has no response either.
constexpr uint32_t kLocationsMethodId = compute_method_id("node.name_log_locations");

NodeName own_node_name;

struct ErrorResponse {
  Error error;
};

Status check_message_size(size_t size) {
  if (size <= kMaximumRpcMessageBytes) return Ok{};
  return make_error(ErrorCode::kProgramLimitExceeded, "an RPC message of {} bytes exceeds the limit of {}", size,
                    kMaximumRpcMessageBytes);
}

Task<Result<std::string>> fail_call(Error error) { co_return error; }

Task<> send_response(std::shared_ptr<FrameConnection> connection, uint64_t call_id, Task<Result<std::string>> handler,
                     std::shared_ptr<size_t> running_count) {
  ++*running_count;
  Result<std::string> response = co_await handler;
  --*running_count;
  if (response) {
    if (const Status status = check_message_size(response->size()); !status) response = status.get_error();
  }
  const bool is_error = !response;
  connection->queue_frame(
      {call_id, 0, is_error, is_error ? serialize(ErrorResponse{response.get_error()}) : *std::move(response)});
}

}  // namespace

// One connection attempt and the calls made on it.
struct RpcChannel::Session {
  using Response = Future<Result<std::string>>;

  Address address;
  std::shared_ptr<FrameConnection> connection = std::make_shared<FrameConnection>();
  std::map<uint64_t, Response> pending_calls;
  uint64_t last_call_id = 0;
  std::optional<TimePoint> first_timeout_since_receive;
  uint64_t received_bytes_at_timeout = 0;
  Stream* handshake_stream = nullptr;  // set until it is attached to connection

  void close() const {
    connection->close();
    if (handshake_stream != nullptr) handshake_stream->close();
  }

  static Task<> run(std::shared_ptr<Session> session) {
    const Error cause = (co_await session->receive_responses()).get_error();
    session->connection->close();
    for (const auto& [call_id, response] : session->pending_calls) {
      response.set_value(make_error(ErrorCode::kUnavailable, "{}: {}", session->address, cause.message));
    }
  }

  // Returns only with an error.
  Task<Status> receive_responses() {
    Network& network = get_environment().get_network();
    const StreamFactory connect = [&network, address = address] { return network.connect(address, kConnectTimeout); };
    SIDEDB_CO_ASSIGN(auto transport, co_await connect());
    if (connection->is_closed()) transport->close();
    handshake_stream = transport.get();
    auto stream = co_await network.authenticate_node(std::move(transport), ConnectionSide::kClient, nullptr, connect);
    handshake_stream = nullptr;
    SIDEDB_CO_TRY(stream);
    connection->attach_stream(*std::move(stream));
    for (;;) {
      SIDEDB_CO_ASSIGN(Frame frame, co_await connection->read_frame());
      const auto call = pending_calls.find(frame.call_id);
      if (call == pending_calls.end()) continue;
      if (frame.is_error) {
        SIDEDB_CO_ASSIGN(ErrorResponse response, deserialize<ErrorResponse>(frame.payload));
        call->second.set_value(std::move(response.error));
      } else {
        call->second.set_value(std::move(frame.payload));
      }
      pending_calls.erase(call);
    }
  }

  static Task<Result<std::string>> wait_for_response(std::shared_ptr<Session> session, uint64_t call_id,
                                                     Response response, bool has_large_response, Duration timeout) {
    const FrameConnection& connection = *session->connection;
    uint64_t received_bytes = connection.get_received_bytes();
    std::optional<Result<std::string>> result = co_await response.wait_for(timeout);
    // The response may also be queued behind that of an earlier call.
    while (!result && has_large_response && connection.get_incoming_call_id().value_or(call_id + 1) <= call_id &&
           connection.get_received_bytes() > received_bytes) {
      received_bytes = connection.get_received_bytes();
      result = co_await response.wait_for(std::max(timeout, kTransferStallTimeout));
    }
    if (result) co_return *std::move(result);
    session->pending_calls.erase(call_id);
    const TimePoint now = get_monotonic_time();
    if (!session->first_timeout_since_receive || connection.get_received_bytes() > session->received_bytes_at_timeout) {
      session->first_timeout_since_receive = now;
      session->received_bytes_at_timeout = connection.get_received_bytes();
    }
    if (now - *session->first_timeout_since_receive >= kSilenceLimit) session->close();
    co_return make_error(ErrorCode::kTimeout, "{}: no response within {} ms", session->address, timeout / 1ms);
  }
};

RpcChannel::RpcChannel(Address address) : address_(std::move(address)) {}

RpcChannel::~RpcChannel() {
  if (session_) session_->close();
}

bool RpcChannel::is_congested() const { return session_ && session_->connection->is_congested(); }

Task<Result<std::string>> RpcChannel::send_request(uint32_t method_id, std::string payload, bool is_compressible,
                                                   bool has_large_response, Duration timeout) {
  if (const Status status = check_message_size(payload.size()); !status) return fail_call(status.get_error());
  const bool needs_session = !session_ || session_->connection->is_closed();
  if (needs_session) {
    session_ = std::make_shared<Session>(address_);
    if (!address_.node_name.empty())
      session_->connection->queue_frame({0, kReceiverMethodId, false, address_.node_name});
    if (std::string locations = encode_log_locations(); !locations.empty())
      session_->connection->queue_frame({0, kLocationsMethodId, false, std::move(locations)});
  }
  if (is_congested()) {
    return fail_call(make_error(ErrorCode::kUnavailable, "{}: the send queue is full", address_));
  }
  const uint64_t call_id = ++session_->last_call_id;
  const Session::Response& response = session_->pending_calls[call_id];
  session_->connection->queue_frame(
      {call_id, method_id, false, std::move(payload), get_environment().log_identity.get_identity()}, is_compressible);
  if (needs_session) spawn(Session::run(session_));
  return Session::wait_for_response(session_, call_id, response, has_large_response, timeout);
}

Status check_cluster_id(ClusterId receiver, ClusterId sender) {
  if (!receiver || !sender || receiver == sender) return Ok{};
  return make_error(ErrorCode::kUnavailable, "the node belongs to cluster {}, but the request is from cluster {}",
                    receiver, sender);
}

void set_own_node_name(NodeName name) { own_node_name = std::move(name); }

RpcServer::RpcServer() {
  set_sender_check([](const LogIdentity& sender) {
    return check_cluster_id(get_environment().log_identity.get_identity().cluster_id, sender.cluster_id);
  });
  add_handler<AnnounceLogNodes>(
      [](AnnounceLogNodes request) -> Task<Result<uint64_t>> { co_return LogContact::receive_announcement(request); });
  add_handler<CheckLogContact>([](CheckLogContact) -> Task<Result<bool>> { co_return LogContact::is_log_reachable(); });
  add_handler<GetProcessUsage>(
      [](GetProcessUsage) -> Task<Result<ProcessUsage>> { co_return get_environment().get_process_usage(); });
  add_handler<GetSupportedVersion>(
      [](GetSupportedVersion) -> Task<Result<ClusterVersion>> { co_return get_supported_cluster_version(); });
  add_handler<GetRunningSettings>(
      [](GetRunningSettings) -> Task<Result<SettingNumbers>> { co_return list_running_settings(); });
  add_handler<GetDiskReserve>([](GetDiskReserve) { return read_disk_reserve(); });
  add_handler<WriteVersionMarker>([](WriteVersionMarker request) { return write_version_marker(request.version); });
  add_handler<ListKeyIdentities>(
      [](ListKeyIdentities) -> Task<Result<ListKeyIdentities::Response>> { co_return list_node_key_identities(); });
  add_handler<GetFirstTerm>(
      [](GetFirstTerm) -> Task<Result<Term>> { co_return get_environment().log_identity.first_term.load(); });
  add_handler<Echo>([](Echo request) -> Task<Result<EchoResponse>> {
    co_return EchoResponse{std::string(std::min(request.response_bytes, kMaximumEchoBytes), '\0')};
  });
}

void RpcServer::add_raw_handler(uint32_t method_id, RawHandler handler) {
  SIDEDB_CHECK(handlers_.emplace(method_id, std::move(handler)).second, "method id {} is registered twice", method_id);
}

Status RpcServer::listen(const Address& address, std::vector<EventLoop*> loops) {
  SIDEDB_ASSIGN(auto listener, get_environment().get_network().listen(address));
  if (loops.empty()) loops.push_back(&get_current_loop());
  spawn(accept_connections(std::move(listener), std::move(loops),
                           [this](std::unique_ptr<Stream> stream) { return serve_connection(std::move(stream)); }));
  return Ok{};
}

Task<> RpcServer::serve_connection(std::unique_ptr<Stream> stream) const {
  Result<std::unique_ptr<Stream>> authenticated = co_await get_environment().get_network().authenticate_node(
      std::move(stream), ConnectionSide::kServer, nullptr, {});
  if (!authenticated) co_return;
  const auto connection = std::make_shared<FrameConnection>();
  const auto running_count = std::make_shared<size_t>();
  const DisconnectCheck is_disconnected = [connection] { return connection->is_closed(); };
  connection->attach_stream(wrap_stream_(*std::move(authenticated)));
  while (const Result<Frame> request = co_await connection->read_frame()) {
    if (request->method_id == kReceiverMethodId) {
      if (!own_node_name.empty() && request->payload != own_node_name) break;
      continue;
    }
    if (request->method_id == kLocationsMethodId) {
      if (follows_other_log_nodes(request->payload)) break;
      continue;
    }
    const auto handler = handlers_.find(request->method_id);
    spawn(send_response(connection, request->call_id,
                        handler != handlers_.end()
                            ? handler->second(request->payload, request->sender, is_disconnected)
                            : fail_call(make_error(ErrorCode::kProtocolViolation,
                                                   "this address serves no RPC method with id {}", request->method_id)),
                        running_count));
    while (connection->is_congested() || *running_count >= kMaximumCallsPerConnection) co_await sleep_for(1ms);
  }
  connection->close();
}

}  // namespace sidedb
