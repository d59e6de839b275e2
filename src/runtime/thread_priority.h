// Linux's scheduling parameters for each Priority, and other properties of a thread. None needs privileges.
#pragma once

#include <ctime>

#include "runtime/environment.h"

namespace sidedb {

// Applies to the thread of this process with thread_id, or to the calling one if that is 0, and to the threads that it
// starts later.
void set_thread_priority(Priority priority, int thread_id = 0);
// The threads that get Priority::kBulk from now on outweigh those of other processes, which have idle priority, but not
// normal threads. Without privileges a thread cannot leave idle priority, so it must precede their start.
void raise_bulk_priority();
bool is_bulk_priority_raised();
// Returns those threads to idle priority. False if the priority was not raised.
bool restore_bulk_priority();
// Of the calling thread, or of the one whose clock pthread_getcpuclockid() has returned.
Duration read_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID);
// Of the calling thread. Linux keeps 15 characters.
void set_thread_name(std::string_view name);

}  // namespace sidedb
