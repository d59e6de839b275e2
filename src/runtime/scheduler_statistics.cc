#include "runtime/scheduler_statistics.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <mutex>

namespace sidedb {
namespace {

struct InteractiveThreads {
  std::mutex mutex;
  std::map<int, DelayTotal> counted_waits;  // by thread id; the part of its waits that is in total
  DelayTotal total;
};

// Never destroyed, because threads outlive static objects.
InteractiveThreads& get_interactive_threads() {
  static auto* const threads = new InteractiveThreads();
  return *threads;
}

struct ThreadRegistration {
  ~ThreadRegistration() {
    InteractiveThreads& threads = get_interactive_threads();
    const std::scoped_lock lock(threads.mutex);
    threads.counted_waits.erase(thread_id);
  }

  int thread_id = 0;  // zero if the thread is not registered
};

thread_local ThreadRegistration registration;

}  // namespace

void register_interactive_thread() {
  if (is_interactive_thread()) return;
  registration.thread_id = static_cast<int>(syscall(SYS_gettid));
  InteractiveThreads& threads = get_interactive_threads();
  const std::scoped_lock lock(threads.mutex);
  threads.counted_waits.try_emplace(registration.thread_id);
}

bool is_interactive_thread() { return registration.thread_id != 0; }

DelayTotal read_cpu_waits() {
  InteractiveThreads& threads = get_interactive_threads();
  const std::scoped_lock lock(threads.mutex);
  for (auto& [thread_id, counted] : threads.counted_waits) {
    uint64_t running_nanoseconds = 0;
    uint64_t wait_nanoseconds = 0;
    uint64_t wait_count = 0;
    std::ifstream statistics(fmt::format("/proc/self/task/{}/schedstat", thread_id));
    if (!(statistics >> running_nanoseconds >> wait_nanoseconds >> wait_count)) continue;
    threads.total.microseconds += wait_nanoseconds / 1000 - counted.microseconds;
    threads.total.count += wait_count - counted.count;
    counted = {wait_nanoseconds / 1000, wait_count};
  }
  return threads.total;
}

Duration read_stolen_time() {
  constexpr int kStealColumn = 8;  // see proc_stat(5)
  std::ifstream statistics("/proc/stat");
  std::string label;
  statistics >> label;
  int64_t tick_count = 0;
  for (int column = 1; column <= kStealColumn; ++column) statistics >> tick_count;
  return Duration(1s) / sysconf(_SC_CLK_TCK) * tick_count;
}

}  // namespace sidedb
