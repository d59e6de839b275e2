#include "scan/export/export_service.h"

#include "pgwire/frontend_messages.h"
#include "pgwire/message_io.h"
#include "scan/export/table_export.h"
#include "scan/offload/message_buffer.h"
#include "scan/offload/offloaded_statement.h"
#include "sql/system/user_object_names.h"
#include "types/binary_format.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumExportFileBytes = uint64_t{128} << 20;
// All open files take up to half of memory_bytes, with the spare capacity of their buffers.
constexpr uint64_t kExportFileMemoryDivisor = 4 * kMaximumRunningExportParts;
constexpr uint64_t kExportedMessageBytes = uint64_t{1} << 20;

// Runs a PartWriter on a thread pool, and accounts for its memory.
class PartOutput {
 public:
  PartOutput(Executor& pool, MemoryAccount& account, DisconnectCheck is_disconnected)
      : pool_(pool), account_(account), is_disconnected_(std::move(is_disconnected)) {}

  Status open_writer(const WriteExportPart& request, std::vector<ResultColumn> columns, const Settings& settings) {
    const uint64_t file_bytes = std::min(kMaximumExportFileBytes, settings.memory_bytes / kExportFileMemoryDivisor);
    SIDEDB_ASSIGN(writer_, PartWriter::create(request, std::move(columns), file_bytes, get_environment()));
    return Ok{};
  }

  Task<Status> write_rows(std::function<Status(PartWriter&)> append_rows) {
    SIDEDB_CO_TRY(check_is_connected());
    SIDEDB_CO_TRY(co_await run_blocking(pool_, [&]() -> Status {
      SIDEDB_TRY(append_rows(*writer_));
      return writer_->store_file_if_full();
    }));
    co_return memory_.set_bytes(account_, writer_->get_memory_bytes());
  }

  // catalog has the names of the columns' types.
  Task<Result<ExportedFiles>> finish_part(const Catalog& catalog) {
    SIDEDB_CO_TRY(check_is_connected());
    SIDEDB_CO_ASSIGN(ExportedFiles files, co_await run_blocking(pool_, [&] { return writer_->finish_part(); }));
    for (ExportedColumn& column : files.columns)
      column.type_name = print_user_object_names(catalog, get_default_search_path(), std::move(column.type_name));
    co_return files;
  }

 private:
  Status check_is_connected() const {
    if (is_disconnected_()) return Error{ErrorCode::kQueryCanceled, "the export was abandoned"};
    return Ok{};
  }

  Executor& pool_;
  MemoryAccount& account_;
  const DisconnectCheck is_disconnected_;
  std::unique_ptr<PartWriter> writer_;
  MemoryCharge memory_;
};

class ExportedResult final : public MessageBuffer {
 public:
  ExportedResult(const DataRowEncoder& encoder, ComputationControl& control, PartOutput& output)
      : MessageBuffer(encoder, control), output_(output) {}

  bool should_flush() const override { return get_buffered_bytes() >= kExportedMessageBytes; }
  Task<Status> flush() override {
    return output_.write_rows(std::bind_front(&ExportedResult::append_rows, this, take_messages()));
  }

 private:
  Status append_rows(std::string_view messages, PartWriter& writer) const {
    const std::span<const ResultColumn> columns = writer.get_columns();
    std::vector<Value> values(columns.size());
    while (const std::optional<FrontendMessage> message = split_message(messages)) {
      ByteReader reader(message->body.substr(sizeof(uint16_t)));
      for (size_t i = 0; i < values.size(); ++i) {
        SIDEDB_ASSIGN(values[i], decode_parameter(columns[i].type.id,
                                                  {read_nullable_field(reader), get_encoder().formats[i]}, {}));
      }
      SIDEDB_TRY(writer.append_row(values));
    }
    return Ok{};
  }

  PartOutput& output_;
};

class ExportService {
 public:
  ExportService(const ScanServices& services, Executor& pool) : services_(services), pool_(pool) {}

