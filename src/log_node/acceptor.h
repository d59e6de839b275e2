// A log node's side of the consensus protocol: its term, its votes and the primary's lease. It belongs to the loop
// that serves the node's RPC address.
#pragma once

#include "common/log_configuration.h"
#include "log_client/cluster_identity.h"
#include "log_node/log_store.h"
#include "log_node/primary_lease.h"
#include "log_node/restart_proof.h"

namespace sidedb {

// The contents of the control file: see common/serialization.h before changing it.
struct AcceptorRecord {
  Term term;
  // The disk was empty or rolled back, so the node may have forgotten votes and acknowledged entries.
  bool is_state_lost = true;
  LogPosition lost_position;  // see LogStore::RecoveryResult
  std::vector<uint64_t> incarnations;
  LogAcknowledgments acknowledgments;
  ClusterId cluster_id;
  LogPosition uncertain_position;  // see LogStore::RecoveryResult
  // The flush mark has been in place since the node last finished a recovery.
  bool has_continuous_mark = false;
  uint64_t rebuilt_incarnation = 0;  // see LogNodeState
  std::vector<NodeName> node_names;  // of the log nodes, by the index that incarnations and acknowledgments use
  // Only entries of the current term can be derived to be committed, and an election may end without any.
  LogPosition committed;
  Term skipped_term;  // see LogNodeState
  // Older files were copied over the directory. It counts as damaged until the end of the next recovery.
  bool has_mixed_files = false;
  // The last vote. In earlier terms, the node has acknowledged nothing after voted_position.
  Term voted_term;
  LogPosition voted_position;
  Members quorum_members;      // of the latest LogConfiguration; empty for that of the cluster file
  uint64_t location_hash = 0;  // of the node's address; zero without quorum_members
};

class Acceptor {
 public:
  Acceptor(LogDirectory& directory, LogStore& store, const ClusterConfig& cluster, const NodeConfig& config);

  // Reads the control file and recovers the store. The node is then recovering until finish_recovery(). It waits while
  // only outdated peers may deny that the node is a member, or while the disk has no room for evidence of a loss.
  Task<Status> recover_state();
  // Durably records that the node has lost state.
  Task<Status> mark_state_lost();
  // The node stores no entry and no vote before it has a cluster id.
  void propose_cluster_id(uint64_t proposal) { proposed_cluster_id_ = proposal; }
  Task<Status> adopt_cluster_id(ClusterId cluster_id);
  // Durably moves beyond known_term, any term of an absent node, and any in which this node may have voted.
  Task<Status> skip_forgotten_terms(Term known_term = {});
  // See SuspendVoting.
  void suspend_voting(Duration duration) { suspension_end_time_ = get_monotonic_time() + duration; }
  // Takes over the peer's term and what it knows of incarnations, in case this node has forgotten them.
  void merge_peer_state(const LogNodeState& peer);
  // Makes the current state and log durable, after which the node votes and acknowledges.
  Task<Status> finish_recovery(uint64_t incarnation);
  // Writes the control file anew if a restart would not read what was last written to it.
  Task<Status> repair_record();

  // quorum_members must be committed. Thread-safe.
  void learn_configuration(const Members& quorum_members) const {
    cluster_.members.update_quorum_members(quorum_members);
  }
  // Durably moves to the latest configuration that the process has learned, if this node is part of it.
  Task<Status> store_configuration();
  const LogConfiguration& get_configuration() const { return configuration_; }
  // Constant after recover_state().
  size_t get_node_index() const { return node_index_; }

  LogNodeState get_state() const;
  StoredIdentity get_directory_identity() const { return {record_.cluster_id, !record_.is_state_lost && record_.term}; }
  bool has_mixed_files() const { return record_.has_mixed_files; }
  // These four are thread-safe.
  ClusterId get_cluster_id() const { return cluster_id_; }
  // Fails if the node has no cluster id yet, or another one than the sender of a request.
  Status check_sender(ClusterId sender_cluster_id) const;
  bool is_recovering() const { return is_recovering_; }
  Lsn get_truncation_lsn() const { return truncation_lsn_; }
  // True if the primary's stream has recently extended the log.
  bool is_streaming() const;

  Task<Result<LogVote>> handle_vote(RequestVote request);
  Task<Result<AppendResult>> handle_append(AppendEntries request);
  Task<Result<LogNodeState>> handle_heartbeat(SendHeartbeat request, DisconnectCheck is_disconnected);
  Task<Status> handle_release(ReleaseLease request);
  Task<Result<LogNodeState>> handle_announcement(AnnounceIncarnation request);
  // Applies what a peer returned, if the peer's log is more recent. Returns true if the local log has changed.
  Task<bool> apply_fetched_entries(FetchedEntries fetched);

  // Called when the primary sends entries that do not connect to the log.
  std::function<void()> notify_gap;

 private:
  // Adds to record_ the signs of lost entries that the store has found. Returns true if that changes it.
  bool record_lost_entries(const LogStore::RecoveryResult& recovered, bool has_mixed_files);
  // The flush mark gets a slightly later time, so that heartbeats do not each cause a sync.
  void store_heartbeat_time();
  // Takes the configuration of the control file, of the peers or of the cluster file.
  Task<Status> recover_configuration();
  // Moves to the latest configuration, and fails if this node does not fit it or the peers' cluster files.
  Status select_configuration(const LogNodeStates& peers);
  // The logged addresses in a copy of the directory lead to the original's nodes.
  Status check_logged_addresses_apply() const;
  LogNodeState get_state_without_members() const;
  Task<Status> write_record();
  // Requires record_mutex_.
  Task<Status> write_control_file(AcceptorRecord record);
  Task<> write_acknowledgments();

  const ClusterConfig& cluster_;
  LogDirectory& directory_;
  LogStore& store_;
  const Duration lease_duration_;
  const bool can_disk_roll_back_;
  const uint64_t location_hash_;
  const NodeName name_;
  LogConfiguration configuration_;
  size_t node_index_ = 0;
  RestartProof proof_;
  AcceptorRecord record_;
  std::map<size_t, uint64_t> announced_incarnations_;  // by node index; known to be durable
  Semaphore record_mutex_{1};
  std::atomic<ClusterId> cluster_id_;  // that of record_, once it is durable
  uint64_t proposed_cluster_id_ = 0;
  std::atomic<bool> is_recovering_ = true;
  std::atomic<Lsn> truncation_lsn_;
  PrimaryLease lease_{lease_duration_};
  std::optional<TimePoint> heartbeat_time_;
  int64_t heartbeat_unix_microseconds_ = 0;  // see LogVote
  CommitTime commit_time_;                   // see LogVote
  TimePoint next_vote_time_;
  TimePoint suspension_end_time_ = TimePoint::min();
  TimePoint commit_derivation_deadline_;
  TimePoint streaming_expiration_time_ = TimePoint::min();
  TimePoint next_acknowledgment_write_time_ = TimePoint::min();
};

}  // namespace sidedb
