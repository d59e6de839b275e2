// Bounds the translation and planning of a query. Some passes of DuckDB's planner take exponential time, and none
// checks for an interrupt, so a patch in third_party/duckdb makes them call count_step().
#pragma once

#include <absl/functional/function_ref.h>

#include "common/result.h"
#include "runtime/environment.h"

namespace sidedb {

// While it exists, count_step() on this thread throws once the query is interrupted or its planning exceeds a limit.
class PlanningGuard {
 public:
  // memory_bytes is the worker's. check_interruption must outlive the guard.
  PlanningGuard(uint64_t memory_bytes, absl::FunctionRef<Status()> check_interruption);
  PlanningGuard(const PlanningGuard&) = delete;
  ~PlanningGuard();

  // Throws if the calling thread has a guard whose query must stop. No destructor or noexcept function may call it.
  static void count_step();

 private:
  Status check_limits();

  const uint64_t memory_bytes_;
  const absl::FunctionRef<Status()> check_interruption_;
  uint64_t step_count_ = 0;
  TimePoint next_limit_check_time_;
  // These are taken at the first check.
  std::optional<Duration> initial_cpu_time_;
  uint64_t initial_resident_bytes_ = 0;
};

}  // namespace sidedb
