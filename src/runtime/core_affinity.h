// Restricts threads to processor cores. Cores are numbered from 0 among those that the calling thread may use.
#pragma once

#include <sched.h>

#include "common/result.h"

namespace sidedb {

size_t count_allowed_cores();
// kInvalidParameterValue if the calling thread may not use that many cores.
Result<cpu_set_t> select_allowed_cores(size_t first_core, size_t core_count);
// Restricts the calling thread, and the threads that it creates afterwards.
Status restrict_current_thread(size_t first_core, size_t core_count);
// Gives each SCHED_IDLE thread of the process those of the calling thread's cores that are among the machine's first
// core_count, or all of them if there is none.
void restrict_idle_priority_threads(size_t core_count);
// Gives the calling thread the cores with which the process started, for execv().
void restore_initial_cores();

}  // namespace sidedb
