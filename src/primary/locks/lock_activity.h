// The primary's locks as pg_locks and pg_blocking_pids() show them.
#pragma once

#include "primary/engine_state.h"
#include "protocol/session_messages.h"

namespace sidedb {

// Sets the locks and the blocking process ids of sessions. Thread-safe.
void add_lock_activity(SharedState& shared, std::vector<SessionActivity>& sessions);

}  // namespace sidedb
