#pragma once

#include "primary/engine_state.h"

namespace sidedb {

// Waits until the log nodes have room for size_bytes more, or owner is interrupted. kDiskFull if they have none after
// 30 s and the page servers' next flush, or after a minute.
Task<Status> wait_for_log_space(const SharedState& shared, LockOwner& owner, uint64_t size_bytes);

}  // namespace sidedb
