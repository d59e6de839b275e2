// Keeps a log node up to date without the primary. It copies the log of any peer that has a more recent one, and it
// derives the commit position from the peers' flush positions. So a lagging node costs the primary nothing, and
// records that a stopped primary left on any reachable node still commit.
#pragma once

#include "log_client/quorum.h"
#include "log_node/acceptor.h"
#include "runtime/node.h"

namespace sidedb {

// Belongs to the acceptor's loop.
class PeerSynchronizer {
 public:
  PeerSynchronizer(const ClusterConfig& cluster, Acceptor& acceptor, LogStore& store);

  void start_polling();
  // Polls all peers now. Thread-safe.
  void request_poll();
  // Set while the log is damaged and a peer that its repair needs is missing, or there is no peer.
  std::optional<RecoveryWait> describe_repair_wait() const;
  // True if the node has peers, and each is active, undamaged, and has stored all that this node knows to be committed.
  bool are_peers_complete() const;

 private:
  // Starts to poll the nodes that the configuration has gained.
  void add_new_peers();
  std::vector<size_t> list_voting_peers() const;
  const LogNodeState* find_state(size_t index) const;
  Task<> poll_peer(size_t peer_index);
  Task<bool> fetch_entries(size_t peer_index);
  Task<> adopt_later_incarnation(size_t peer_index);
  void derive_commit_position();
  void restart_if_damaged();

  const LogConfiguration& configuration_;  // the acceptor's
  size_t node_index_ = 0;
  Acceptor& acceptor_;
  LogStore& store_;
  LogNodeChannels state_channels_;
  LogNodeChannels fetch_channels_;
  std::mutex poll_requests_mutex_;
  std::deque<Notifier> poll_requests_;
  LogNodeStates states_;
  Semaphore fetch_mutex_{1};
  std::optional<TimePoint> repair_time_;  // the earliest restart because of a damaged entry
};

}  // namespace sidedb
