#include "duckdb_adapter/query_connection.h"

#include <thread>

#include "duckdb_adapter/query_resources.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

// A call that returns sooner has probably found no task. Trivial tasks are as short, so a few such calls are ignored.
constexpr Duration kIdleCallDuration = 20us;
constexpr int64_t kIdleCallsWithoutSleep = 32;
constexpr Duration kIdleSleepStep = 20us;
constexpr Duration kMaximumIdleSleep = 2ms;
// While a plan waits for other workers, it notices this late that one of its tasks has failed or has produced rows.
constexpr Duration kMinimumInputWait = 10ms;
constexpr Duration kMaximumInputWait = 500ms;
// An estimate of the context, the plan and the operators of a small query.
constexpr uint64_t kConnectionBytes = uint64_t{64} << 10;

}  // namespace

void QueryConnection::close_connection() {
  std::unique_ptr<duckdb::Connection> connection;
  {
    const std::scoped_lock lock(mutex_);
    connection.swap(connection_);
  }
  if (!connection) return;
  stop_query_interrupts(*connection->context);
  connection->Interrupt();
  // The result collector of an unfinished query shares the ownership of the context, so the connection's destructor
  // would neither wait for the query's tasks nor free its memory. Destroy() would change the transaction while they
  // still use it.
  connection->context->CancelTransaction();
}

void QueryConnection::interrupt(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (!interruption_) interruption_ = error;
  if (connection_) connection_->Interrupt();
  if (state_->exchange_inputs) state_->exchange_inputs->close_inputs();
}

void QueryConnection::set_exchange_inputs(std::shared_ptr<ExchangeInputs> inputs) {
  const std::scoped_lock lock(mutex_);
  state_->exchange_inputs = std::move(inputs);
}

Status QueryConnection::check_interruption() {
  const std::scoped_lock lock(mutex_);
  if (interruption_) return *interruption_;
  return Ok{};
}

uint64_t QueryConnection::transfer_memory(uint64_t maximum_bytes) {
  const std::scoped_lock lock(mutex_);
  if (!connection_) return 0;
  uint64_t size_bytes =
      kConnectionBytes + *state_->batch_bytes + transfer_query_memory(*connection_->context, maximum_bytes);
  // As many segments wait for room in a full queue.
  if (state_->exchange_inputs) size_bytes += 2 * state_->exchange_inputs->count_queued_bytes();
  return std::min(size_bytes, maximum_bytes);
}

duckdb::Connection& QueryConnection::get_connection() {
  if (!connection_) {
    auto connection = std::make_unique<duckdb::Connection>(database_);
    QueryState::attach_state(*connection->context, state_);
    track_query_resources(*connection->context, std::bind_front(&QueryConnection::interrupt, this),
                          QueryState::get_request(*connection->context).spills_early);
    const std::scoped_lock lock(mutex_);
    connection_ = std::move(connection);
  }
  return *connection_;
}

void QueryConnection::run_tasks(absl::FunctionRef<bool()> run_task) {
  ExchangeInputs* const inputs = state_->exchange_inputs.get();
  Duration input_wait = kMinimumInputWait;
  for (int64_t idle_count = 0;;) {
    // The start of a statement clears DuckDB's interrupt flag.
    get_or_throw(check_interruption());
    if (inputs != nullptr && inputs->resume_tasks()) {
      idle_count = 0;
      input_wait = kMinimumInputWait;
    }
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (run_task()) return;
    idle_count = std::chrono::steady_clock::now() - start_time < kIdleCallDuration ? idle_count + 1 : 0;
    pace_bulk_thread();
    if (idle_count <= kIdleCallsWithoutSleep) continue;
    const BulkThreadWait wait;
    if (inputs != nullptr && inputs->wait_for_segments(input_wait)) {
      input_wait = std::min(2 * input_wait, kMaximumInputWait);
      continue;
    }
    std::this_thread::sleep_for(std::min((idle_count - kIdleCallsWithoutSleep) * kIdleSleepStep, kMaximumIdleSleep));
  }
}

duckdb::unique_ptr<duckdb::QueryResult> QueryConnection::execute_pending(duckdb::PendingQueryResult& pending) {
  run_tasks([&] { return pending.HasError() || duckdb::PendingQueryResult::IsResultReady(pending.ExecuteTask()); });
  if (pending.HasError()) pending.ThrowError();
  duckdb::unique_ptr<duckdb::QueryResult> result = pending.Execute();
  if (result->HasError()) result->ThrowError();
  return result;
}

}  // namespace sidedb
