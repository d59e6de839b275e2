#include "scan/offload/query_streams.h"

#include "scan/offload/result_stream.h"

namespace sidedb {

struct QueryStreams::RunningQuery {
  RunningQuery(const ScanServices& services, DisconnectCheck is_disconnected)
      : statement(services, std::move(is_disconnected)) {}

  OffloadedStatement statement;
  std::vector<WireFormat> formats;
  std::optional<ResultStream> result;
  bool is_reading = false;
};

Task<Result<OffloadedRows>> QueryStreams::fetch_rows(FetchOffloadedRows request, DisconnectCheck is_disconnected) {
  if (request.query) {
    const auto query = std::make_shared<RunningQuery>(services_, is_disconnected);
    SIDEDB_CO_TRY(co_await query->statement.prepare_query(*std::move(request.query)));
    if (!queries_.emplace(request.statement_id, query).second)
      co_return make_error(ErrorCode::kProtocolViolation, "stream {} exists already", request.statement_id);
    query->formats.assign(query->statement.get_columns().size(), WireFormat::kBinary);
    query->result.emplace(DataRowEncoder{query->statement.get_columns(), query->formats}, query->statement);
    spawn(remove_after_disconnect(request.statement_id, std::move(is_disconnected)));
  }
  const auto entry = queries_.find(request.statement_id);
  if (entry == queries_.end() || entry->second->is_reading)
    co_return make_error(ErrorCode::kUnavailable, "stream {} is not open for a fetch", request.statement_id);
  const std::shared_ptr<RunningQuery> query = entry->second;
  query->is_reading = true;
  Result<std::string> messages = co_await query->result->read_messages();
  query->is_reading = false;
  SIDEDB_CO_TRY(messages);
  co_return OffloadedRows{*std::move(messages)};
}

Task<> QueryStreams::remove_after_disconnect(uint64_t stream_id, DisconnectCheck is_disconnected) {
  const std::shared_ptr<RunningQuery> query = queries_.at(stream_id);
  // The disconnect interrupts the statement, and so ends a read.
  while (!is_disconnected() || query->is_reading) co_await sleep_for(kDisconnectCheckInterval);
  queries_.erase(stream_id);
  co_await query->result->stop_query();
}

}  // namespace sidedb
