#include "scan/offload/query_loads.h"

#include "pgwire/copy_messages.h"
#include "records/copy_text.h"
#include "scan/load_privileges.h"
#include "scan/offload/result_stream.h"

namespace sidedb {
namespace {

// As InputStream, in COPY's text format. The driver stores all of it before the load begins, so a loader's repeated
// task gets the same rows.
Task<Result<std::string>> read_copy_text(ResultStream& stream) {
  SIDEDB_CO_ASSIGN(const std::string messages, co_await stream.read_messages());
  std::string chunk;
  chunk.reserve(messages.size());
  for (std::string_view rest = messages; const auto message = split_message(rest);) chunk += message->body;
  co_return chunk;
}

// The client knows neither the load nor the options of `sidedb load`.
Error convert_load_error(Error error, const SessionAuthorization& authorization, const Table& table) {
  if (error.hint.find("--") != std::string::npos || error.code == ErrorCode::kForeignKeyViolation) error.hint.clear();
  if (error.code == ErrorCode::kLoadAborted) error.code = ErrorCode::kSerializationFailure;
  return hide_unreadable_values(std::move(error), authorization, table);
}

}  // namespace

struct QueryLoads::RunningLoad {
  // As LoadOptions::confirm_publish.
  Task<Result<bool>> wait_for_confirmation(uint64_t row_count) {
    preparation.set_value(row_count);
    if (!is_confirmed && !is_canceled) co_await confirmation.wait_for(kDisconnectCheckInterval);
    if (is_canceled) co_return Error{ErrorCode::kQueryCanceled, "the primary has abandoned the load"};
    co_return is_confirmed;
  }

  void watch_connection() {
    is_canceled = is_disconnected();
    if (!is_canceled) connection_timer.start_timer(kDisconnectCheckInterval, [this] { watch_connection(); });
  }

  DisconnectCheck is_disconnected;
  ScopedTimer connection_timer;
  std::atomic<bool> is_canceled = false;
  bool is_confirmed = false;
  Notifier confirmation;
  Future<Result<uint64_t>> preparation;
  Future<Status> outcome;
};

Task<Result<uint64_t>> QueryLoads::prepare_load(PrepareQueryLoad request, DisconnectCheck is_disconnected) {
  const auto state = std::make_shared<RunningLoad>();
  state->is_disconnected = std::move(is_disconnected);
  state->watch_connection();
  loads_[request.label] = state;
  spawn(run_and_remove_load(std::move(request), state));
  co_return co_await state->preparation;
}

Task<Status> QueryLoads::publish_load(PublishQueryLoad request) {
  const auto entry = loads_.extract(request.label);
  if (!entry) {
    co_return Error{ErrorCode::kSerializationFailure, "the load of a large write was aborted before the commit", "",
                    "Nothing was written. Retry the transaction."};
  }
  entry.mapped()->is_confirmed = true;
  entry.mapped()->confirmation.notify();
  co_return co_await entry.mapped()->outcome;
}

Task<> QueryLoads::run_and_remove_load(PrepareQueryLoad request, std::shared_ptr<RunningLoad> state) {
  const std::string label = request.label;
  const Status status = co_await run_load(std::move(request), state);
  if (!status) state->preparation.set_value(status.get_error());
  state->outcome.set_value(status);
  loads_.erase(label);
}

Task<Status> QueryLoads::run_load(PrepareQueryLoad request, std::shared_ptr<RunningLoad> state) {
  OffloadedStatement statement(services_, state->is_disconnected);
  const Lsn snapshot_lsn = request.query.view.snapshot_lsn;
  const int64_t transaction_timestamp = request.query.session.transaction_timestamp;
  const int64_t statement_timestamp = request.query.session.statement_timestamp;
  SIDEDB_CO_TRY(co_await statement.prepare_query(std::move(request.query)));
  const SessionAuthorization& authorization = statement.get_settings().get_authorization();
  const auto table = std::make_shared<const Table>(std::move(request.table));
  LoadOptions options;
  options.label = request.label;
  options.mode = request.mode;
  const TextOptions& text_options = statement.get_settings().get_text_options();
  options.statement = {request.term, transaction_timestamp, statement_timestamp, text_options.extra_float_digits,
                       text_options.has_iso_intervals};
  if (request.mode != LoadMode::kUpsert) {
    options.policy = ConflictPolicy::kReplace;
    options.snapshot_lsn = snapshot_lsn;
    options.is_corrected = request.is_corrected;
    options.keeps_last_duplicate = true;  // a join may match a row several times
  }
  options.read_options.format = FileFormat::kText;
  options.read_options.has_header = false;
  options.read_options.columns = std::move(request.column_names);
  options.read_options.empty_record_policy = EmptyRecordPolicy::kSkipNone;
  options.read_options.has_only_records = true;
  options.read_options.value_format.time_zone = statement.get_settings().get_setting("TimeZone")->value;
  SIDEDB_CO_TRY(check_default_privileges(authorization, statement.get_catalog(), *table, options));

  const CopyFormat format{.null_text = std::string(kCopyTextNull),
                          .forces_quote = std::vector(statement.get_columns().size(), false)};
  const std::vector formats(statement.get_columns().size(), WireFormat::kText);
  ResultStream stream({statement.get_columns(), formats, {}, &format}, statement);
  options.inputs.push_back({.table = table->name,
                            .read_stream = [&] { return read_copy_text(stream); },
                            .stream_name = "the query's result",
                            .resolved_table = table});
  options.is_canceled = &state->is_canceled;
  options.confirm_publish = std::bind_front(&RunningLoad::wait_for_confirmation, state);
  const Result<LoadResult> result = co_await services_.load_driver.run_load(std::move(options));
  co_await stream.stop_query();
  if (!result) co_return convert_load_error(result.get_error(), authorization, *table);
  co_return Ok{};
}

}  // namespace sidedb
