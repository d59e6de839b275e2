// A scan worker's part of `sidedb export`.
#pragma once

#include "runtime/rpc.h"
#include "scan/scan_services.h"

namespace sidedb {

constexpr size_t kMaximumRunningExportParts = 6;

// server belongs to the event loop of services. pool encodes and stores the files, and lives as long as its node.
void add_export_handlers(RpcServer& server, const ScanServices& services, Executor& pool);

}  // namespace sidedb
