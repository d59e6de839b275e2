// Linux's scheduling parameters for each Priority. None needs privileges.
#pragma once

#include "runtime/environment.h"

namespace sidedb {

// Applies to the calling thread, and to the threads that it starts later.
void set_thread_priority(Priority priority);

}  // namespace sidedb
