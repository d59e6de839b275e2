// The part of the bulk gate (bulk_gate.h) that runs on the gated threads. On any other thread, pace_bulk_thread() and
// BulkThreadWait do nothing.
#pragma once

#include <atomic>
#include <cmath>
#include <functional>

#include "runtime/bulk_messages.h"
#include "runtime/environment.h"
#include "runtime/task.h"
#include "runtime/token_bucket.h"

namespace sidedb {

// Accounts for the calling thread's time since its previous call, and waits for the tokens of that CPU time. File
// reads and writes call it; a long computation calls it about every millisecond. A thread that waits for a lock
// of the caller must use BulkThreadWait, or it would count as demand for a CPU.
void pace_bulk_thread();
// For loops that spend up to a few microseconds on a row.
constexpr size_t kRowsPerPacingCall = 256;

// While it exists, the calling thread waits for something else than a CPU or a disk, and its time is not accounted.
class BulkThreadWait {
 public:
  BulkThreadWait();
  BulkThreadWait(const BulkThreadWait&) = delete;
  ~BulkThreadWait();
};

// While *is_interrupted is true, the calling thread does not pause. Null removes the flag.
void set_pause_interrupt(const std::atomic<bool>* is_interrupted);

// True during a job of a gated pool.
bool is_paced_thread();

// One request of a paced thread to a disk. The constructor waits for its tokens. Neither that nor the request counts as
// running time.
class BulkDiskRequest {
 public:
  // A transaction's request waits for the bulk request ahead of it, so larger ones must be split.
  static constexpr size_t kMaximumBytes = size_t{256} << 10;
  // The fixed cost of a request, in the bytes that take as long.
  static constexpr size_t kOverheadBytes = size_t{64} << 10;

  BulkDiskRequest(TokenBucketTable& disk, size_t size_bytes);
  ~BulkDiskRequest();

 private:
  BulkThreadWait wait_;
  TimePoint start_time_ = get_monotonic_time();
};

// Shared by the threads of one class and the gate's loop, which resets the totals at each report.
struct BulkClassState {
  TokenQueue queue;
  uint64_t bucket_key = 0;  // the same for the nodes of one cluster on one machine
  // See BulkLimits.
  std::atomic<double> core_limit = INFINITY;
  std::atomic<double> disk_limit = INFINITY;
  // The running and disk time that the last report announced for the next interval. Far more than that is a surge.
  std::atomic<int64_t> expected_nanoseconds = 0;
  absl::AnyInvocable<void() const> report_surge;

  std::atomic<int64_t> active_thread_count = 0;
  std::atomic<int64_t> unpaced_nanoseconds = 0;  // of ended jobs and of coroutines; no pause has followed it yet
  std::atomic<int64_t> running_nanoseconds = 0;
  std::atomic<int64_t> cpu_nanoseconds = 0;  // the part of the running time that was not a wait for a CPU
  std::atomic<int64_t> paused_nanoseconds = 0;
  std::atomic<int64_t> disk_nanoseconds = 0;  // in disk requests, or waiting for their turn
  std::atomic<uint64_t> disk_cost_bytes = 0;
  std::atomic<uint64_t> started_job_count = 0;
  std::atomic<uint64_t> queue_delay_nanoseconds = 0;
};

// Null outside a job of a gated pool.
BulkClassState* get_current_class_state();

// While it exists, the calling thread runs a job of class_state's class, as a thread of executor. It must not run
// another one. A library's own threads join a gated pool in this way.
class PacedJob {
 public:
  PacedJob(BulkClassState& class_state, Executor& executor);
  PacedJob(const PacedJob&) = delete;
  ~PacedJob();

  BulkClassState& state;
  TimePoint slice_start_time;
  Duration slice_start_cpu_time{};
  Duration unpaced_time{};  // CPU time that no pause has followed yet

 private:
  Executor* const previous_executor_;
};

// Runs job on the calling pool thread as work of state's class.
void run_paced_job(BulkClassState& state, TimePoint post_time, Callback job);

// Accounts for running_time of a coroutine as work of state's class, and suspends the coroutine until it has the
// tokens for that time, or until is_interrupted() returns true.
Task<> pace_bulk_coroutine(BulkClassState& state, Duration running_time, std::function<bool()> is_interrupted);

}  // namespace sidedb
