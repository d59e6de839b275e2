// A Query as an event loop uses it: its blocking calls, the destructor included, run on a thread pool.
#pragma once

#include "duckdb_adapter/query_engine.h"
#include "pgwire/session_handler.h"
#include "runtime/future.h"
#include "scan/scan_metrics.h"

namespace sidedb {

// It counts as an active query while it exists.
class RunningQuery {
 public:
  RunningQuery(std::unique_ptr<Query> query, Executor& pool, ScanMetrics& metrics,
               std::shared_ptr<const StageDispatcher> dispatcher = nullptr)
      : query_(std::move(query)), pool_(pool), metrics_(metrics), dispatcher_(std::move(dispatcher)) {
    ++metrics_.active_queries;
  }
  RunningQuery(const RunningQuery&) = delete;
  ~RunningQuery() {
    pool_.post([query = std::move(query_), &metrics = metrics_]() mutable {
      query.reset();
      --metrics.active_queries;
    });
  }

  bool is_distributed() const { return dispatcher_ && dispatcher_->has_started_stages(); }
  void interrupt(const Error& error) { query_->interrupt(error); }

  // Calls function(Query&) on the pool.
  template <typename Function>
  auto run_call(Function function) {
    return run_blocking(pool_, [this, function = std::move(function)] { return function(*query_); });
  }

 private:
  std::unique_ptr<Query> query_;
  Executor& pool_;
  ScanMetrics& metrics_;
  std::shared_ptr<const StageDispatcher> dispatcher_;  // that of the query's request
};

}  // namespace sidedb
