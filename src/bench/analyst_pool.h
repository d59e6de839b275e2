// The analysts: each loops over the six queries on a connection of its own, and checks every answer.
#pragma once

#include <set>
#include <thread>

#include "bench/scan_checker.h"

namespace sidedb {

struct QueryRecord {
  AnalystQuery query = kLaneRevenue;
  double begin_time = 0;
  double end_time = 0;
};

// Runs from construction to stop(). Thread-safe.
class AnalystPool {
 public:
  AnalystPool(NightState& night, const ScanChecker& checker, std::string url, size_t analyst_count);

  // Cancels the running queries.
  void stop();

  std::vector<QueryRecord> list_completed_queries() const;
  // Whether a query that began before time is still running.
  bool has_query_from_before(double time) const;
  const ProblemLog& get_failures() const { return failures_; }

 private:
  Status run_queries(const std::stop_token& stop_token, size_t& query_number);

  NightState& night_;
  const ScanChecker& checker_;
  std::string url_;
  ProblemLog failures_;
  mutable std::mutex mutex_;
  std::vector<QueryRecord> completed_queries_;
  std::multiset<double> running_begin_times_;
  std::vector<std::jthread> threads_;
};

}  // namespace sidedb
