// Loads whose input is the result of an offloaded query.
#pragma once

#include "protocol/offload_messages.h"
#include "runtime/rpc.h"
#include "scan/scan_services.h"

namespace sidedb {

// Belongs to the event loop of services, and lives as long as its node.
class QueryLoads {
 public:
  explicit QueryLoads(const ScanServices& services) : services_(services) {}

  Task<Result<uint64_t>> prepare_load(PrepareQueryLoad request, DisconnectCheck is_disconnected);
  Task<Status> publish_load(PublishQueryLoad request);

 private:
  struct RunningLoad;

  Task<> run_and_remove_load(PrepareQueryLoad request, std::shared_ptr<RunningLoad> state);
  Task<Status> run_load(PrepareQueryLoad request, std::shared_ptr<RunningLoad> state);

  const ScanServices services_;
  std::map<std::string, std::shared_ptr<RunningLoad>> loads_;  // by label
};

}  // namespace sidedb
