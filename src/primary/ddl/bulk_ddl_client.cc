#include "primary/ddl/bulk_ddl_client.h"

#include "bulk_load/table_copy_source.h"
#include "runtime/node_probe.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr Duration kQueryTimeout = 24h;
constexpr Duration kHealthCheckInterval = 5s;

// Waits as long as the worker answers status requests.
Task<Result<FindFirstRow::Response>> run_query(const NodeConfig& worker, const FindFirstRow& request) {
  RpcChannel channel(worker.get_rpc_address());
  co_return co_await wait_while_node_responds(worker, start_task(channel.call(request, kQueryTimeout)),
                                              kHealthCheckInterval);
}

}  // namespace

BulkDdlClient::BulkDdlClient(const ClusterConfig& cluster) : cluster_(cluster) {}

BulkDdlClient::~BulkDdlClient() = default;

Task<Status> BulkDdlClient::copy_table(TableCopy copy, std::shared_ptr<const std::atomic<bool>> is_canceled) {
  std::call_once(loop_creation_,
                 [this] { loop_ = &get_environment().create_event_loop("ddl", Priority::kForeground); });
  LoadOptions options;
  options.label = fmt::format("ddl-{}-{:016x}", copy.target->name, get_environment().draw_random());
  options.source = create_table_copy_source(std::move(copy));
  options.policy = ConflictPolicy::kKeepNewer;
  options.is_canceled = is_canceled.get();
  SIDEDB_CO_TRY(co_await run_on_loop(*loop_, [&] {
    if (!driver_) driver_ = LoadDriver::create(cluster_);
    return driver_->run_load(std::move(options));
  }));
  co_return Ok{};
}

Task<Result<FindFirstRow::Response>> BulkDdlClient::find_first_row(FindFirstRow request) const {
  Result<FindFirstRow::Response> result = Error{ErrorCode::kUnavailable, "the cluster has no scan worker"};
  for (const NodeConfig* worker : cluster_.list_nodes(Role::kScanWorker)) {
    result = co_await run_query(*worker, request);
    if (result || !is_retryable(result.get_error().code)) break;
  }
  co_return result;
}

}  // namespace sidedb
