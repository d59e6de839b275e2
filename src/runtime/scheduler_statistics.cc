#include "runtime/scheduler_statistics.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace sidedb {

std::vector<int> list_thread_ids() {
  std::vector<int> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error); entry != end(entry);
       entry.increment(error)) {
    thread_ids.push_back(std::stoi(entry->path().filename()));
  }
  return thread_ids;
}

bool is_bulk_thread(int thread_id) { return sched_getscheduler(thread_id) == SCHED_IDLE; }

ThreadCpuUsage read_foreground_cpu_usage() {
  ThreadCpuUsage usage;
  for (const int thread_id : list_thread_ids()) {
    if (is_bulk_thread(thread_id)) continue;
    int64_t running_nanoseconds = 0;
    int64_t wait_nanoseconds = 0;
    std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)) >> running_nanoseconds >> wait_nanoseconds;
    usage.running_time += Duration(running_nanoseconds);
    usage.wait_time += Duration(wait_nanoseconds);
  }
  return usage;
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
