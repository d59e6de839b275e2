// Brings a publish to the moment at which no transaction holds a lock on one of the load's keys.
#pragma once

#include "primary/locks/wait_graph.h"
#include "primary/publish/staged_publish.h"

namespace sidedb {

// Moves publish from kTracking to kClosed. New transactions are held back only after all earlier holders have ended, so
// a long transaction delays nobody but the publish; each hold is twice as long as the one before, and all of them
// together last at most 2 s. After that, or at deadline, the result is kLockNotAvailable, naming the holders.
Task<Status> drain_holders(StagedPublish& publish, const WaitGraph& wait_graph, const Catalog& catalog,
                           TimePoint deadline);

}  // namespace sidedb
