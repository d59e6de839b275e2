// Offloaded queries whose results the primary fetches in parts.
#pragma once

#include "protocol/offload_messages.h"
#include "runtime/rpc.h"
#include "scan/scan_services.h"

namespace sidedb {

// Belongs to the event loop of services, and lives as long as its node.
class QueryStreams {
 public:
  explicit QueryStreams(const ScanServices& services) : services_(services) {}

  Task<Result<OffloadedRows>> fetch_rows(FetchOffloadedRows request, DisconnectCheck is_disconnected);

 private:
  struct RunningQuery;

  Task<> remove_after_disconnect(uint64_t stream_id, DisconnectCheck is_disconnected);

  const ScanServices services_;
  std::map<uint64_t, std::shared_ptr<RunningQuery>> queries_;
};

}  // namespace sidedb
