#include "log_node/peer_synchronizer.h"

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kStateTimeout = 1s;
constexpr Duration kFetchTimeout = 2s;
// As many bytes as the primary may have pending for one node, so a round trip limits neither more than the other.
constexpr size_t kMaximumPendingFetches = 8;
// After it, another peer gets its turn. That spreads the reads, and limits the effect of a slow peer.
constexpr Duration kFetchTurnDuration = 1s;
// Paces the copying to the disk. The store's own limit applies if the flush takes longer.
constexpr Duration kFlushTimeout = 100ms;
// Within it, every peer learns that this node has a damaged entry, or considers it missing.
constexpr Duration kRepairDelay = 2 * kStateTimeout;

}  // namespace

PeerSynchronizer::PeerSynchronizer(const ClusterConfig& cluster, Acceptor& acceptor, LogStore& store)
    : configuration_(acceptor.get_configuration()),
      acceptor_(acceptor),
      store_(store),
      state_channels_(create_log_node_channels(cluster, &NodeConfig::get_rpc_address)),
      fetch_channels_(create_log_node_channels(cluster, &NodeConfig::get_bulk_address)) {}

void PeerSynchronizer::start_polling() {
  node_index_ = acceptor_.get_node_index();
  add_new_peers();
}

void PeerSynchronizer::add_new_peers() {
  size_t index = states_.size();
  if (index == configuration_.get_index_count()) return;
  states_.resize(configuration_.get_index_count());
  {
    const std::scoped_lock lock(poll_requests_mutex_);
    poll_requests_.resize(states_.size());
  }
  for (; index < states_.size(); ++index) spawn(poll_peer(index));
}

std::vector<size_t> PeerSynchronizer::list_voting_peers() const {
  std::vector<size_t> indexes = configuration_.list_member_indexes();
  std::erase_if(indexes, [this](size_t index) { return index == node_index_ || !configuration_.is_voter(index); });
  return indexes;
}

const LogNodeState* PeerSynchronizer::find_state(size_t index) const {
  return index < states_.size() && states_[index] ? &*states_[index] : nullptr;
}

void PeerSynchronizer::request_poll() {
  const std::scoped_lock lock(poll_requests_mutex_);
  for (Notifier& notifier : poll_requests_) notifier.notify();
}

// For the node's own index it stores new configurations, and derives the commit position even without a peer.
Task<> PeerSynchronizer::poll_peer(size_t peer_index) {
  for (;; co_await poll_requests_[peer_index].wait_for(kPollInterval)) {
    if (peer_index == node_index_) {
      std::ignore = co_await acceptor_.store_configuration();  // after an error, the next poll repeats it
    } else if (configuration_.is_removed(peer_index)) {
      states_[peer_index].reset();
      co_return;
    } else {
      auto state = co_await state_channels_.get_channel(*configuration_.nodes[peer_index])
                       .call(GetLogNodeState{}, kStateTimeout);
      const bool is_peer = state && state->cluster_id && state->cluster_id == acceptor_.get_cluster_id();
      if (is_peer) acceptor_.learn_configuration(state->quorum_members);
      states_[peer_index] = is_peer ? std::optional(*std::move(state)) : std::nullopt;
      while (co_await fetch_entries(peer_index)) continue;
      co_await adopt_later_incarnation(peer_index);
      restart_if_damaged();
    }
    derive_commit_position();
  }
}

