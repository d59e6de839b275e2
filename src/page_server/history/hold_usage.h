// Estimates the disk space that retention holds take, from segment metadata. For the apply loop.
#pragma once

#include "page_server/persistence/data_directory.h"
#include "page_server/replicas/replica_store.h"
#include "protocol/hold_messages.h"

namespace sidedb {

// Leaves is_low_on_space false.
HoldUsage estimate_hold_usage(ReplicaStore& store);

Task<Result<HoldUsage>> measure_holds(ReplicaStore& store, DataDirectory& directory, Executor& pool);

}  // namespace sidedb
