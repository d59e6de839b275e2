#include "log_node/acceptor.h"

#include <spdlog/spdlog.h>

#include "common/election_number.h"
#include "log_node/configuration_exchange.h"
#include "log_node/log_continuation.h"

namespace sidedb {
namespace {

constexpr std::string_view kControlFileName = "control";
constexpr Duration kFlushTimeout = 5s;
constexpr Duration kPeerCountTimeout = 250ms;
constexpr Duration kStartRetryInterval = 250ms;
constexpr Duration kStreamingTimeout = 50ms;
constexpr Duration kAcknowledgmentWriteInterval = 1s;
// Once a vote is durable, the candidate has this fraction of a lease to send its first heartbeat before another can
// depose it.
constexpr int kVoteHoldDivisor = 3;
// A node that has just recovered withholds its vote for this long while it polls its peers for the commit position.
constexpr Duration kCommitDerivationTimeout = 250ms;
// The stored time of the primary is ahead by at most this fraction of a lease, which has passed by the next election.
constexpr int kStoredTimeDivisor = 2;

Error make_flush_error() { return make_error(ErrorCode::kUnavailable, "the log's disk is full or stalled"); }

std::vector<NodeName> list_log_node_names(const LogConfiguration& configuration) {
  std::vector<NodeName> names;
  names.reserve(configuration.nodes.size());
  for (const NodeConfig* node : configuration.nodes) names.push_back(node->name);
  return names;
}

// False if the peers that contradict this node may have missed a change of the members.
bool is_refusal_final(const LogConfiguration& configuration, const LogNodeStates& peers) {
  if (configuration.number > 0)
    return select_quorum_members(configuration, peers).size() >= configuration.get_majority();
  return std::ranges::any_of(peers, [&](const std::optional<LogNodeState>& peer) {
    return peer && !peer->is_recovering && !check_log_node_count(*peer, configuration.get_index_count());
  });
}

// True if the peer has committed a later term at an LSN that the local checkpoint, at start, already covers.
bool contradicts_checkpoint(const FetchedEntries& fetched, LogPosition start) {
  if (fetched.checkpoint) {
    // A peer whose log contained start would have sent entries.
    return fetched.committed.term > start.term && fetched.checkpoint->position.lsn <= start.lsn;
  }
  return std::ranges::any_of(fetched.entries, [&](const LogEntryPointer& entry) {
    return entry->term > start.term && entry->start_lsn < std::min(start.lsn, fetched.committed.lsn);
  });
}

// True if the peer has committed a later term that begins before committed, the local commit position.
bool replaces_committed_entries(const FetchedEntries& fetched, LogPosition committed) {
  if (fetched.committed.term <= committed.term) return false;
  LogPosition first;
  if (fetched.checkpoint) first = fetched.checkpoint->position;
  if (!fetched.entries.empty()) first = {fetched.entries.front()->term, fetched.entries.front()->start_lsn};
  return first.term > committed.term && first.lsn < committed.lsn;
}

}  // namespace

Acceptor::Acceptor(LogDirectory& directory, LogStore& store, const ClusterConfig& cluster, const NodeConfig& config)
    : cluster_(cluster),
      directory_(directory),
      store_(store),
      lease_duration_(config.settings.primary_lease_ms * 1ms),
      can_disk_roll_back_(config.settings.log_disks_can_roll_back != 0),
      location_hash_(compute_checksum(config.host, config.port)),
      name_(config.name),
      proof_(cluster, get_environment().draw_random()) {}

Task<Status> Acceptor::recover_state() {
  // The previous process may have granted a lease just before it ended.
  next_vote_time_ = get_monotonic_time() + lease_duration_;
  SIDEDB_CO_ASSIGN(const LogStore::RecoveryResult recovered, co_await store_.recover_log());
  auto record = co_await directory_.read_metadata<AcceptorRecord>(kControlFileName);
  if (record) {
    record_ = *record;
  } else if (record.has_error(ErrorCode::kDataCorrupted)) {
    spdlog::error("the log's control file is damaged: {}", record.get_error());
  } else if (!record.has_error(ErrorCode::kUndefinedFile)) {
    co_return record.get_error();
  }
  SIDEDB_CO_TRY(co_await recover_configuration());
  // Release 0.1.0 has no flush mark. So it does not list its files, and its backup leaves a later mark in place.
  const bool is_control_file_older =
      record && record_.node_names.empty() && recovered.mark && recovered.mark->primary_unix_microseconds != 0;
  const bool has_mixed_files = is_control_file_older || (record_.has_continuous_mark && recovered.has_unlisted_file);
  const std::vector<NodeName> node_names = list_log_node_names(configuration_);
  const bool has_same_indexes =
      configuration_.number == 0
          ? record_.node_names == node_names
          : std::ranges::mismatch(record_.node_names, node_names).in1 == record_.node_names.end();
  record_.node_names = node_names;
  if (!has_same_indexes) {
    // After an upgrade or a renaming, an index may stand for another node. Every log node discards these values then.
    record_.incarnations = {};
    record_.acknowledgments = {};
    record_.rebuilt_incarnation = 0;
  }
  record_.incarnations.resize(node_names.size());
  // Only votes are written to the control file at once: stored entries prove their own term.
  record_.term = std::max(record_.term, recovered.highest_term);
  if (!record_.cluster_id && recovered.mark) record_.cluster_id = recovered.mark->cluster_id;
  cluster_id_ = record_.cluster_id;
  if (recovered.mark) {
    heartbeat_unix_microseconds_ = recovered.mark->primary_unix_microseconds;
    commit_time_ = recovered.mark->commit_time;
  }
  proposed_cluster_id_ = 1 + get_environment().draw_random() % (kUpgradedClusterFlag - 1);
  // Later writes replace the evidence, so the control file must have its result first.
  const bool has_new_configuration =
      configuration_.number > (record ? get_configuration_number(record->quorum_members) : 0);
  const bool has_new_evidence = record_lost_entries(recovered, has_mixed_files);
  for (size_t attempt = 0; has_new_evidence || has_new_configuration; ++attempt) {
    const Status status = co_await write_record();
    // The node counts for no quorum until finish_recovery() has stored the configuration.
    if (status || (status.has_error(ErrorCode::kDiskFull) && !has_new_evidence)) break;
    if (!status.has_error(ErrorCode::kDiskFull)) co_return status;
    if (attempt == 0) spdlog::warn("{}; waiting for free space", status.get_error().message);
    co_await sleep_for(kStartRetryInterval);
  }
  if (!recovered.mark || recovered.mark->position <= recovered.highest_boundary) co_return Ok{};
  co_return co_await directory_.update_mark([](FlushRecord& mark) { mark.position = {}; });
}

Status Acceptor::check_logged_addresses_apply() const {
  if (record_.quorum_members.empty() || record_.location_hash == location_hash_) return Ok{};
  for (const NodeConfig* node : cluster_.list_nodes(Role::kLogNode)) {
    if (std::ranges::count(cluster_.nodes, node->name, &NodeConfig::name) > 0) continue;
    return make_error(
        ErrorCode::kConfigFileError,
        "{} has a new address, as in a copy of a cluster, so the cluster file needs an entry for log node {}", name_,
        node->name);
  }
  return Ok{};
}

Task<Status> Acceptor::recover_configuration() {
  learn_configuration(record_.quorum_members);
  SIDEDB_CO_TRY(check_logged_addresses_apply());
  LogNodeChannels channels = create_log_node_channels(cluster_, &NodeConfig::get_rpc_address);
  LogNodeStates peers;
  if (record_.node_names != list_log_node_names(channels.get_configuration())) {
    peers = co_await discover_log_nodes(channels, {record_.cluster_id}, kPeerCountTimeout);
  }
  for (size_t attempt = 0;; ++attempt) {
    const Status status = select_configuration(peers);
    if (status) break;
    if (is_refusal_final(channels.get_configuration(), peers) &&
        channels.get_configuration().number == configuration_.number) {
      co_return status;
    }
    if (attempt == 0) spdlog::warn("waiting for log nodes that confirm this: {}", status.get_error().message);
    co_await sleep_for(kStartRetryInterval);
    co_await search_later_configuration(cluster_, *this, {});
    peers = co_await discover_log_nodes(channels, {record_.cluster_id}, kPeerCountTimeout);
  }
  if (configuration_.number == 0 && record_.node_names.size() > configuration_.get_index_count()) {
    co_return make_error(ErrorCode::kConfigFileError,
                         "the cluster file has {} log nodes, but this log has {}; leaving some out could lose commits",
                         configuration_.get_index_count(), record_.node_names.size());
  }
  proof_.update_candidates(cluster_);
  if (configuration_.number > 0) record_.location_hash = location_hash_;
  co_return Ok{};
}

Status Acceptor::select_configuration(const LogNodeStates& peers) {
  do {
    configuration_ = get_log_configuration(cluster_);
    record_.quorum_members = cluster_.members.list_quorum_members();
  } while (configuration_.number != get_configuration_number(record_.quorum_members));
  const std::optional<size_t> node_index = configuration_.find_index(name_);
  if (!node_index) {
    return make_error(ErrorCode::kConfigFileError, "{} is not a member of the log; add it with \"sidedb node add\"",
                      name_);
  }
  node_index_ = *node_index;
  for (const std::optional<LogNodeState>& peer : peers) {
    if (peer && configuration_.number == 0) SIDEDB_TRY(check_log_node_count(*peer, configuration_.get_index_count()));
  }
  return Ok{};
}

Task<Status> Acceptor::store_configuration() {
  if (cluster_.members.get_configuration_number() <= configuration_.number) co_return Ok{};
  const Semaphore::Permit permit = co_await record_mutex_.acquire();
  record_.location_hash = location_hash_;
  AcceptorRecord new_record = record_;
  new_record.quorum_members = cluster_.members.list_quorum_members();
  LogConfiguration configuration = get_log_configuration(cluster_);
  if (configuration.number != get_configuration_number(new_record.quorum_members)) co_return Ok{};
  if (configuration.number == configuration_.number || !configuration.find_index(name_)) co_return Ok{};
  const bool has_same_indexes = configuration.has_indexes_of(configuration_);
  if (has_same_indexes) new_record.node_names = list_log_node_names(configuration);
  SIDEDB_CO_TRY(co_await write_control_file(new_record));
  if (!has_same_indexes) {
    get_environment().restart_node("the log's membership differs from the cluster file");
    co_return Ok{};
  }
  record_.quorum_members = std::move(new_record.quorum_members);
  record_.node_names = std::move(new_record.node_names);
  record_.incarnations.resize(configuration.get_index_count());
  configuration_ = std::move(configuration);
  proof_.update_candidates(cluster_);
  co_return Ok{};
}

bool Acceptor::record_lost_entries(const LogStore::RecoveryResult& recovered, bool has_mixed_files) {
  const std::string previous_record = serialize(record_);
  const Lsn end_lsn = store_.get_positions().end.lsn;
  if (has_mixed_files) {
    spdlog::error("the log's directory has files of different ages, as if a backup was copied over it");
    record_.has_mixed_files = true;
    record_.lost_position = kUnknownPosition;
  } else if (recovered.lost_position > record_.lost_position) {
    spdlog::error("the log is damaged after LSN {}; it will be repaired from peers", end_lsn);
    record_.lost_position = recovered.lost_position;
  } else if (recovered.uncertain_position.lsn) {
    spdlog::warn("a write after LSN {} is torn or damaged; peers will show which", end_lsn);
  }
  record_.uncertain_position = std::max(record_.uncertain_position, recovered.uncertain_position);
  if (record_.has_continuous_mark && !recovered.mark) record_.uncertain_position = kUnknownPosition;
  if (!recovered.mark) record_.has_continuous_mark = false;
  return serialize(record_) != previous_record;
}

Task<Status> Acceptor::adopt_cluster_id(ClusterId cluster_id) {
  record_.cluster_id = cluster_id;
  SIDEDB_CO_TRY(co_await write_record());
  cluster_id_ = cluster_id;
  co_return Ok{};
}

Status Acceptor::check_sender(ClusterId sender_cluster_id) const {
  if (!get_cluster_id()) return make_error(ErrorCode::kUnavailable, "the log node has not joined a cluster yet");
  return check_cluster_id(get_cluster_id(), sender_cluster_id);
}

Task<Status> Acceptor::skip_forgotten_terms(Term known_term) {
  const Term term = std::max(record_.term, known_term);
  record_.term = record_.skipped_term = choose_skipped_term(term, term == record_.skipped_term);
  return write_record();
}

void Acceptor::store_heartbeat_time() {
  if (is_recovering_ || heartbeat_unix_microseconds_ <= 0) return;
  const int64_t step_microseconds = std::max<int64_t>(lease_duration_ / kStoredTimeDivisor / 1us, 1);
  directory_.set_primary_time((heartbeat_unix_microseconds_ - 1) / step_microseconds * step_microseconds +
                              step_microseconds);
}

Task<Status> Acceptor::write_record() {
  const Semaphore::Permit permit = co_await record_mutex_.acquire();
  co_return co_await write_control_file(record_);
}

Task<Status> Acceptor::repair_record() {
  const Semaphore::Permit permit = co_await record_mutex_.acquire();
  if (co_await directory_.verify_metadata(kControlFileName)) co_return Ok{};
  co_return co_await write_control_file(record_);
}

Task<Status> Acceptor::write_control_file(AcceptorRecord record) {
  // The flush mark, which would reveal the loss at the next start, may be gone too.
  if (directory_.has_lost_file()) record.lost_position = std::max(record.lost_position, store_.get_positions().flushed);
  record.committed = std::max(record.committed, store_.get_positions().committed);
  return directory_.write_metadata(kControlFileName, std::move(record));
}

Task<Status> Acceptor::mark_state_lost() {
  record_.is_state_lost = true;
  return write_record();
}

void Acceptor::merge_peer_state(const LogNodeState& peer) {
  record_.term = std::max(record_.term, peer.term);
  record_.skipped_term = std::max(record_.skipped_term, peer.skipped_term);
  heartbeat_unix_microseconds_ = std::max(heartbeat_unix_microseconds_, peer.heartbeat_unix_microseconds);
  for (size_t index = 0; index < configuration_.get_index_count(); ++index) {
    record_.incarnations[index] = std::max(record_.incarnations[index], peer.get_incarnation(index));
  }
}

Task<Status> Acceptor::finish_recovery(uint64_t incarnation) {
  if (!co_await store_.wait_for_flush(kFlushTimeout)) co_return make_flush_error();
  // A log that consists of a peer's checkpoint has had no write that advanced the mark.
  const LogPosition start = store_.get_positions().start;
  SIDEDB_CO_TRY(co_await directory_.update_mark([this, start](FlushRecord& mark) {
    mark.cluster_id = get_cluster_id();
    mark.position = std::max(mark.position, start);
  }));
  if (record_.is_state_lost || record_.uncertain_position.lsn) record_.rebuilt_incarnation = incarnation;
  record_.is_state_lost = false;
  record_.has_mixed_files = false;
  record_.lost_position = {};
  record_.uncertain_position = {};
  record_.has_continuous_mark = true;
  SIDEDB_CO_TRY(co_await write_record());
  // No lease can exist before the first term.
  if (!record_.term) next_vote_time_ = get_monotonic_time();
  store_.advance_commit(record_.committed);
  commit_derivation_deadline_ = get_monotonic_time() + kCommitDerivationTimeout;
  is_recovering_ = false;
  store_heartbeat_time();
  co_return Ok{};
}

LogNodeState Acceptor::get_state() const {
  LogNodeState state = get_state_without_members();
  state.quorum_members = record_.quorum_members;
  return state;
}

LogNodeState Acceptor::get_state_without_members() const {
  const LogPositions positions = store_.get_positions();
  const bool is_intact = !record_.is_state_lost && positions.flushed >= record_.lost_position;
  const bool has_uncertain_tail = positions.flushed < record_.uncertain_position;
  const bool exceeds_vote = positions.flushed.term < record_.voted_term && positions.flushed > record_.voted_position;
  return {.term = record_.term,
          .is_recovering = is_recovering_,
          .is_intact = is_intact,
          .has_lease_holder = lease_.is_held(),
          .end = positions.end,
          .flushed = positions.flushed,
          .committed = positions.committed,
          .incarnations = record_.incarnations,
          .acknowledgments = record_.acknowledgments,
          .has_damaged_entry = store_.has_damaged_entry(),
          .has_uncertain_tail = has_uncertain_tail,
          .is_proven = is_intact && proof_.is_log_current(positions.flushed) && !can_disk_roll_back_ &&
                       configuration_.number >= cluster_.members.get_configuration_number(),
          .cluster_id = cluster_id_,
          .proposed_cluster_id = get_cluster_id() ? 0 : proposed_cluster_id_,
          .rebuilt_incarnation = record_.rebuilt_incarnation,
          .start_token = proof_.get_start_token(),
          .available_bytes = directory_.get_available_bytes(),
          .skipped_term = record_.skipped_term,
          .location_hash = location_hash_,
          .acknowledgment_limit = exceeds_vote ? std::optional(record_.voted_position) : std::nullopt,
          .node_index = static_cast<uint32_t>(node_index_),
          .configuration_number = configuration_.number};
}

bool Acceptor::is_streaming() const { return get_monotonic_time() < streaming_expiration_time_; }

Task<Result<LogVote>> Acceptor::handle_vote(RequestVote request) {
  if (request.report) learn_configuration(request.report->quorum_members);
  if (request.report) proof_.add_report(*request.report);
  const TimePoint now = get_monotonic_time();
  const LogPositions positions = store_.get_positions();
  const bool is_deriving_commit = now < commit_derivation_deadline_ && positions.committed < positions.flushed;
  const bool may_vote = !is_recovering_ && !is_deriving_commit &&
                        now >= std::max(next_vote_time_, suspension_end_time_) && lease_.allows_vote(request);
  if (!request.term) {
    co_return LogVote{.is_granted = may_vote,
                      .state = get_state(),
                      .disconnected_lease_holder = lease_.find_disconnected_holder(record_.term)};
  }
  // Terms that differ only in their salt must not both have a primary: those would generate the same hidden keys.
  if (!may_vote || get_election_number(request.term) <= get_election_number(record_.term))
    co_return LogVote{false, {}, get_state()};

  record_.term = record_.voted_term = request.term;
  record_.voted_position = positions.boundary;
  next_vote_time_ = TimePoint::max();
  Status status = make_flush_error();
  if (co_await store_.wait_for_flush(kFlushTimeout)) status = co_await write_record();
  next_vote_time_ = get_monotonic_time() + lease_duration_ / kVoteHoldDivisor;
  SIDEDB_CO_TRY(status);
  LogVote vote{true, positions.boundary, get_state(), positions.start.lsn, heartbeat_unix_microseconds_, commit_time_};
  if (heartbeat_time_) vote.heartbeat_age_microseconds = (get_monotonic_time() - *heartbeat_time_) / 1us;
  co_return vote;
}

Task<Status> Acceptor::handle_release(ReleaseLease request) {
  lease_.release_lease(std::move(request));
  co_return Ok{};
}

Task<Result<AppendResult>> Acceptor::handle_append(AppendEntries request) {
  if (std::ranges::any_of(request.entries, [&](const auto& entry) { return entry->term != request.term; })) {
    co_return make_error(ErrorCode::kProtocolViolation, "an append of term {} has an entry of another term",
                         request.term);
  }
  if (request.term < record_.term) co_return AppendResult{false, get_state()};
  record_.term = request.term;
  const bool is_accepted = store_.append_entries(request.entries);
  store_.advance_commit({request.term, request.commit_lsn});
  if (!is_accepted) {
    streaming_expiration_time_ = TimePoint::min();
    notify_gap();
  } else if (!request.entries.empty()) {
    streaming_expiration_time_ = get_monotonic_time() + kStreamingTimeout;
    if (!co_await store_.wait_for_flush(kFlushTimeout)) co_return make_flush_error();
  }
  co_return AppendResult{is_accepted, get_state_without_members()};
}

Task<Result<LogNodeState>> Acceptor::handle_heartbeat(SendHeartbeat request, DisconnectCheck is_disconnected) {
  if (request.term < record_.term) co_return get_state();
  if (request.lease_ms > static_cast<uint64_t>(lease_duration_ / 1ms)) {
    co_return make_error(ErrorCode::kInvalidParameterValue,
                         "the primary's primary_lease_ms is {}, which exceeds this log node's {}", request.lease_ms,
                         lease_duration_ / 1ms);
  }
  const TimePoint now = get_monotonic_time();
  record_.term = request.term;
  learn_configuration(request.report.quorum_members);
  proof_.add_report(request.report);
  heartbeat_unix_microseconds_ = request.unix_microseconds;
  store_heartbeat_time();
  if (request.commit_lsn) {
    commit_time_ = {{request.term, request.commit_lsn}, request.commit_unix_microseconds};
    directory_.set_commit_time(commit_time_);
  }
  heartbeat_time_ = now;
  lease_.renew_lease(request, std::move(is_disconnected));
  store_.advance_commit({request.term, request.commit_lsn});
  truncation_lsn_ = std::max(truncation_lsn_.load(), request.truncation_lsn);

  // Acknowledgments are evidence of a peer's rollback. They need storing only if the local log does not cover them.
  const LogPosition end = store_.get_positions().end;
  const bool exceeds_local_log =
      std::ranges::any_of(request.flush_lsns, [&](Lsn lsn) { return lsn && LogPosition{request.term, lsn} > end; });
  record_.acknowledgments = {request.term, std::move(request.flush_lsns), std::move(request.flush_incarnations)};
  if (exceeds_local_log && now >= next_acknowledgment_write_time_) spawn(write_acknowledgments());
  co_return get_state();
}

Task<> Acceptor::write_acknowledgments() {
  next_acknowledgment_write_time_ = TimePoint::max();
  std::ignore = co_await write_record();  // after kDiskFull, a later heartbeat tries again
  next_acknowledgment_write_time_ = get_monotonic_time() + kAcknowledgmentWriteInterval;
}

Task<Result<LogNodeState>> Acceptor::handle_announcement(AnnounceIncarnation request) {
  SIDEDB_CO_TRY(check_sender(request.cluster_id));
  if (request.node_index >= configuration_.get_index_count()) {
    co_return make_error(ErrorCode::kProtocolViolation, "node_index is {}, but the cluster has {} log nodes",
                         request.node_index, configuration_.get_index_count());
  }
  const auto raise_incarnation = [&request](AcceptorRecord& record) {
    record.incarnations[request.node_index] = std::max(record.incarnations[request.node_index], request.incarnation);
  };
  // It becomes visible only when durable: a peer that knew the node's own incarnation earlier would, after a crash,
  // take the node's disk for an old copy.
  const Semaphore::Permit permit = co_await record_mutex_.acquire();
  // On a slow disk, the sender repeats a request that has timed out.
  if (announced_incarnations_[request.node_index] < request.incarnation) {
    AcceptorRecord new_record = record_;
    raise_incarnation(new_record);
    SIDEDB_CO_TRY(co_await write_control_file(std::move(new_record)));
    raise_incarnation(record_);
    announced_incarnations_[request.node_index] = request.incarnation;
  }
  LogNodeState state = get_state();
  state.heartbeat_unix_microseconds = heartbeat_unix_microseconds_;
  co_return state;
}

Task<bool> Acceptor::apply_fetched_entries(FetchedEntries fetched) {
  const LogPositions previous = store_.get_positions();
  if (fetched.boundary <= previous.boundary) co_return false;
  // The next two cases follow only from accept-data-loss while this node was unreachable.
  if (contradicts_checkpoint(fetched, previous.start)) {
    // After an error, the next poll repeats it.
    std::ignore = co_await store_.restart_with_checkpoint(
        {}, "the peers have continued without entries that the checkpoint covers");
    co_return false;
  }
  // A restart forgets the commit position until the log is current.
  if (previous.committed > previous.start && replaces_committed_entries(fetched, previous.committed)) {
    get_environment().restart_node("the peers have continued without entries that were committed");
  }
  record_.term = std::max(record_.term, fetched.boundary.term);
  if (fetched.checkpoint) {
    record_.term = std::max(record_.term, fetched.checkpoint->position.term);
    if (!co_await store_.install_checkpoint(*std::move(fetched.checkpoint))) co_return false;
  } else if (!fetched.entries.empty()) {
    const LogEntry& last_entry = *fetched.entries.back();
    record_.term = std::max(record_.term, last_entry.term);
    store_.append_entries(fetched.entries);
    store_.advance_commit(std::min(fetched.committed, last_entry.get_boundary()));
  }
  co_return store_.get_positions().end != previous.end;
}

}  // namespace sidedb
