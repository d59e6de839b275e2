#include "runtime/bulk_pacing.h"

#include <algorithm>

#include "runtime/disk_schedule.h"

namespace sidedb {
namespace {

// The CPU time between two pauses. A shorter one would spend more on sleeping, waking and refilling the caches.
constexpr Duration kMinimumSlice = 2ms;
// Reading a thread's CPU time is a system call.
constexpr Duration kAccountingInterval = 250us;
// A longer slice probably includes time in which the process or its disk was stopped.
constexpr Duration kMaximumSlice = 50ms;
// A paused thread notices a greater duty cycle after this long.
constexpr Duration kMaximumSleep = 50ms;
// Many threads share a small duty cycle, so each checks it less often.
constexpr double kSmallDutyCycle = 1.0 / 64;
constexpr Duration kMaximumSleepAtSmallDutyCycle = 200ms;
constexpr Duration kMinimumSurge = 3ms;

// Set only during a job, which the simulator runs in one step.
thread_local PacedJob* current_job = nullptr;
thread_local const std::atomic<bool>* pause_interrupt = nullptr;

void add_used_time(BulkClassState& state, std::atomic<int64_t>& total, int64_t nanoseconds) {
  const int64_t previous_total = state.running_nanoseconds + state.disk_nanoseconds;
  total += nanoseconds;
  const int64_t surge_total = kMinimumSurge.count() + 2 * state.expected_nanoseconds;
  // With nothing expected the gate's loop may be idle, so it is also woken once the total has passed the threshold.
  const bool was_reported = previous_total >= surge_total && state.expected_nanoseconds > 0;
  if (previous_total + nanoseconds >= surge_total && !was_reported) state.report_surge();
}

void add_disk_time(TimePoint start_time) {
  BulkClassState& state = current_job->state;
  add_used_time(state, state.disk_nanoseconds, Duration(get_monotonic_time() - start_time).count());
}

// The demand includes the time in which the thread waited for a CPU. The pause follows from its CPU time alone, or a
// busy machine would leave most of the budget unused.
void add_running_time(PacedJob& job) {
  BulkClassState& state = job.state;
  const TimePoint start_time = std::exchange(job.slice_start_time, get_monotonic_time());
  const Duration start_cpu_time = std::exchange(job.slice_start_cpu_time, get_environment().get_thread_cpu_time());
  const Duration cpu_time = job.slice_start_cpu_time - start_cpu_time;
  job.unpaced_time += std::min(cpu_time, kMaximumSlice);
  state.cpu_nanoseconds += cpu_time.count();
  add_used_time(state, state.running_nanoseconds, Duration(job.slice_start_time - start_time).count());
}

// The next part of the pause that running_nanoseconds require, which are reduced by its share; nullopt at the end.
std::optional<Duration> take_next_sleep(double duty_cycle, double& running_nanoseconds) {
  if (running_nanoseconds <= 0 || duty_cycle == 1) return std::nullopt;
  const double pause_ratio = duty_cycle > 0 ? 1 / duty_cycle - 1 : INFINITY;
  const Duration maximum =
      duty_cycle > 0 && duty_cycle < kSmallDutyCycle ? kMaximumSleepAtSmallDutyCycle : kMaximumSleep;
  const Duration sleep(static_cast<int64_t>(std::min<double>(running_nanoseconds * pause_ratio, maximum.count())));
  running_nanoseconds = sleep < maximum ? 0 : running_nanoseconds - sleep.count() / pause_ratio;
  return sleep;
}

void pause_after_running(PacedJob& job, double running_nanoseconds) {
  while (const std::optional<Duration> sleep = take_next_sleep(job.state.duty_cycle, running_nanoseconds)) {
    if (pause_interrupt != nullptr && *pause_interrupt) return;
    get_environment().sleep_thread(*sleep);
    const TimePoint start_time = std::exchange(job.slice_start_time, get_monotonic_time());
    job.state.paused_nanoseconds += Duration(job.slice_start_time - start_time).count();
  }
}

}  // namespace

Task<> pace_bulk_coroutine(BulkClassState& state, Duration running_time, std::function<bool()> is_interrupted) {
  const int64_t nanoseconds = std::min(running_time, kMaximumSlice).count();
  add_used_time(state, state.running_nanoseconds, nanoseconds);
  state.cpu_nanoseconds += nanoseconds;
  state.unpaced_nanoseconds += nanoseconds;
  if (state.unpaced_nanoseconds < kMinimumSlice.count()) co_return;
  double running_nanoseconds = state.unpaced_nanoseconds.exchange(0);
  while (const std::optional<Duration> sleep = take_next_sleep(state.duty_cycle, running_nanoseconds)) {
    if (is_interrupted()) co_return;
    co_await sleep_for(*sleep);
    state.paused_nanoseconds += sleep->count();
  }
}

void pace_bulk_thread() {
  if (current_job == nullptr) return;
  PacedJob& job = *current_job;
  if (get_monotonic_time() - job.slice_start_time < kAccountingInterval) return;
  add_running_time(job);
  if (job.unpaced_time >= kMinimumSlice) pause_after_running(job, std::exchange(job.unpaced_time, {}).count());
}

BulkThreadWait::BulkThreadWait() {
  if (current_job == nullptr) return;
  add_running_time(*current_job);
  --current_job->state.active_thread_count;
}

BulkThreadWait::~BulkThreadWait() {
  if (current_job == nullptr) return;
  ++current_job->state.active_thread_count;
  current_job->slice_start_time = get_monotonic_time();
}

void set_pause_interrupt(const std::atomic<bool>* is_interrupted) { pause_interrupt = is_interrupted; }

bool is_paced_thread() { return current_job != nullptr; }

BulkDiskRequest::BulkDiskRequest(DiskSchedule& schedule, size_t size_bytes)
    : schedule_(schedule), size_bytes_(size_bytes) {
  const BulkClass bulk_class = current_job->state.bulk_class;
  if (const double share = current_job->state.class_disk_share; share != INFINITY) {
    const TimePoint now = get_monotonic_time();
    get_environment().sleep_thread(
        schedule.reserve_class_interval(bulk_class, schedule.estimate_duration(size_bytes), share, now) - now);
    add_disk_time(now);
  }
  for (bool is_reserved = false; !is_reserved;) {
    const double share = current_job->state.disk_share;
    const TimePoint now = get_monotonic_time();
    if (share == INFINITY) break;
    is_reserved = share > 0;
    const auto reserve =
        bulk_class == BulkClass::kRepair ? &DiskSchedule::reserve_repair_interval : &DiskSchedule::reserve_interval;
    get_environment().sleep_thread(
        is_reserved ? (schedule.*reserve)(schedule.estimate_duration(size_bytes), share, now) - now : kMaximumSleep);
    add_disk_time(now);
  }
  start_time_ = get_monotonic_time();
}

BulkDiskRequest::~BulkDiskRequest() {
  const int request_error = errno;
  schedule_.record_duration(size_bytes_, get_monotonic_time() - start_time_);
  add_disk_time(start_time_);
  errno = request_error;
}

BulkClassState* get_current_class_state() { return current_job != nullptr ? &current_job->state : nullptr; }

PacedJob::PacedJob(BulkClassState& class_state, Executor& executor)
    : state(class_state), previous_executor_(std::exchange(Executor::current, &executor)) {
  slice_start_time = get_monotonic_time();
  slice_start_cpu_time = get_environment().get_thread_cpu_time();
  ++state.active_thread_count;
  current_job = this;
}

PacedJob::~PacedJob() {
  add_running_time(*this);
  // The remainders of short jobs add up to a slice.
  state.unpaced_nanoseconds += unpaced_time.count();
  if (state.unpaced_nanoseconds >= kMinimumSlice.count()) {
    pause_after_running(*this, state.unpaced_nanoseconds.exchange(0));
  }
  current_job = nullptr;
  --state.active_thread_count;
  Executor::current = previous_executor_;
}

void run_paced_job(BulkClassState& state, TimePoint post_time, Callback job) {
  PacedJob paced_job(state, *Executor::current);
  ++state.started_job_count;
  state.queue_delay_nanoseconds += Duration(paced_job.slice_start_time - post_time).count();
  job();
}

}  // namespace sidedb
