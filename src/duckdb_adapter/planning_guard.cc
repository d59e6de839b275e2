#include "duckdb_adapter/planning_guard.h"

#include <duckdb/main/embedder_hooks.hpp>

#include "duckdb_adapter/errors.h"
#include "runtime/memory_pressure.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

// DuckDB catches some exceptions, so a failed check is repeated at these intervals too.
constexpr uint64_t kStepsPerCheck = 32;
constexpr Duration kLimitCheckInterval = 2ms;
constexpr Duration kMaximumPlanningTime = 10s;
// Other queries may add up to memory_bytes of buffers meanwhile, and as much again of vectors.
constexpr uint64_t kMaximumGrowthFactor = 2;

constinit thread_local PlanningGuard* current_guard = nullptr;

const bool kHasRegisteredHook = (duckdb::embedder_hooks.on_planning_step = PlanningGuard::count_step) != nullptr;

}  // namespace

PlanningGuard::PlanningGuard(uint64_t memory_bytes, absl::FunctionRef<Status()> check_interruption)
    : memory_bytes_(memory_bytes),
      check_interruption_(check_interruption),
      next_limit_check_time_(std::chrono::steady_clock::now() + kLimitCheckInterval) {
  current_guard = this;
}

PlanningGuard::~PlanningGuard() { current_guard = nullptr; }

void PlanningGuard::count_step() {
  if (current_guard == nullptr || ++current_guard->step_count_ % kStepsPerCheck != 0) return;
  get_or_throw(current_guard->check_limits());
}

Status PlanningGuard::check_limits() {
  SIDEDB_TRY(check_interruption_());
  const TimePoint time = std::chrono::steady_clock::now();
  if (time < next_limit_check_time_) return Ok{};
  next_limit_check_time_ = time + kLimitCheckInterval;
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
