#include "duckdb_adapter/query.h"

#include <deque>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/stream_query_result.hpp>
#include <duckdb/planner/planner.hpp>
#include <thread>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/query_rewriter.h"
#include "duckdb_adapter/query_state.h"
#include "duckdb_adapter/table_scan.h"
#include "duckdb_adapter/type_mapping.h"
#include "pgwire/result_limits.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

constexpr size_t kTargetFetchBytes = size_t{256} << 10;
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
      QueryDescription description{std::move(parameter_types)};
      std::ranges::replace(description.parameter_types, TypeId::kUnknown, TypeId::kUnspecified);
      get_context().RunFunctionInTransaction([&] {
        while (!try_describe(description)) continue;
      });
      return description;
    });
  }

  Status start(std::vector<TypeId> parameter_types, std::span<const Value> parameters) override {
    return run_call([&]() -> Status {
      duckdb::unique_ptr<duckdb::SQLStatement> statement = parse_query(request_, parameter_types, parameters);
      const bool is_explain = statement->type == duckdb::StatementType::EXPLAIN_STATEMENT;
      execute_statement(std::move(statement));
      if (is_explain) split_plan_into_lines();
      return Ok{};
    });
  }

  Result<EncodedRows> fetch_rows(const DataRowEncoder& encoder, uint64_t row_limit) override {
    return run_call([&]() -> Result<EncodedRows> {
      EncodedRows rows;
      std::vector<Value> values(encoder.columns.size());
      while (rows.row_count < row_limit && rows.messages.size() < kTargetFetchBytes) {
        rows.is_last = (!chunk_ || next_row_ == chunk_->size()) && !read_next_chunk(encoder.columns);
        if (rows.is_last) break;
        for (size_t i = 0; i < values.size(); ++i) values[i] = readers_[i].read_value(next_row_);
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

  Status check_interruption() {
    const std::scoped_lock lock(mutex_);
    if (interruption_) return *interruption_;
    return Ok{};
  }

  duckdb::ClientContext& get_context() {
    if (!connection_) {
      auto connection = std::make_unique<duckdb::Connection>(database_);
      QueryState::attach_request(*connection->context, request_);
      const std::scoped_lock lock(mutex_);
      connection_ = std::move(connection);
    }
    return *connection_->context;
  }

  // Binds the query. Returns false after resolving more parameter types, which may change the result's.
  bool try_describe(QueryDescription& description) {
    std::vector<TypeId>& parameter_types = description.parameter_types;
    duckdb::unique_ptr<duckdb::SQLStatement> statement = parse_query(request_, parameter_types);
    const bool is_explain = statement->type == duckdb::StatementType::EXPLAIN_STATEMENT;
    duckdb::Planner planner(get_context());
    planner.CreatePlan(std::move(statement));
    if (resolve_parameter_types(planner, parameter_types)) return false;
    if (!planner.plan) throw_error({ErrorCode::kIndeterminateDatatype, "could not determine the parameters' types"});
    if (is_explain) {
      description.columns = {{"QUERY PLAN", {TypeId::kText}}};
      return true;
    }
    get_or_throw(check_result_column_count(planner.names.size()));
    const duckdb::vector<duckdb::ColumnBinding> bindings = planner.plan->GetColumnBindings();
    for (size_t i = 0; i < planner.names.size(); ++i) {
      const SqlType type =
          find_declared_type(*planner.plan, bindings[i]).value_or(SqlType{get_sql_type(planner.types[i])});
      description.columns.push_back({planner.names[i], type});
    }
    return true;
  }

  // Takes the types that DuckDB inferred. If there are none, the first unspecified parameter becomes text, or all of
  // them do if binding did not need them. Returns false if all were specified.
  static bool resolve_parameter_types(const duckdb::Planner& planner, std::vector<TypeId>& types) {
    bool has_inferred = false;
    for (size_t i = 0; i < types.size(); ++i) {
      const auto parameter = planner.value_map.find(std::to_string(i + 1));
      if (types[i] != TypeId::kUnspecified || parameter == planner.value_map.end()) continue;
      types[i] = get_sql_type(parameter->second->return_type);
      has_inferred = true;
    }
    if (has_inferred) return true;
    const auto unspecified = std::ranges::find(types, TypeId::kUnspecified);
    if (unspecified == types.end()) return false;
    std::replace(unspecified, planner.plan ? types.end() : unspecified + 1, TypeId::kUnspecified, TypeId::kText);
    return true;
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

  void execute_statement(duckdb::unique_ptr<duckdb::SQLStatement> statement) {
    const auto pending = get_context().PendingQuery(std::move(statement), /*allow_stream_result=*/true);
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

  bool read_next_chunk(std::span<const ResultColumn> columns) {
    readers_.clear();
    converted_vectors_.clear();
    next_row_ = 0;
    if (result_->type == duckdb::QueryResultType::STREAM_RESULT) {
      auto& stream = result_->Cast<duckdb::StreamQueryResult>();
      run_tasks([&] { return !stream.IsOpen() || duckdb::StreamQueryResult::IsChunkReady(stream.ExecuteTask()); });
    }
    if (!result_->HasError()) chunk_ = result_->Fetch();
    if (result_->HasError()) result_->ThrowError();
    if (!chunk_) return false;
    if (chunk_->ColumnCount() != columns.size())
      throw_error({ErrorCode::kInternalError, "the result's columns changed"});
    for (size_t i = 0; i < columns.size(); ++i) {
      readers_.emplace_back(convert_vector(chunk_->data[i], columns[i].type.id), chunk_->size());
    }
    return true;
  }

  // The type differs from the described one if the binder has folded a NULL parameter, for example.
  duckdb::Vector& convert_vector(duckdb::Vector& vector, TypeId type) {
    const TypeId actual_type = get_sql_type(vector.GetType());
    const bool is_same_type = actual_type == type || (actual_type == TypeId::kText && type == TypeId::kVarchar);
    if (is_same_type && is_readable_type(vector.GetType())) return vector;
    duckdb::Vector& converted = converted_vectors_.emplace_back(get_logical_type({type}));
    duckdb::VectorOperations::Cast(get_context(), vector, converted, chunk_->size());
    return converted;
  }

  const QueryRequest request_;
  duckdb::DuckDB& database_;

  std::mutex mutex_;  // for interruption_, and for setting connection_
  std::optional<Error> interruption_;
  std::unique_ptr<duckdb::Connection> connection_;

  duckdb::unique_ptr<duckdb::QueryResult> result_;
  duckdb::unique_ptr<duckdb::DataChunk> chunk_;
  std::deque<duckdb::Vector> converted_vectors_;
  std::deque<ValueReader> readers_;  // one per column of chunk_
  size_t next_row_ = 0;
};

}  // namespace

std::unique_ptr<Query> create_duckdb_query(duckdb::DuckDB& database, QueryRequest request) {
  return std::make_unique<DuckdbQuery>(database, std::move(request));
}

}  // namespace sidedb
