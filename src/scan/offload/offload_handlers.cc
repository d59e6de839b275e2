#include "scan/offload/offload_handlers.h"

#include "scan/offload/message_buffer.h"
#include "scan/offload/offloaded_statement.h"
#include "scan/offload/query_loads.h"
#include "scan/offload/query_streams.h"

namespace sidedb {
namespace {

// Stops the query when its result exceeds a limit of the request.
class BoundedResult final : public MessageBuffer {
 public:
  BoundedResult(const DataRowEncoder& encoder, ComputationControl& control, const RunOffloadedQuery& request)
      : MessageBuffer(encoder, control), request_(request) {}

  bool is_too_large() const {
    return get_row_count() > request_.maximum_row_count || get_buffered_bytes() > request_.maximum_bytes;
  }
  bool should_flush() const override { return is_too_large() || get_buffered_bytes() > memory_.get_size_bytes(); }
  Task<Status> flush() override {
    if (is_too_large()) co_return Error{ErrorCode::kProgramLimitExceeded, "the result exceeds the request's limits"};
    co_return memory_.set_bytes(get_computation_control().get_memory(), 2 * get_buffered_bytes());
  }

 private:
  const RunOffloadedQuery& request_;
  MemoryCharge memory_;
};

Task<Result<OffloadedRows>> run_query(ScanServices services, RunOffloadedQuery request,
                                      DisconnectCheck is_disconnected) {
  OffloadedStatement statement(services, std::move(is_disconnected));
  SIDEDB_CO_TRY(co_await statement.prepare_query(std::move(request.query)));
  const std::vector formats(statement.get_columns().size(), WireFormat::kBinary);
  BoundedResult result({statement.get_columns(), formats}, statement.get_computation_control(), request);
  const Status status = co_await statement.execute_query(result);
  if (result.is_too_large()) co_return OffloadedRows{.is_complete = false};
  SIDEDB_CO_TRY(status);
  co_return OffloadedRows{result.take_messages()};
}

}  // namespace

void add_offload_handlers(RpcServer& server, const ScanServices& services) {
  server.add_handler<RunOffloadedQuery>(std::bind_front(run_query, services));
  server.add_handler<FetchOffloadedRows>(
      std::bind_front(&QueryStreams::fetch_rows, std::make_shared<QueryStreams>(services)));
  const auto loads = std::make_shared<QueryLoads>(services);
  server.add_handler<PrepareQueryLoad>(std::bind_front(&QueryLoads::prepare_load, loads));
  server.add_handler<PublishQueryLoad>(std::bind_front(&QueryLoads::publish_load, loads));
}

}  // namespace sidedb
