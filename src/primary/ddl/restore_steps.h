// The primary's part of `sidedb restore`.
#pragma once

#include "primary/engine_state.h"
#include "protocol/restore_messages.h"

namespace sidedb {

// The result is visible, and may not be durable yet.
Task<Result<ProposalResult>> append_restore_step(SharedState& shared, LoopState& loop, ProposeRestoreStep request);

}  // namespace sidedb
