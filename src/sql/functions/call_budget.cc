#include "sql/functions/call_budget.h"

#include <ctime>

#include "runtime/computation.h"

namespace sidedb {
namespace {

constexpr std::chrono::milliseconds kMaximumCpuTime{1000};

}  // namespace

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void CallBudget::read_clock() {
  const std::chrono::nanoseconds cpu_time = get_thread_cpu_time();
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
