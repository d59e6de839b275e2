// The scan worker's side of protocol/offload_messages.h.
#pragma once

#include "runtime/rpc.h"
#include "scan/scan_services.h"

namespace sidedb {

// server serves its requests on the event loop of services.
void add_offload_handlers(RpcServer& server, const ScanServices& services);

}  // namespace sidedb
