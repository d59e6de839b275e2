// Each update load may fill other columns of a row, so the limit on a record does not bound the row.
#pragma once

#include "storage/shard/shard_view.h"

namespace sidedb {

// kProgramLimitExceeded if updates, the staged run of an update load, would grow a row of contents beyond limit_bytes.
// Any of pending_updates, the staged runs of other update loads, may be published first. It reads only rows of several
// MiB. Blocks.
Status check_row_growth(const ShardView& contents, std::span<const RunPointer> pending_updates,
                        const RunPointer& updates, uint64_t limit_bytes);

}  // namespace sidedb
