// Decides when a starting log node may vote and acknowledge. It proceeds once it has copied the most recent log of the
// peers that responded, and:
//
//   own disk      peers that responded
//   any           enough active ones to intersect every quorum that included this node
//   any           all, and enough intact ones for the same intersection
//   any           all, and no node has ever seen a term: the cluster is new
//   intact        all; a node without peers must have no uncertain tail
//   proven        enough intact ones to form a majority with this node; see RestartProof
//   any           enough to form a majority with this node, and an operator accepts the loss of data
//
// Only voters count as peers. No timeout replaces a condition. LogNodeState defines the terms, and
// journal/log-recovery.md has the reasons.
#pragma once

#include "log_client/quorum.h"
#include "log_node/acceptor.h"
#include "runtime/node.h"

namespace sidedb {

// Applies the table above, without its last row. states has the node's own state at node_index.
bool may_finish_recovery(const LogConfiguration& configuration, const LogNodeStates& states, size_t node_index);

// True if observer has seen the node in a later state than initial_state, which the node read from its disk.
bool has_rollback_evidence(const LogNodeState& initial_state, size_t node_index, const LogNodeState& observer);

// Belongs to the acceptor's loop.
class DiskValidator {
 public:
  // Construct it after Acceptor::recover_state(), before the node accepts any request.
  DiskValidator(const ClusterConfig& cluster, Acceptor& acceptor);

  // Returns once the acceptor has finished its recovery. A PeerSynchronizer does the copying.
  Task<> validate_disk();
  // Enables the last row of the table for a few seconds.
  void accept_data_loss();
  // Set while the node cannot proceed without other nodes.
  const std::optional<RecoveryWait>& get_wait() const { return wait_; }

 private:
  Task<Status> try_validation();
  // Fails unless the responses satisfy a row of the table.
  template <typename Request>
  Task<Result<LogNodeStates>> query_peers(Request request);
  Task<Status> agree_on_cluster_id(LogNodeStates states);
  RecoveryWait describe_wait(const LogNodeStates& responses, const LogNodeStates& states) const;
  bool shows_rollback(std::optional<LogNodeState> observer) const;
  uint64_t choose_incarnation(const LogNodeStates& states) const;

  LogConfiguration configuration_;  // of the current attempt
  const size_t node_index_;
  Acceptor& acceptor_;
  const LogNodeState initial_state_;
  LogNodeChannels channels_;
  std::vector<uint64_t> own_incarnations_;
  bool is_rolled_back_ = false;
  TimePoint acceptance_deadline_ = TimePoint::min();
  std::optional<RecoveryWait> wait_;
};

}  // namespace sidedb
