// If no replica of a shard is complete, `sidedb log accept-data-loss` returns the cluster to the last position at which
// one was. Until an operator runs it, every page server must keep the history of that position.
#pragma once

#include "page_server/repair/replica_copier.h"

namespace sidedb {

// While copier finds no source for an incomplete replica, holds a read lease on all page servers for the positions
// before its missing publishes, or before the moves that gave it to this server. On the apply loop. Never returns.
Task<> lease_positions_before_losses(const ClusterConfig& cluster, ReplicaStore& store, const ReplicaCopier& copier);

}  // namespace sidedb
