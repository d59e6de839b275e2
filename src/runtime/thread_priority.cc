#include "runtime/thread_priority.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

#include "runtime/scheduler_statistics.h"

namespace sidedb {
namespace {

// The first version of struct sched_attr in sched_setattr(2). The C library has no declaration.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_nanoseconds = 0;  // since Linux 6.12, the time slice; zero selects the default of about 3 ms
  uint64_t deadline_nanoseconds = 0;
  uint64_t period_nanoseconds = 0;
};

// A thread that wakes preempts one with a longer slice at once. Otherwise it waits until that slice has ended.
constexpr Duration kInteractiveSlice = 300us;

// Its weight is 12 times that of SCHED_IDLE, and a 28th of a normal thread's. See journal/worker-shares.md.
constexpr int kRaisedBulkNice = 15;

std::atomic<bool> has_raised_bulk_priority = false;

// See ioprio_set(2).
constexpr int kIoPriorityOfThread = 1;
constexpr int kLowestBestEffortIoPriority = 2 << 13 | 7;

}  // namespace

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void set_thread_name(std::string_view name) {
  constexpr size_t kMaximumNameLength = 15;
  pthread_setname_np(pthread_self(), std::string(name.substr(0, kMaximumNameLength)).c_str());
}

void set_thread_priority(Priority priority, int thread_id) {
  SchedulingAttributes attributes{.nice = getpriority(PRIO_PROCESS, thread_id)};
  if (priority == Priority::kInteractive) attributes.runtime_nanoseconds = kInteractiveSlice.count();
  if (priority == Priority::kInteractive && thread_id == 0) register_interactive_thread();
  if (priority == Priority::kBulk) attributes.policy = has_raised_bulk_priority ? SCHED_BATCH : SCHED_IDLE;
  if (attributes.policy == SCHED_BATCH) attributes.nice = std::max(attributes.nice, kRaisedBulkNice);
  syscall(SYS_sched_setattr, thread_id, &attributes, 0);
  // SCHED_IDLE implies the idle I/O class, whose requests are held back and then reach the disk in a burst.
  if (priority == Priority::kBulk) syscall(SYS_ioprio_set, kIoPriorityOfThread, thread_id, kLowestBestEffortIoPriority);
}

void raise_bulk_priority() { has_raised_bulk_priority = true; }

bool is_bulk_priority_raised() { return has_raised_bulk_priority; }

bool restore_bulk_priority() {
  if (!has_raised_bulk_priority.exchange(false)) return false;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error); !error && task != end(task);
       task.increment(error)) {
    const int thread_id = std::stoi(task->path().filename());
    if (sched_getscheduler(thread_id) == SCHED_BATCH) set_thread_priority(Priority::kBulk, thread_id);
  }
  return true;
}

}  // namespace sidedb
