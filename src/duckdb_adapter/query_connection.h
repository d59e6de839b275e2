// The DuckDB connection of one query or fragment, and the loop in which the calling thread runs its tasks.
#pragma once

#include <absl/functional/function_ref.h>

#include <duckdb/main/connection.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/query_state.h"

namespace sidedb {

// Calls block and must not overlap, except for the thread-safe ones. Those that return no Result throw.
class QueryConnection {
 public:
  // request and routines must outlive the connection.
  QueryConnection(duckdb::DuckDB& database, const QueryRequest& request, const std::vector<Routine>& routines)
      : database_(database), state_(duckdb::make_shared_ptr<QueryState>(request, routines)) {}
  ~QueryConnection() { close_connection(); }

  // Calls function, which returns a Result, and converts its exceptions.
  template <typename Function>
  std::invoke_result_t<Function> run_call(Function function) {
    SIDEDB_TRY(check_interruption());
    auto result = catch_errors(function);
    SIDEDB_TRY(check_interruption());
    return result;
  }

  // Thread-safe. The pending run_call() and all later ones fail with error.
  void interrupt(const Error& error);
  Status check_interruption();
  // Thread-safe. See Query::transfer_memory().
  uint64_t transfer_memory(uint64_t maximum_bytes);

  // An interrupt closes them.
  void set_exchange_inputs(std::shared_ptr<ExchangeInputs> inputs);
  QueryState& get_state() { return *state_; }
  // Opens the connection on the first call.
  duckdb::Connection& get_connection();
  // Waits for the query's tasks.
  void close_connection();
  duckdb::ClientContext& get_context() { return *get_connection().context; }

  // Calls run_task until it returns true. DuckDB's own loops spin while other threads have all of the query's tasks.
  void run_tasks(absl::FunctionRef<bool()> run_task);
  // Runs tasks until the result, or the beginning of a streamed one, is ready.
  duckdb::unique_ptr<duckdb::QueryResult> execute_pending(duckdb::PendingQueryResult& pending);

 private:
  duckdb::DuckDB& database_;
  duckdb::shared_ptr<QueryState> state_;

  std::mutex mutex_;  // for interruption_, and for setting connection_ and the exchange inputs
  std::optional<Error> interruption_;
  std::unique_ptr<duckdb::Connection> connection_;
};

}  // namespace sidedb
