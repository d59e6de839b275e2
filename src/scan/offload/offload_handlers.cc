#include "scan/offload/offload_handlers.h"

#include "common/weak_cache.h"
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

// By statement_id: whether the primary has ended the statement.
using EndFlags = WeakCache<uint64_t, bool>;

// The DisconnectCheck that handler gets is also true after the EndOffloadedStatement of its request.
template <typename Request>
void add_statement_handler(RpcServer& server, const std::shared_ptr<EndFlags>& end_flags, auto handler) {
  server.add_handler<Request>([end_flags, handler](Request request, const DisconnectCheck& is_disconnected) {
    const auto has_ended =
        end_flags->find_or_create_value(request.statement_id, [] { return std::make_shared<bool>(false); });
    return handler(std::move(request), [has_ended, is_disconnected] { return *has_ended || is_disconnected(); });
  });
}

}  // namespace

void add_offload_handlers(RpcServer& server, const ScanServices& services) {
  const auto end_flags = std::make_shared<EndFlags>();
  server.add_handler<EndOffloadedStatement>([end_flags](EndOffloadedStatement request) -> Task<Status> {
    if (const auto has_ended = end_flags->find_value(request.statement_id)) *has_ended = true;
    co_return Ok{};
  });
  add_statement_handler<RunOffloadedQuery>(server, end_flags, std::bind_front(run_query, services));
  add_statement_handler<FetchOffloadedRows>(
      server, end_flags, std::bind_front(&QueryStreams::fetch_rows, std::make_shared<QueryStreams>(services)));
  const auto loads = std::make_shared<QueryLoads>(services);
  add_statement_handler<PrepareQueryLoad>(server, end_flags, std::bind_front(&QueryLoads::prepare_load, loads));
  server.add_handler<PublishQueryLoad>(std::bind_front(&QueryLoads::publish_load, loads));
}

}  // namespace sidedb
