#include "duckdb_adapter/query.h"

#include <duckdb/main/stream_query_result.hpp>
#include <duckdb/planner/operator/logical_explain.hpp>

#include "duckdb_adapter/distribution/plan_splitter.h"
#include "duckdb_adapter/distribution/stage_report.h"
#include "duckdb_adapter/nan_handling.h"
#include "duckdb_adapter/planning_guard.h"
#include "duckdb_adapter/query_connection.h"
#include "duckdb_adapter/query_resources.h"
#include "duckdb_adapter/result_encoder.h"
#include "duckdb_adapter/translation/query_translator.h"
#include "duckdb_adapter/type_mapping.h"

namespace sidedb {
namespace {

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
      mark_query_as_streaming(connection_.get_context());
      EncodedRows rows = result_encoder_.fetch_rows(encoder, row_limit, [this] { return read_next_chunk(); });
      if (stages_.root_queues->is_complete()) {
        for (const std::shared_ptr<DecimalScan>& scan : stages_.decimal_scans) scan->has_started = true;
      }
      return rows;
    });
  }

  void interrupt(const Error& error) override { connection_.interrupt(error); }
  uint64_t transfer_memory(uint64_t maximum_bytes) override { return connection_.transfer_memory(maximum_bytes); }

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
    if (!stages_.stages.empty()) connection_.set_exchange_inputs(stages_.root_queues);
  }

  // EXPLAIN returns the plan as one value.
  void split_plan_into_lines() {
    const std::string plan =
        result_->Fetch()->GetValue(1, 0).ToString() + format_stages(stages_, stage_execution_.get());
    result_ = connection_.get_connection().Query("SELECT unnest(string_split(rtrim($1, chr(10)), chr(10)))",
                                                 duckdb::Value(plan));
    if (result_->HasError()) result_->ThrowError();
  }

  // Returns null after the last one.
  std::unique_ptr<duckdb::DataChunk> read_next_chunk() {
    if (result_->type == duckdb::QueryResultType::STREAM_RESULT) {
      auto& stream = result_->Cast<duckdb::StreamQueryResult>();
      connection_.run_tasks(
          [&] { return !stream.IsOpen() || duckdb::StreamQueryResult::IsChunkReady(stream.ExecuteTask()); });
    }
    std::unique_ptr<duckdb::DataChunk> chunk;
    if (!result_->HasError()) chunk = result_->Fetch();
    if (result_->HasError()) result_->ThrowError();
    for (size_t i = 0; chunk && i < translation_.column_types.size(); ++i)
      check_vector_type(chunk->data[i].GetType(), translation_.column_types[i]);
    return chunk;
  }

  QueryRequest request_;
  duckdb::DuckDB& database_;
  TranslatedQuery translation_;
  DistributedPlan stages_;
  bool runs_stages_ = false;
  QueryConnection connection_;
  std::unique_ptr<StageExecution> stage_execution_;

  duckdb::unique_ptr<duckdb::QueryResult> result_;
  ResultEncoder result_encoder_{duckdb::TaskScheduler::GetScheduler(*database_.instance)};
};

}  // namespace

std::unique_ptr<Query> create_duckdb_query(duckdb::DuckDB& database, QueryRequest request) {
  return std::make_unique<DuckdbQuery>(database, std::move(request));
}

}  // namespace sidedb
