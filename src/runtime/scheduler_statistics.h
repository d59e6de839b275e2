// What Linux's scheduler reports about this process and its machine. The functions read /proc, and are thread-safe.
#pragma once

#include <vector>

#include "runtime/environment.h"

namespace sidedb {

// Totals since the threads started.
struct ThreadCpuUsage {
  Duration running_time{};
  Duration wait_time{};  // ready to run, but without a CPU
};

std::vector<int> list_thread_ids();
bool is_bulk_thread(int thread_id);
// Of the live threads that do not have Priority::kBulk.
ThreadCpuUsage read_foreground_cpu_usage();
// The sum over all cores of the time in which the hypervisor ran something else.
Duration read_stolen_time();

}  // namespace sidedb
