#include "duckdb_adapter/query.h"

#include <deque>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/stream_query_result.hpp>
#include <thread>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/planning_guard.h"
#include "duckdb_adapter/query_resources.h"
#include "duckdb_adapter/query_state.h"
#include "duckdb_adapter/translation/query_translator.h"
#include "duckdb_adapter/type_mapping.h"
#include "pgwire/result_limits.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

constexpr size_t kTargetFetchBytes = size_t{256} << 10;
constexpr size_t kConvertedRowCount = 32;
// A call that returns sooner has probably found no task. Trivial tasks are as short, so a few such calls are ignored.
constexpr Duration kIdleCallDuration = 20us;
constexpr int64_t kIdleCallsWithoutSleep = 32;
constexpr Duration kIdleSleepStep = 20us;
constexpr Duration kMaximumIdleSleep = 2ms;

class DuckdbQuery final : public Query {
 public:
  DuckdbQuery(duckdb::DuckDB& database, QueryRequest request) : request_(std::move(request)), database_(database) {}

  // Closing the connection waits for the query's tasks.
  ~DuckdbQuery() override {
    if (connection_) connection_->Interrupt();
  }

  Result<QueryDescription> describe(std::vector<TypeId> parameter_types) override {
    return run_call([&]() -> Result<QueryDescription> {
      return run_planning([&] { return translate_query(request_, parameter_types).description; });
    });
  }

  Status start(std::vector<TypeId> parameter_types, std::span<const Value> parameters) override {
    return run_call([&]() -> Status {
      translation_ = run_planning([&] { return translate_query(request_, parameter_types, parameters); });
      execute_statement();
      if (translation_.is_explain) split_plan_into_lines();
      return Ok{};
    });
  }

  Result<EncodedRows> fetch_rows(const DataRowEncoder& encoder, uint64_t row_limit) override {
    return run_call([&]() -> Result<EncodedRows> {
      EncodedRows rows;
      while (rows.row_count < row_limit && rows.messages.size() < kTargetFetchBytes) {
        rows.is_last = (!chunk_ || next_row_ == chunk_->size()) && !read_next_chunk();
        if (rows.is_last) break;
        const std::span<const Value> values = read_row(next_row_);
        SIDEDB_TRY(check_result_row_size(values));
        encoder.append_row(rows.messages, values);
        ++next_row_;
        ++rows.row_count;
      }
      return rows;
    });
  }

  void interrupt(const Error& error) override {
    const std::scoped_lock lock(mutex_);
    if (!interruption_) interruption_ = error;
    if (connection_) connection_->Interrupt();
  }

 private:
  template <typename Function>
  std::invoke_result_t<Function> run_call(Function function) {
    SIDEDB_TRY(check_interruption());
    auto result = catch_errors(function);
    SIDEDB_TRY(check_interruption());
    return result;
  }

  template <typename Function>
  std::invoke_result_t<Function> run_planning(Function function) {
    const auto check = [this] { return check_interruption(); };
    const PlanningGuard guard(database_.instance->config.options.maximum_memory, check);
    return function();
  }

  Status check_interruption() {
    const std::scoped_lock lock(mutex_);
    if (interruption_) return *interruption_;
    return Ok{};
  }

  duckdb::ClientContext& get_context() {
    if (!connection_) {
      auto connection = std::make_unique<duckdb::Connection>(database_);
      QueryState::attach_request(*connection->context, request_, translation_.routines);
      track_query_resources(*connection->context);
      const std::scoped_lock lock(mutex_);
      connection_ = std::move(connection);
    }
    return *connection_->context;
  }

  // Calls run_task until it returns true. DuckDB's own loops spin while other threads have all of the query's tasks.
  void run_tasks(absl::FunctionRef<bool()> run_task) {
    for (int64_t idle_count = 0;;) {
      // The start of a statement clears DuckDB's interrupt flag.
      get_or_throw(check_interruption());
      const TimePoint start_time = std::chrono::steady_clock::now();
      if (run_task()) return;
      idle_count = std::chrono::steady_clock::now() - start_time < kIdleCallDuration ? idle_count + 1 : 0;
      pace_bulk_thread();
      const BulkThreadWait wait;
      std::this_thread::sleep_for(std::min((idle_count - kIdleCallsWithoutSleep) * kIdleSleepStep, kMaximumIdleSleep));
    }
  }

  void execute_statement() {
    duckdb::ClientContext& context = get_context();
    const auto pending =
        run_planning([&] { return context.PendingQuery(translation_.sql, /*allow_stream_result=*/true); });
    run_tasks([&] { return pending->HasError() || duckdb::PendingQueryResult::IsResultReady(pending->ExecuteTask()); });
    if (pending->HasError()) pending->ThrowError();
    result_ = pending->Execute();
    if (result_->HasError()) result_->ThrowError();
  }

  // EXPLAIN returns the plan as one value.
  void split_plan_into_lines() {
    const duckdb::Value plan = result_->Fetch()->GetValue(1, 0);
    result_ = connection_->Query("SELECT unnest(string_split(rtrim($1, chr(10)), chr(10)))", plan);
    if (result_->HasError()) result_->ThrowError();
  }

  // The rows of a chunk must be read in order. They are converted column by column, kConvertedRowCount at a time.
  std::span<const Value> read_row(size_t row) {
    const size_t column_count = readers_.size();
    if (row % kConvertedRowCount == 0) {
      const size_t row_count = std::min<size_t>(kConvertedRowCount, chunk_->size() - row);
      values_.resize(row_count * column_count);
      for (size_t column = 0; const ValueReader& reader : readers_) {
        for (size_t i = 0; i < row_count; ++i) values_[i * column_count + column] = reader.read_value(row + i);
        ++column;
      }
    }
    return std::span(values_).subspan(row % kConvertedRowCount * column_count, column_count);
  }

  bool read_next_chunk() {
    readers_.clear();
    next_row_ = 0;
    if (result_->type == duckdb::QueryResultType::STREAM_RESULT) {
      auto& stream = result_->Cast<duckdb::StreamQueryResult>();
      run_tasks([&] { return !stream.IsOpen() || duckdb::StreamQueryResult::IsChunkReady(stream.ExecuteTask()); });
    }
    if (!result_->HasError()) chunk_ = result_->Fetch();
    if (result_->HasError()) result_->ThrowError();
    if (!chunk_) return false;
    for (size_t i = 0; i < translation_.column_types.size(); ++i) {
      check_vector_type(chunk_->data[i].GetType(), translation_.column_types[i]);
      readers_.emplace_back(chunk_->data[i], chunk_->size());
    }
    return true;
  }

  const QueryRequest request_;
  duckdb::DuckDB& database_;
  TranslatedQuery translation_;

  std::mutex mutex_;  // for interruption_, and for setting connection_
  std::optional<Error> interruption_;
  std::unique_ptr<duckdb::Connection> connection_;

  duckdb::unique_ptr<duckdb::QueryResult> result_;
  duckdb::unique_ptr<duckdb::DataChunk> chunk_;
  std::deque<ValueReader> readers_;  // one per column of chunk_
  std::vector<Value> values_;        // by row and column
  size_t next_row_ = 0;
};

}  // namespace

std::unique_ptr<Query> create_duckdb_query(duckdb::DuckDB& database, QueryRequest request) {
  return std::make_unique<DuckdbQuery>(database, std::move(request));
}

}  // namespace sidedb
