#include "sql/functions/call_budget.h"

#include "runtime/computation.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

constexpr std::chrono::milliseconds kMaximumCpuTime{1000};

}  // namespace

void CallBudget::read_clock() {
  const Duration cpu_time = read_cpu_time();
  if (!start_cpu_time_) start_cpu_time_ = cpu_time;
  is_exceeded_ = cpu_time - *start_cpu_time_ > kMaximumCpuTime || Computation::should_stop();
  untimed_bytes_ = 0;
}

Status CallBudget::get_status() const {
  if (!is_exceeded_) return Ok{};
  SIDEDB_TRY(Computation::check_current());
  return make_error(ErrorCode::kProgramLimitExceeded, "one call of a function or operator exceeds {} ms of CPU time",
                    kMaximumCpuTime.count());
}

}  // namespace sidedb