// Returns true if the local log has changed.
Task<bool> PeerSynchronizer::fetch_entries(size_t peer_index) {
  const auto is_peer_ahead = [&] {
    return states_[peer_index] && states_[peer_index]->flushed > store_.get_positions().boundary &&
           !acceptor_.is_streaming();
  };
  if (!is_peer_ahead()) co_return false;
  const Semaphore::Permit permit = co_await fetch_mutex_.acquire();
  if (!is_peer_ahead()) co_return false;
  const LogPosition start = store_.get_positions().start;
  const TimePoint turn_end_time = get_monotonic_time() + kFetchTurnDuration;
  RpcChannel& channel = fetch_channels_.get_channel(*configuration_.nodes[peer_index]);
  FetchEntries request{store_.get_history().get_term_ends(), acceptor_.get_cluster_id()};
  std::deque<Future<Result<FetchedEntries>>> responses{start_task(channel.call(request, kFetchTimeout))};
  Lsn next_lsn;
  bool has_changed = false;
  for (size_t window_size = 1; !responses.empty();) {
    Result<FetchedEntries> fetched = co_await responses.front();
    responses.pop_front();
    // The acceptor compares a peer's checkpoint with the start of the log that the request has described.
    if (!fetched || (fetched->checkpoint && store_.get_positions().start != start)) break;
    const bool is_range_complete = fetched->is_range_complete;
    if (!co_await acceptor_.apply_fetched_entries(*std::move(fetched))) break;
    has_changed = true;
    // The window grows gradually, because the responses after an incomplete range do not connect to the log.
    if (is_range_complete && get_monotonic_time() < turn_end_time && !acceptor_.is_streaming()) {
      window_size = std::min(window_size + 1, kMaximumPendingFetches);
      next_lsn = std::max(next_lsn, store_.get_positions().end.lsn);
      for (; responses.size() < window_size; next_lsn.value += FetchEntries::kRangeBytes) {
        request.from_lsn = next_lsn;
        responses.push_back(start_task(channel.call(request, kFetchTimeout)));
      }
    }
    co_await store_.wait_for_flush(kFlushTimeout);
  }
  co_return has_changed;
}

// A node that has recovered without a peer, from an old disk, may have chosen a lower incarnation than that peer
// remembers. The two would then never count towards one quorum.
Task<> PeerSynchronizer::adopt_later_incarnation(size_t peer_index) {
  if (!states_[peer_index] || acceptor_.is_recovering()) co_return;
  const AnnounceIncarnation announcement{static_cast<uint32_t>(node_index_),
                                         states_[peer_index]->get_incarnation(node_index_), acceptor_.get_cluster_id()};
  if (announcement.incarnation <= acceptor_.get_state().get_incarnation(node_index_)) co_return;
  std::ignore = co_await acceptor_.handle_announcement(announcement);  // after an error, the next poll repeats it
}

void PeerSynchronizer::derive_commit_position() {
  add_new_peers();
  states_[node_index_] = acceptor_.get_state();
  for (const std::optional<LogNodeState>& state : states_) {
    if (state) store_.advance_commit(state->committed);
  }
  const Term term = states_[node_index_]->flushed.term;
  store_.advance_commit({term, compute_commit_lsn(configuration_, states_, term)});
}

std::optional<RecoveryWait> PeerSynchronizer::describe_repair_wait() const {
  if (!store_.has_damaged_entry()) return std::nullopt;
  RecoveryWait wait{"a file of its log is damaged or lost"};
  for (const size_t index : list_voting_peers()) {
    const LogNodeState* state = find_state(index);
    if (!state || state->is_recovering) wait.awaited_nodes.push_back(configuration_.nodes[index]->name);
  }
  return wait.awaited_nodes.empty() && states_.size() > 1 ? std::nullopt : std::optional(wait);
}

bool PeerSynchronizer::are_peers_complete() const {
  const LogPosition committed = store_.get_positions().committed;
  for (const size_t index : list_voting_peers()) {
    const LogNodeState* state = find_state(index);
    if (!state || state->is_recovering || state->has_damaged_entry || state->flushed < committed) return false;
  }
  return states_.size() > 1;
}

// Recovery drops the log from the damaged entry on and copies it again, so the restart waits until no peer is missing.
// If all nodes dropped their logs at once, none could supply the rest, so damaged nodes restart in index order.
void PeerSynchronizer::restart_if_damaged() {
  if (!store_.has_damaged_entry()) return;
  if (!repair_time_) repair_time_ = get_monotonic_time() + kRepairDelay;
  if (get_monotonic_time() < *repair_time_) return;
  if (acceptor_.is_recovering() && store_.has_lost_file()) {
    return get_environment().restart_node("a log file was lost during recovery, which therefore starts again");
  }
  add_new_peers();
  const std::vector<size_t> voters = select_quorum_members(configuration_, states_);
  if (voters.size() < configuration_.count_voters()) return;
  if (std::ranges::none_of(voters,
                           [this](size_t index) { return index < node_index_ && states_[index]->has_damaged_entry; })) {
    get_environment().restart_node("the log has a damaged entry, which recovery repairs from peers");
  }
}

}  // namespace sidedb
