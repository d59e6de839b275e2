#include "duckdb_adapter/planning_guard.h"

#include <duckdb/optimizer/filter_pushdown.hpp>

#include "allocator/allocation_hook.h"
#include "duckdb_adapter/duckdb_library.h"
#include "duckdb_adapter/errors.h"
#include "runtime/memory_pressure.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

// About a millisecond. DuckDB catches some exceptions, so a failed check is repeated at this interval too.
constexpr uint64_t kStepsPerCheck = 10'000;
constexpr Duration kMaximumPlanningTime = 10s;
// Other queries may add up to memory_bytes of buffers meanwhile, and as much again of vectors.
constexpr uint64_t kMaximumGrowthFactor = 2;

constinit thread_local PlanningGuard* current_guard = nullptr;

}  // namespace

PlanningGuard::PlanningGuard(uint64_t memory_bytes, absl::FunctionRef<Status()> check_interruption)
    : memory_bytes_(memory_bytes), check_interruption_(check_interruption) {
  current_guard = this;
  allocation_hook = count_step;
}

PlanningGuard::~PlanningGuard() {
  allocation_hook = nullptr;
  current_guard = nullptr;
}

void PlanningGuard::count_step() {
  if (current_guard == nullptr || ++current_guard->step_count_ % kStepsPerCheck != 0) return;
  if (std::uncaught_exceptions() > 0) return;
  get_or_throw(current_guard->check_limits());
}

Status PlanningGuard::check_limits() {
  SIDEDB_TRY(check_interruption_());
  const uint64_t resident_bytes = read_anonymous_resident_bytes();
  if (!initial_cpu_time_) {
    initial_cpu_time_ = read_cpu_time();
    initial_resident_bytes_ = resident_bytes;
  }
  if (resident_bytes > initial_resident_bytes_ + kMaximumGrowthFactor * memory_bytes_) {
    return make_error(ErrorCode::kOutOfMemory, "planning the statement exceeds memory_bytes ({}) of the scan worker",
                      memory_bytes_);
  }
  if (read_cpu_time() - *initial_cpu_time_ <= kMaximumPlanningTime) return Ok{};
  Error error = make_error(ErrorCode::kStatementTooComplex, "planning the statement takes more than {} s",
                           kMaximumPlanningTime / 1s);
  error.hint = "Use fewer joins, or fewer levels of subqueries and WITH queries.";
  return error;
}

}  // namespace sidedb

// This pass visits the input of each aggregate and window twice, and allocates nothing meanwhile. The dynamic linker
// prefers this definition, which counts a step and calls the library's.
duckdb::unique_ptr<duckdb::LogicalOperator> duckdb::FilterPushdown::FinishPushdown(unique_ptr<LogicalOperator> op) {
  using Method = unique_ptr<LogicalOperator>(FilterPushdown*, unique_ptr<LogicalOperator>);
  static const auto kLibraryMethod = sidedb::find_library_function<Method>(
      "_ZN6duckdb14FilterPushdown14FinishPushdownENS_10unique_ptrINS_15LogicalOperatorESt14default_deleteIS2_ELb1EEE");
  sidedb::PlanningGuard::count_step();
  return kLibraryMethod(this, std::move(op));
}
