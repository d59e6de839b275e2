// Runs the stages of a query in the order of their dependencies, on the worker that has its connection.
#pragma once

#include "scan/fragments/query_workers.h"

namespace sidedb {

// Returns null if a query with mode stays on this worker. Call it on the loop of services.
std::shared_ptr<const StageDispatcher> create_stage_dispatcher(const FragmentServices& services,
                                                               SnapshotPointer snapshot, DistributionMode mode);

}  // namespace sidedb
