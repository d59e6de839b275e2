#include "runtime/bulk_pacing.h"

#include <algorithm>

namespace sidedb {
namespace {

// The CPU time between two pauses. A shorter one would spend more on sleeping, waking and refilling the caches.
constexpr Duration kMinimumSlice = 2ms;
// Reading a thread's CPU time is a system call.
constexpr Duration kAccountingInterval = 250us;
// A longer slice probably includes time in which the process or its disk was stopped.
constexpr Duration kMaximumSlice = 50ms;
// A paused thread notices a new limit or an interrupt after this long. Far back in a queue of many threads, it checks
// less often.
constexpr Duration kRecheckInterval = 50ms;
constexpr Duration kLongRecheckInterval = 200ms;
constexpr Duration kMinimumSurge = 3ms;
// Repair gets these on each machine however small its limits are, except zero: until it ends, a failure may lose data.
constexpr double kRepairCores = 1;
constexpr double kRepairDiskBytesPerSecond = 160e6;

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

void add_disk_time(TimePoint& start_time) {
  BulkClassState& state = current_job->state;
  const TimePoint previous_time = std::exchange(start_time, get_monotonic_time());
  add_used_time(state, state.disk_nanoseconds, Duration(start_time - previous_time).count());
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

// A request for the tokens of one slice of CPU time or one disk request.
class TokenWait {
 public:
  static TokenWait request_cpu_time(const BulkClassState& state, int64_t nanoseconds) {
    static TokenBucketTable& table = TokenBucketTable::open_table("cpu");
    return {state,
            table,
            state.core_limit,
            {Duration(1s).count(), 2 * kMinimumSlice.count(), kRepairCores * Duration(1s).count()},
            nanoseconds};
  }

  static TokenWait request_disk_bytes(const BulkClassState& state, TokenBucketTable& disk, int64_t cost_bytes) {
    return {state,
            disk,
            state.disk_limit,
            {1, BulkDiskRequest::kMaximumBytes + BulkDiskRequest::kOverheadBytes, kRepairDiskBytesPerSecond},
            cost_bytes};
  }

  // nullopt once the caller may continue.
  std::optional<Duration> find_next_sleep() const {
    const TokenRate rate = get_rate();
    if (!ticket_ || rate.tokens_per_second == INFINITY) return std::nullopt;
    // Also in a suspension, whose time would otherwise yield a burst of tokens at its end.
    const Duration wait = bucket_.estimate_wait(queue_, *ticket_, rate, get_monotonic_time());
    if (rate.tokens_per_second == 0) return kRecheckInterval;
    if (wait == 0s) return std::nullopt;
    return std::min(wait, std::clamp(wait / 2, kRecheckInterval, kLongRecheckInterval));
  }

 private:
  // unit_rate is the rate at a limit of 1.
  TokenWait(const BulkClassState& state, TokenBucketTable& table, const std::atomic<double>& limit, TokenRate unit_rate,
            int64_t cost)
      : bucket_(table.get_bucket(state.bucket_key)), queue_(state.queue), limit_(limit), unit_rate_(unit_rate) {
    const TokenRate rate = get_rate();
    if (rate.tokens_per_second != INFINITY) ticket_ = bucket_.take_ticket(queue_, cost, rate, get_monotonic_time());
  }

  TokenRate get_rate() const {
    const double limit = limit_;
    return {limit * unit_rate_.tokens_per_second, unit_rate_.burst_tokens,
            limit > 0 ? unit_rate_.repair_tokens_per_second : 0};
  }

  TokenBucket& bucket_;
  TokenQueue queue_;
  const std::atomic<double>& limit_;
  TokenRate unit_rate_;
  std::optional<int64_t> ticket_;  // nullopt without a limit
};

void pause_after_running(PacedJob& job, int64_t cpu_nanoseconds) {
  const TokenWait wait = TokenWait::request_cpu_time(job.state, cpu_nanoseconds);
  while (const std::optional<Duration> sleep = wait.find_next_sleep()) {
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
  const TokenWait wait = TokenWait::request_cpu_time(state, state.unpaced_nanoseconds.exchange(0));
  while (const std::optional<Duration> sleep = wait.find_next_sleep()) {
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

BulkDiskRequest::BulkDiskRequest(TokenBucketTable& disk, size_t size_bytes) {
  BulkClassState& state = current_job->state;
  const size_t cost_bytes = size_bytes + kOverheadBytes;
  const TokenWait wait = TokenWait::request_disk_bytes(state, disk, static_cast<int64_t>(cost_bytes));
  while (const std::optional<Duration> sleep = wait.find_next_sleep()) {
    get_environment().sleep_thread(*sleep);
    add_disk_time(start_time_);
  }
  state.disk_cost_bytes += cost_bytes;
}

BulkDiskRequest::~BulkDiskRequest() {
  const int request_error = errno;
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
