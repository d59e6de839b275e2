#include "gateway/backend_connection.h"

#include "runtime/future.h"
#include "runtime/shared_channel.h"

namespace sidedb {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kReplacementCheckInterval = 50ms;
constexpr Duration kCancelTimeout = 1s;

Task<Status> deliver_cancel_request(const NodeConfig& node, GatewayStartup startup) {
  SIDEDB_CO_ASSIGN(const std::unique_ptr<Stream> stream, co_await open_backend_connection(node, std::move(startup)));
  ScopedTimer timer;
  timer.start_timer(kCancelTimeout, [&stream] { stream->close(); });
  char byte = 0;
  std::ignore = co_await stream->read_some({&byte, 1});
  co_return Ok{};
}

}  // namespace

Task<Result<std::unique_ptr<Stream>>> open_backend_connection(const NodeConfig& node, GatewayStartup startup,
                                                              std::function<bool()> is_replaced) {
  const auto connection = start_task(connect_as_gateway(node.get_sql_address(), std::move(startup), kConnectTimeout));
  const TimePoint deadline = get_monotonic_time() + kHandshakeTimeout;
  while (get_monotonic_time() < deadline && !is_replaced()) {
    auto stream = co_await connection.wait_for(kReplacementCheckInterval);
    if (stream) co_return *std::move(stream);
  }
  co_return make_error(ErrorCode::kTimeout, "{} has not completed the handshake", node.name);
}

Task<> broadcast_cancel_request(std::vector<const NodeConfig*> nodes, std::string packet) {
  std::vector<Future<Status>> deliveries;
  deliveries.reserve(nodes.size());
  for (const NodeConfig* node : nodes) deliveries.push_back(start_task(deliver_cancel_request(*node, {packet})));
  const TimePoint deadline = get_monotonic_time() + kCancelTimeout;
  for (const Future<Status>& delivery : deliveries) co_await delivery.wait_for(deadline - get_monotonic_time());
}

Task<Status> forward_cancel_request(const NodeConfig& gateway, CancelKey key) {
  const std::shared_ptr<RpcChannel> channel = acquire_shared_channel(gateway.get_rpc_address());
  co_return co_await channel->call(RecordCancelRequest{key}, kCancelTimeout);
}

Error make_no_backend_error(std::string_view role, std::string detail) {
  return {ErrorCode::kCannotConnectNow, fmt::format("no {} is available", role), std::move(detail),
          "Retry the connection; \"sidedb status\" shows which nodes are down."};
}

}  // namespace sidedb
