// A Query as an event loop uses it: its blocking calls, the destructor included, run on a thread pool.
#pragma once

#include "duckdb_adapter/query_engine.h"
#include "pgwire/session_handler.h"
#include "protocol/scan_metrics.h"
#include "runtime/future.h"

namespace sidedb {

// It counts as an active query until it is destroyed or aborted.
class RunningQuery {
 public:
  RunningQuery(std::unique_ptr<Query> query, Executor& pool, ScanMetrics& metrics,
               std::shared_ptr<const StageDispatcher> dispatcher = nullptr)
      : query_(std::move(query)), pool_(pool), metrics_(metrics), dispatcher_(std::move(dispatcher)) {
    ++metrics_.active_queries;
  }
  RunningQuery(const RunningQuery&) = delete;
  ~RunningQuery() { destroy_query(); }

  bool is_distributed() const { return dispatcher_ && dispatcher_->has_started_stages(); }
  void interrupt(const Error& error) {
    if (query_) query_->interrupt(error);
  }
  // Like interrupt(), but also frees the query's memory, once no call is pending.
  void abort_query(const Error& error) {
    abort_error_ = error;
    interrupt(error);
    if (!has_pending_call_) destroy_query();
  }
  uint64_t transfer_memory(uint64_t maximum_bytes) { return abort_error_ ? 0 : query_->transfer_memory(maximum_bytes); }

  // Calls function(Query&), which returns a Result, on the pool.
  template <typename Function>
  Task<std::invoke_result_t<Function, Query&>> run_call(Function function) {
    if (abort_error_) co_return *abort_error_;
    has_pending_call_ = true;
    auto result = co_await run_blocking(pool_, [&] { return function(*query_); });
    has_pending_call_ = false;
    if (abort_error_) destroy_query();
    co_return result;
  }

 private:
  void destroy_query() {
    if (!query_) return;
    pool_.post([query = std::move(query_), &metrics = metrics_]() mutable {
      query.reset();
      --metrics.active_queries;
    });
  }

  std::unique_ptr<Query> query_;  // null after destroy_query()
  std::optional<Error> abort_error_;
  bool has_pending_call_ = false;
  Executor& pool_;
  ScanMetrics& metrics_;
  std::shared_ptr<const StageDispatcher> dispatcher_;  // that of the query's request
};

}  // namespace sidedb
