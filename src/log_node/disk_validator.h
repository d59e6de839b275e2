// Decides when a starting log node may vote and acknowledge. An old copy of its disk passes every checksum, so every
// start consults the peers. The node proceeds once it has copied the most recent log of those that responded, and:
//
//   own disk      peers that responded
//   any           enough active ones to intersect every quorum that included this node
//   any           all, and enough intact ones for the same intersection
//   any           all, and no node has ever seen a term: the cluster is new
//   intact        all
//   intact        enough intact ones to form a majority with this node, after log_recovery_grace_ms
#pragma once

#include "log_client/quorum.h"
#include "log_node/acceptor.h"

namespace sidedb {

// Applies the table above. states has the node's own state at node_index.
bool may_finish_recovery(const LogNodeStates& states, size_t node_index, bool has_grace_period_elapsed);

// True if observer has seen the node in a later state than initial_state, which the node read from its disk.
bool has_rollback_evidence(const LogNodeState& initial_state, size_t node_index, const LogNodeState& observer);

// Returns once acceptor has finished its recovery. A PeerSynchronizer does the copying. Start it before the node
// accepts any request.
Task<> validate_disk(const ClusterConfig& cluster, const NodeConfig& config, size_t node_index, Acceptor& acceptor);

}  // namespace sidedb
