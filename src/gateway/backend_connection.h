// The gateway's connections to the primary and to scan workers.
#pragma once

#include "pgwire/client_startup.h"

namespace sidedb {

// How long a new connection waits for a server. It is longer than a failover of the primary.
constexpr Duration kBackendTimeout = 5s;

// kTimeout if node does not complete the handshake, as when it is stopped, or once is_replaced returns true.
Task<Result<std::unique_ptr<Stream>>> open_backend_connection(
    const NodeConfig& node, GatewayStartup startup, std::function<bool()> is_replaced = [] { return false; });

// Returns when each of nodes has processed the request, or is too slow to. Only the one that has the session acts on
// it.
Task<> broadcast_cancel_request(std::vector<const NodeConfig*> nodes, std::string packet);

// For a gateway. A primary does not know the sessions that are waiting for it, so their gateway keeps the request.
struct RecordCancelRequest {
  static constexpr std::string_view kMethod = "gateway.record_cancel_request";
  using Response = Ok;
  CancelKey key;
};

// Sends RecordCancelRequest, with the timeout of broadcast_cancel_request().
Task<Status> forward_cancel_request(const NodeConfig& gateway, CancelKey key);

Error make_no_backend_error(std::string_view role, std::string detail = {});

}  // namespace sidedb
