#include "runtime/core_affinity.h"

#include <filesystem>

namespace sidedb {
namespace {

cpu_set_t get_allowed_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

const cpu_set_t kInitialCores = get_allowed_cores();

}  // namespace

size_t count_allowed_cores() {
  const cpu_set_t cores = get_allowed_cores();
  return CPU_COUNT(&cores);
}

Result<cpu_set_t> select_allowed_cores(size_t first_core, size_t core_count) {
  cpu_set_t cores = get_allowed_cores();
  size_t allowed_count = 0;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &cores)) continue;
    if (allowed_count < first_core || allowed_count - first_core >= core_count) CPU_CLR(core, &cores);
    ++allowed_count;
  }
  if (static_cast<size_t>(CPU_COUNT(&cores)) == core_count) return cores;
  return make_error(ErrorCode::kInvalidParameterValue,
                    "first_core {} and core_count {} exceed the {} cores that the process may use", first_core,
                    core_count, allowed_count);
}

Status restrict_current_thread(size_t first_core, size_t core_count) {
  SIDEDB_ASSIGN(const cpu_set_t cores, select_allowed_cores(first_core, core_count));
  sched_setaffinity(0, sizeof cores, &cores);
  return Ok{};
}

void restrict_idle_priority_threads(size_t core_count) {
  cpu_set_t cores = get_allowed_cores();
  for (size_t core = core_count; core < CPU_SETSIZE; ++core) CPU_CLR(core, &cores);
  if (CPU_COUNT(&cores) == 0) cores = get_allowed_cores();
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error); !error && task != end(task);
       task.increment(error)) {
    const int thread_id = std::stoi(task->path().filename());
    if (sched_getscheduler(thread_id) == SCHED_IDLE) sched_setaffinity(thread_id, sizeof cores, &cores);
  }
}

void restore_initial_cores() { sched_setaffinity(0, sizeof kInitialCores, &kInitialCores); }

}  // namespace sidedb
