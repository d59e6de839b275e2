// How a process learns its cluster's id from the log nodes, and which stored data belongs to that cluster.
#pragma once

#include "log_client/follower_state.h"
#include "log_client/quorum.h"

namespace sidedb {

// Set in the id of a cluster whose log is older than cluster ids. Ids stay below 2^53, so JSON numbers are exact.
constexpr uint64_t kUpgradedClusterFlag = uint64_t{1} << 52;

// The id that a data directory has stored.
struct StoredIdentity {
  ClusterId cluster_id;
  bool has_data = false;  // without a cluster_id, that data is in format 1
};

// True for the cluster's own directories, for empty ones, and for those in format 1 if the cluster was upgraded.
bool may_belong_to_cluster(StoredIdentity stored, ClusterId cluster_id);

StoredIdentity get_stored_identity(const LogNodeState& state);
// Returns the most frequent cluster id among states that own may belong to, or zero if there is none, and removes the
// states of all other clusters.
ClusterId remove_foreign_states(LogNodeStates& states, StoredIdentity own);

// Returns the process's cluster id. If it has none, it adopts that of the first active log node to respond on
// state_channels, which a majority has confirmed.
Task<Result<ClusterId>> learn_cluster_id(LogNodeChannels& state_channels, Duration timeout);

// Moves state_channels to the latest configuration that the log nodes know, also recovering ones, and returns their
// states without those that remove_foreign_states() removes.
Task<LogNodeStates> discover_log_nodes(LogNodeChannels& state_channels, StoredIdentity own, Duration timeout);

// The greatest LogNodeState::skipped_term among the log nodes that respond.
Task<Term> read_skipped_term(LogNodeChannels& state_channels, Duration timeout);

// Restarts the node if a majority of log nodes is active under another id than the process has learned.
// The same if a loss of commits was accepted after first_term, the first term that the process has read (0 for none).
Task<> restart_if_cluster_was_replaced(LogNodeChannels& state_channels, Term first_term, Duration timeout);
// The same with the process's own first term. Any of its event loops may call it.
Task<> restart_if_history_was_lost(LogNodeChannels& state_channels, Duration timeout);
// Whether the process has read a term since its last restart_if_history_was_lost().
bool has_unchecked_term();

}  // namespace sidedb