  Task<Result<ExportedFiles>> write_part(WriteExportPart request, DisconnectCheck is_disconnected) {
    const Semaphore::Permit permit = co_await running_parts_.acquire();
    if (request.source.query.empty()) co_return co_await write_table_rows(request, std::move(is_disconnected));
    co_return co_await write_query_result(request, std::move(is_disconnected));
  }

 private:
  Task<Result<RangeReadResult>> read_versions(const ExportSource& source, KeyRange range) {
    ExportRows request{source.table, std::move(range), source.lsn};
    if (source.since_lsn) request.since_lsn = source.since_lsn;
    return services_.snapshots.get_page_client().export_rows(std::move(request));
  }

  Task<Result<ExportedFiles>> write_table_rows(const WriteExportPart& request, DisconnectCheck is_disconnected) {
    const ExportSource& source = request.source;
    SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot,
                     co_await services_.snapshots.pin_snapshot(source.lsn, /*is_recent=*/false));
    const std::shared_ptr<const Table> table = snapshot->get_catalog().find_table(source.table);
    if (!table) co_return make_error(ErrorCode::kUndefinedTable, "table {} does not exist", source.table_name);
    ExportedRowDecoder decoder(*table, bool(source.since_lsn));
    ComputationControl control(services_.session_memory);
    PartOutput output(pool_, control.get_memory(), std::move(is_disconnected));
    SIDEDB_CO_TRY(output.open_writer(request, decoder.get_columns(), services_.settings));
    for (std::optional pending_batch = start_task(read_versions(source, request.range)); pending_batch;) {
      SIDEDB_CO_ASSIGN(const RangeReadResult batch, co_await *pending_batch);
      pending_batch.reset();
      if (batch.remaining) pending_batch = start_task(read_versions(source, *batch.remaining));
      SIDEDB_CO_ASSIGN(const EarlierRows earlier_rows,
                       co_await read_earlier_rows(services_.snapshots.get_page_client(), *table, source, batch.rows));
      SIDEDB_CO_TRY(co_await output.write_rows(
          [&](PartWriter& writer) { return decoder.write_rows(batch.rows, earlier_rows, writer); }));
    }
    co_return co_await output.finish_part(snapshot->get_catalog());
  }

  Task<Result<ExportedFiles>> write_query_result(const WriteExportPart& request, DisconnectCheck is_disconnected) {
    OffloadedStatement statement(services_, is_disconnected);
    SIDEDB_CO_TRY(co_await statement.prepare_administrator_query(request.source.query, request.source.lsn));
    std::vector<ResultColumn> columns(statement.get_columns().begin(), statement.get_columns().end());
    std::vector<WireFormat> formats;
    for (ResultColumn& column : columns) {
      const bool is_binary = has_complete_binary_format(column.type.id);
      formats.push_back(is_binary ? WireFormat::kBinary : WireFormat::kText);
      if (!is_binary) column.type = {TypeId::kText};
    }
    ComputationControl& control = statement.get_computation_control();
    PartOutput output(pool_, control.get_memory(), std::move(is_disconnected));
    SIDEDB_CO_TRY(output.open_writer(request, std::move(columns), services_.settings));
    ExportedResult result({statement.get_columns(), formats}, control, output);
    SIDEDB_CO_TRY(co_await statement.execute_query(result));
    SIDEDB_CO_TRY(co_await result.flush());
    co_return co_await output.finish_part(statement.get_catalog());
  }

  const ScanServices services_;
  Executor& pool_;
  Semaphore running_parts_{kMaximumRunningExportParts};
};

}  // namespace

void add_export_handlers(RpcServer& server, const ScanServices& services, Executor& pool) {
  server.add_handler<PlanExport>(std::bind_front(plan_table_export, std::ref(services.snapshots)));
  const auto service = std::make_shared<ExportService>(services, pool);
  server.add_handler<WriteExportPart>(std::bind_front(&ExportService::write_part, service));
}

}  // namespace sidedb
