// Injects seeded faults into a simulated cluster. Faults that lose no data overlap freely and hit any machines. Data is
// lost only within the promised limits: on a minority of the log nodes, and on all but one replica of a shard, between
// two states of full redundancy. At most one machine is lost for good.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace sidedb {

// Runs the simulation for duration, ends all faults, and returns their number.
size_t inject_faults(SimulatedCluster& cluster, Duration duration);

}  // namespace sidedb
