#include "duckdb_adapter/query.h"

#include <deque>
#include <duckdb/main/stream_query_result.hpp>
#include <duckdb/planner/operator/logical_explain.hpp>

#include "duckdb_adapter/distribution/plan_splitter.h"
#include "duckdb_adapter/distribution/stage_report.h"
#include "duckdb_adapter/nan_handling.h"
#include "duckdb_adapter/planning_guard.h"
#include "duckdb_adapter/query_connection.h"
#include "duckdb_adapter/translation/query_translator.h"
#include "duckdb_adapter/type_mapping.h"
#include "pgwire/result_limits.h"

namespace sidedb {
namespace {

constexpr size_t kTargetFetchBytes = size_t{256} << 10;
constexpr size_t kConvertedRowCount = 32;

class DuckdbQuery final : public Query {
 public:
  DuckdbQuery(duckdb::DuckDB& database, QueryRequest request)
      : request_(std::move(request)), database_(database), connection_(database, request_, translation_.routines) {}

  Result<QueryDescription> describe(std::vector<TypeId> parameter_types) override {
    return connection_.run_call([&]() -> Result<QueryDescription> {
      return run_planning([&] { return translate_query(request_, parameter_types).description; });
    });
  }

  Status start(std::vector<TypeId> parameter_types, std::span<const Value> parameters) override {
    return connection_.run_call([&]() -> Status {
      translation_ = run_planning([&] { return translate_query(request_, parameter_types, parameters); });
      execute_statement();
      if (translation_.is_explain) split_plan_into_lines();
      return Ok{};
    });
  }

  Result<EncodedRows> fetch_rows(const DataRowEncoder& encoder, uint64_t row_limit) override {
    return connection_.run_call([&]() -> Result<EncodedRows> {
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
      if (stages_.root_queues->is_complete()) {
        for (const std::shared_ptr<DecimalScan>& scan : stages_.decimal_scans) scan->has_started = true;
      }
      return rows;
    });
  }

  void interrupt(const Error& error) override { connection_.interrupt(error); }

 private:
  template <typename Function>
  std::invoke_result_t<Function> run_planning(Function function) {
    const auto check = [this] { return connection_.check_interruption(); };
    const PlanningGuard guard(database_.instance->config.options.maximum_memory, check);
    return function();
  }

  void execute_statement() {
    duckdb::ClientContext& context = connection_.get_context();
    if (request_.dispatcher)
      connection_.get_state().rewrite_plan = std::bind_front(&DuckdbQuery::distribute_plan, this);
    const auto pending =
        run_planning([&] { return context.PendingQuery(translation_.sql, /*allow_stream_result=*/true); });
    if (connection_.get_state().exchange_inputs && runs_stages_ && !pending->HasError())
      stage_execution_ = request_.dispatcher->start_stages(stages_.stages, stages_.root_inputs, stages_.root_queues);
    result_ = connection_.execute_pending(*pending);
  }

  void distribute_plan(duckdb::Binder& binder, OperatorPointer& plan) {
    runs_stages_ = plan->type != duckdb::LogicalOperatorType::LOGICAL_EXPLAIN ||
                   plan->Cast<duckdb::LogicalExplain>().explain_type == duckdb::ExplainType::EXPLAIN_ANALYZE;
    stages_ = split_plan(binder, plan, request_, translation_.routines);
    if (!stages_.stages.empty()) connection_.get_state().exchange_inputs = stages_.root_queues;
  }

  // EXPLAIN returns the plan as one value.
  void split_plan_into_lines() {
    const std::string plan =
        result_->Fetch()->GetValue(1, 0).ToString() + format_stages(stages_, stage_execution_.get());
    result_ = connection_.get_connection().Query("SELECT unnest(string_split(rtrim($1, chr(10)), chr(10)))",
                                                 duckdb::Value(plan));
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
      connection_.run_tasks(
          [&] { return !stream.IsOpen() || duckdb::StreamQueryResult::IsChunkReady(stream.ExecuteTask()); });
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

  QueryRequest request_;
  duckdb::DuckDB& database_;
  TranslatedQuery translation_;
  DistributedPlan stages_;
  bool runs_stages_ = false;
  QueryConnection connection_;
  std::unique_ptr<StageExecution> stage_execution_;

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
