// Typed request-response calls between nodes, multiplexed over TCP and batched per event-loop iteration.
//
// A request is a serializable aggregate (common/serialization.h) with two more members:
//   static constexpr std::string_view kMethod = "role.verb_noun";
//   using Response = ...;
// With `static constexpr bool kIsCompressible = true`, it is compressed on its way to another machine.
// With `static constexpr bool kHasLargeResponse = true`, a call outlasts its timeout while the response is arriving.
// A server refuses the requests of another cluster, except those with `static constexpr bool kIsForAnyCluster = true`.
// A call is sent at most once. After kUnavailable or kTimeout its outcome is unknown. The handlers of calls made on one
// channel start in the order of the calls, unless the connection broke between them.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/serialization.h"
#include "runtime/future.h"
#include "runtime/network.h"

namespace sidedb {

constexpr size_t kMaximumRpcMessageBytes = size_t{1} << 30;

// FNV-1a of the method's name.
consteval uint32_t compute_method_id(std::string_view method) {
  uint32_t hash = 2166136261;
  for (const char character : method) hash = (hash ^ static_cast<uint8_t>(character)) * 16777619;
  return hash;
}

template <typename Request>
concept CompressibleRequest = Request::kIsCompressible;

template <typename Request>
concept RequestForAnyCluster = Request::kIsForAnyCluster;

template <typename Request>
concept RequestWithLargeResponse = Request::kHasLargeResponse;

// kUnavailable if both ids are known and differ.
Status check_cluster_id(ClusterId receiver, ClusterId sender);

// Makes the servers of this process close connections that are meant for another node, as after a stale DNS record.
// Otherwise one node could count as two copies of a commit or of a load. Call it before any server listens.
void set_own_node_name(NodeName name);

// A response may name one large string, as `static constexpr auto kBulkField = &Response::field`. That string's buffer
// becomes the message's, and the other fields and their size follow it, so neither side copies it.
template <typename Response>
concept HasBulkField = requires { Response::kBulkField; };

template <typename Response>
std::string serialize_response(Response response) {
  if constexpr (HasBulkField<Response>) {
    std::string payload = std::exchange(response.*Response::kBulkField, {});
    const uint64_t bulk_size = payload.size();
    append_serialized(payload, response);
    append_fixed(payload, bulk_size);
    return payload;
  } else {
    return serialize(response);
  }
}

template <typename Response>
Result<Response> deserialize_response(std::string payload) {
  if constexpr (HasBulkField<Response>) {
    const size_t end = payload.size() - std::min(payload.size(), sizeof(uint64_t));
    const size_t bulk_size = end == 0 ? 0 : std::min<uint64_t>(load_fixed<uint64_t>(&payload[end]), end);
    SIDEDB_ASSIGN(Response response,
                  deserialize<Response>(std::string_view(payload).substr(bulk_size, end - bulk_size)));
    payload.resize(bulk_size);
    response.*Response::kBulkField = std::move(payload);
    return response;
  } else {
    return deserialize<Response>(payload);
  }
}

// The client side of a connection, which is opened on demand and reopened after a failure. It belongs to the event loop
// that makes its calls. Destroying it fails the pending calls.
class RpcChannel {
 public:
  explicit RpcChannel(Address address);
  RpcChannel(const RpcChannel&) = delete;
  ~RpcChannel();

  // Queues the request at once: it need not outlive this call, and several calls can be in flight. The returned task
  // must be awaited; timeout counts from then.
  template <typename Request>
  Task<Result<typename Request::Response>> call(const Request& request, Duration timeout) {
    return decode_response<typename Request::Response>(send_request(compute_method_id(Request::kMethod),
                                                                    serialize(request), CompressibleRequest<Request>,
                                                                    RequestWithLargeResponse<Request>, timeout));
  }

  const Address& get_address() const { return address_; }
  // True while calls fail with kUnavailable because the send queue is full.
  bool is_congested() const;

 private:
  struct Session;

  Task<Result<std::string>> send_request(uint32_t method_id, std::string payload, bool is_compressible,
                                         bool has_large_response, Duration timeout);

  template <typename Response>
  static Task<Result<Response>> decode_response(Task<Result<std::string>> payload_task) {
    SIDEDB_CO_ASSIGN(std::string payload, co_await payload_task);
    co_return deserialize_response<Response>(std::move(payload));
  }

  Address address_;
  std::shared_ptr<Session> session_;
};

// One channel per address, for one event loop.
class RpcChannelPool {
 public:
  RpcChannel& get_channel(const Address& address) { return channels_.try_emplace(address, address).first->second; }

 private:
  std::map<Address, RpcChannel> channels_;
};

// Returns true once the connection of a request has closed, as when its caller has exited. For that connection's loop.
using DisconnectCheck = std::function<bool()>;

// Serves requests concurrently. Register all handlers before listen(). The server must live as long as its node.
class RpcServer {
 public:
  RpcServer();

  // handler is called as Task<Result<Request::Response>>(Request), on the loop of the request's connection.
  // It may take a DisconnectCheck as a second parameter.
  template <typename Request, typename Handler>
  void add_handler(Handler handler) {
    add_raw_handler(compute_method_id(Request::kMethod), [this, handler = std::move(handler)](
                                                             std::string_view payload, const LogIdentity& sender,
                                                             const DisconnectCheck& is_disconnected) {
      const Status status = RequestForAnyCluster<Request> ? Status(Ok{}) : check_sender_(sender);
      Result<Request> request = status ? deserialize<Request>(payload) : Result<Request>(status.get_error());
      if constexpr (std::is_invocable_v<const Handler&, Request, DisconnectCheck>) {
        return run_handler<Request>(handler, std::move(request), is_disconnected);
      } else {
        return run_handler<Request>(handler, std::move(request));
      }
    });
  }

  // Each accepted stream is replaced by what wrapper returns for it. Call it before listen().
  using StreamWrapper = std::function<std::unique_ptr<Stream>(std::unique_ptr<Stream>)>;
  void set_stream_wrapper(StreamWrapper wrapper) { wrap_stream_ = std::move(wrapper); }

  // Replaces the comparison with the process's cluster id. check must be thread-safe. Call it before listen().
  using SenderCheck = std::function<Status(const LogIdentity& sender)>;
  void set_sender_check(SenderCheck check) { check_sender_ = std::move(check); }

  // Connections are spread over loops; by default all use the calling loop.
  Status listen(const Address& address, std::vector<EventLoop*> loops = {});

 private:
  using RawHandler = std::function<Task<Result<std::string>>(std::string_view payload, const LogIdentity& sender,
                                                             const DisconnectCheck& is_disconnected)>;

  template <typename Request, typename Handler, typename... Arguments>
  static Task<Result<std::string>> run_handler(const Handler& handler, Result<Request> request,
                                               Arguments... arguments) {
    SIDEDB_CO_TRY(request);
    SIDEDB_CO_ASSIGN(typename Request::Response response,
                     co_await handler(*std::move(request), std::move(arguments)...));
    co_return serialize_response(std::move(response));
  }

  void add_raw_handler(uint32_t method_id, RawHandler handler);
  Task<> serve_connection(std::unique_ptr<Stream> stream) const;

  std::map<uint32_t, RawHandler> handlers_;
  SenderCheck check_sender_;
  StreamWrapper wrap_stream_ = std::identity();
};

}  // namespace sidedb
