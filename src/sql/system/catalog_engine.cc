#include "sql/system/catalog_engine.h"

namespace sidedb {
namespace {

Error make_refusal() {
  return {ErrorCode::kFeatureNotSupported, "writes, sequences and locks are available only on the primary"};
}

Error make_sequence_refusal(std::string_view function_name) {
  return {ErrorCode::kReadOnlySqlTransaction, fmt::format("cannot execute {}() on the scan endpoint", function_name),
          "", "Run the statement on the primary."};
}

template <typename T>
Task<Result<T>> refuse_call() {
  co_return make_refusal();
}

class CatalogEngine final : public EngineSession {
 public:
  CatalogEngine(CatalogPointer catalog, Lsn current_lsn, RangeReader* row_reader)
      : catalog_(std::move(catalog)), current_lsn_(current_lsn), row_reader_(row_reader) {}

  const CatalogPointer& get_catalog() override { return catalog_; }
  Lsn get_current_lsn() override { return current_lsn_; }

  Task<Result<MapSizes>> read_map_sizes() override {
    return row_reader_ == nullptr ? refuse_call<MapSizes>() : row_reader_->read_map_sizes();
  }

  // A transaction has no state.
  void begin_transaction() override {}
  void set_isolation_level(IsolationLevel) override {}
  void begin_statement() override {}
  std::shared_ptr<StatementView> retain_statement_view() override { return std::make_shared<StatementView>(); }
  Task<Status> commit() override { co_return Ok{}; }
  void rollback() override {}
  void create_savepoint() override {}
  void roll_back_to_savepoint(size_t) override {}
  void release_savepoint(size_t) override {}
  Task<Status> wait_until_durable() override { co_return Ok{}; }
  void interrupt(Error) override {}
  void clear_interrupt() override {}
  bool has_written(MapId) const override { return false; }
  void prefetch_rows(std::span<const RowKey>) override {}
  bool release_advisory_lock(AdvisoryLock) override { return false; }
  void release_advisory_locks() override {}

  // The position never changes, which is all that kAccessShare promises.
  Task<Status> lock_table(MapId, TableLockMode mode, LockWaitPolicy) override {
    if (row_reader_ == nullptr || mode != TableLockMode::kAccessShare) co_return make_refusal();
    co_return Ok{};
  }
  Task<Result<RowBatch>> read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) override {
    if (row_reader_ == nullptr) return refuse_call<RowBatch>();
    return row_reader_->read_range(map, std::move(range), direction, row_limit);
  }
  Task<Result<RowPointer>> read_row(MapId map, std::string_view key) override {
    KeyRange range{std::string(key), make_next_key(key)};
    SIDEDB_CO_ASSIGN(const RowBatch batch, co_await read_range(map, std::move(range), Direction::kForward, 1));
    co_return batch.rows.empty() ? RowPointer() : batch.rows[0].row;
  }

  Task<Status> lock_schema(SchemaLockMode /*mode*/) override { return refuse_call<Ok>(); }
  Status change_catalog(CatalogChange) override { return make_refusal(); }
  Task<Result<RowPointer>> read_latest_row(MapId, std::string_view) override { return refuse_call<RowPointer>(); }
  Task<Result<RowBatch>> read_latest_range(MapId, KeyRange, size_t, Lsn&) override { return refuse_call<RowBatch>(); }
  Task<Result<std::vector<RowBatch>>> read_latest_ranges(MapId, std::span<const KeyRange>, size_t) override {
    return refuse_call<std::vector<RowBatch>>();
  }
  Task<Result<RowPointer>> lock_row(MapId, std::string_view, LockWaitPolicy, bool, RowLockMode) override {
    return refuse_call<RowPointer>();
  }
  Status write_row(MapId, std::string_view, RowPointer) override { return make_refusal(); }
  Result<std::optional<RowRelocation>> find_relocation(MapId, std::string_view, Lsn) override { return make_refusal(); }
  Task<Result<bool>> acquire_advisory_lock(AdvisoryLock, LockScope, LockWaitPolicy) override {
    return refuse_call<bool>();
  }
  Task<Result<int64_t>> get_next_sequence_value(SequenceId) override { co_return make_sequence_refusal("nextval"); }
  Task<Status> set_sequence_value(SequenceId, int64_t, bool) override { co_return make_sequence_refusal("setval"); }
  Result<Sequence> get_sequence_state(SequenceId) override {
    return Error{ErrorCode::kFeatureNotSupported, "the last_value of a sequence is available only on the primary"};
  }

  void record_relocation(MapId, std::string_view, std::optional<std::string_view>) override { abort_write(); }
  std::string generate_hidden_key() override { abort_write(); }

 private:
  [[noreturn]] static void abort_write() { abort_process("a statement writes a table without its lock"); }

  CatalogPointer catalog_;
  Lsn current_lsn_;
  RangeReader* row_reader_;
};

}  // namespace

std::unique_ptr<EngineSession> create_catalog_engine(CatalogPointer catalog, Lsn current_lsn, RangeReader* row_reader) {
  return std::make_unique<CatalogEngine>(std::move(catalog), current_lsn, row_reader);
}

}  // namespace sidedb
